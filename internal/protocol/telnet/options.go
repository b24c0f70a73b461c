package telnet

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strings"

	"decoysplice/internal/protocol/shell"
)

// The options that telnetd knows.
const (
	optionBinary         = 0
	optionEcho           = 1
	optionSuppressGA     = 3
	optionStatus         = 5
	optionTimingMark     = 6
	optionTerminalType   = 24
	optionWindowSize     = 31
	optionTerminalSpeed  = 32
	optionFlowControl    = 33
	optionLineMode       = 34
	optionDisplay        = 35
	optionOldEnvironment = 36
	optionAuthentication = 37
	optionEncryption     = 38
	optionEnvironment    = 39
	optionCount          = 40
)

// The first parameter of a subnegotiation.
const (
	parameterIs   = 0
	parameterSend = 1
	// parameterSpecialKeys is SLC of RFC 1184.
	parameterSpecialKeys = 3
	// restartOnXON is RESTART-XON of RFC 1372.
	restartOnXON = 3
)

// The options that the server lets a client enable, on either side.
var (
	serverOptions = []byte{optionBinary, optionEcho, optionSuppressGA, optionStatus, optionEncryption}
	clientOptions = []byte{
		optionBinary, optionSuppressGA, optionTerminalType, optionWindowSize, optionTerminalSpeed, optionFlowControl,
		optionLineMode, optionDisplay, optionOldEnvironment, optionEncryption, optionEnvironment,
	}
)

// optionState is that of one option on one side. Only a change is answered, so a negotiation cannot loop.
type optionState uint8

const (
	stateDisabled optionState = iota
	stateRequested
	stateEnabled
	// stateQueried is enabled, with a subnegotiation that the client has yet to answer.
	stateQueried
	// stateRefused is disabled at the client's wish.
	stateRefused
)

func (s optionState) isEnabled() bool { return s == stateEnabled || s == stateQueried }

// negotiator answers options as inetutils' telnetd does.
type negotiator struct {
	server, client [optionCount]optionState
	size           shell.Size
	// unsent holds the encoded bytes for the client.
	unsent []byte
	// report is nil after the login.
	report *clientReport
}

// clientReport is what a client says about itself.
type clientReport struct {
	terminalType, speed, display string
	// environment holds NAME=value pairs.
	environment []string
	// specialKeys holds the acknowledgements of its SLC triplets.
	specialKeys []byte
}

func (n *negotiator) sendCommand(command, option byte) {
	n.unsent = append(n.unsent, commandIAC, command, option)
}

func (n *negotiator) sendSubnegotiation(option byte, parameters ...byte) {
	n.sendCommand(commandSB, option)
	n.unsent = append(appendEncoded(n.unsent, parameters, true), commandIAC, commandSE)
}

// requestOptions sends command, which is commandWill or commandDo, for each of options that is off.
func (n *negotiator) requestOptions(command byte, options ...byte) {
	states := &n.client
	if command == commandWill {
		states = &n.server
	}
	for _, option := range options {
		if states[option] == stateDisabled || states[option] == stateRefused {
			states[option] = stateRequested
			n.sendCommand(command, option)
		}
	}
}

// queryOptions asks for the value of each of options that the client has enabled.
func (n *negotiator) queryOptions(options ...byte) {
	for _, option := range options {
		if n.client[option] == stateEnabled {
			n.client[option] = stateQueried
			n.sendSubnegotiation(option, parameterSend)
		}
	}
}

// awaitsAnswer reports whether the client owes an answer about any of options.
func (n *negotiator) awaitsAnswer(options ...byte) bool {
	return slices.ContainsFunc(options, func(option byte) bool {
		return n.client[option] == stateRequested || n.client[option] == stateQueried
	})
}

// handleOption takes WILL, WONT, DO or DONT.
func (n *negotiator) handleOption(command, option byte) {
	states, supported, accept, refuse := &n.client, clientOptions, byte(commandDo), byte(commandDont)
	if command == commandDo || command == commandDont {
		states, supported, accept, refuse = &n.server, serverOptions, commandWill, commandWont
	}
	state := new(optionState)
	if option < optionCount {
		state = &states[option]
	}
	switch {
	case command == commandWont || command == commandDont:
		if state.isEnabled() {
			n.sendCommand(refuse, option)
		}
		*state = stateRefused
		return
	case state.isEnabled():
		return
	case option == optionTimingMark: // It is acknowledged each time, and never stays enabled.
		if *state = stateDisabled; command == commandDo {
			n.sendCommand(accept, option)
		}
		return
	case command == commandWill && option == optionEcho: // The client would return all output as input.
		*state = stateDisabled
		n.sendCommand(refuse, option)
		return
	case *state == stateRequested:
	case slices.Contains(supported, option):
		n.sendCommand(accept, option)
	default:
		n.sendCommand(refuse, option)
		return
	}
	if *state = stateEnabled; command == commandWill {
		n.startClientOption(option)
	}
}

// startClientOption follows the client's agreement. telnetd sends a stray NUL after some subnegotiations.
func (n *negotiator) startClientOption(option byte) {
	const encryptionSupport, lineModeMask, literalEcho = 1, 1, 0x10
	switch option {
	case optionEncryption:
		n.sendSubnegotiation(option, encryptionSupport) // It lists no algorithm.
	case optionLineMode:
		n.sendSubnegotiation(option, lineModeMask, literalEcho)
		n.unsent = append(n.unsent, 0)
	}
}

func (n *negotiator) handleSubnegotiation(option byte, parameters []byte) {
	if option == optionStatus && n.server[option].isEnabled() && bytes.HasPrefix(parameters, []byte{parameterSend}) {
		n.sendStatus()
	}
	if option >= optionCount || !n.client[option].isEnabled() || len(parameters) == 0 {
		return
	}
	n.client[option] = stateEnabled
	if option == optionWindowSize && len(parameters) >= 4 {
		n.size = shell.Size{Columns: uint32(binary.BigEndian.Uint16(parameters)), Rows: uint32(binary.BigEndian.Uint16(parameters[2:]))}
	} else if n.report != nil {
		n.report.addValue(option, parameters[0], parameters[1:])
	}
}

// sendStatus lists the options that are enabled or requested (RFC 859).
func (n *negotiator) sendStatus() {
	status := []byte{parameterIs}
	for option := range byte(optionCount) {
		if state := n.server[option]; state.isEnabled() || state == stateRequested {
			status = append(status, commandWill, option)
		}
		if state := n.client[option]; state.isEnabled() || state == stateRequested {
			status = append(status, commandDo, option)
		}
	}
	if n.client[optionFlowControl].isEnabled() {
		const flowControlOn = 1
		status = append(status, commandSB, optionFlowControl, flowControlOn, commandSE, commandSB, optionFlowControl, restartOnXON, commandSE)
	}
	n.sendSubnegotiation(optionStatus, status...)
}

func (r *clientReport) addValue(option, qualifier byte, value []byte) {
	switch {
	case option == optionLineMode && qualifier == parameterSpecialKeys:
		r.specialKeys = acknowledgeKeys(value)
	case qualifier != parameterIs:
	case option == optionTerminalType:
		r.terminalType = string(value)
	case option == optionTerminalSpeed:
		r.speed = string(value)
	case option == optionDisplay:
		r.display = string(value)
	case option == optionEnvironment || option == optionOldEnvironment:
		r.environment = parseEnvironment(value)
	}
}

// acknowledgeKeys accepts each supported key of a list of function, flags and value.
func acknowledgeKeys(triplets []byte) (reply []byte) {
	const levelMask, acknowledgement = 0x03, 0x80
	for ; len(triplets) >= 3; triplets = triplets[3:] {
		if triplets[1]&levelMask != 0 {
			reply = append(reply, triplets[0], triplets[1]|acknowledgement, triplets[2])
		}
	}
	return reply
}

// parseEnvironment reads the variables of RFC 1572.
func parseEnvironment(data []byte) (pairs []string) {
	const startName, startValue, escape, startUserName = 0, 1, 2, 3
	var text []byte
	for index := 0; index < len(data); index++ {
		switch character := data[index]; {
		case character == startName || character == startUserName:
			pairs, text = append(pairs, string(text)), nil
		case character == startValue:
			text = append(text, '=')
		case character == escape && index+1 < len(data):
			index++
			text = append(text, data[index])
		default:
			text = append(text, character)
		}
	}
	return slices.DeleteFunc(append(pairs, string(text)), func(pair string) bool { return pair == "" })
}

// getTerminalName returns the value of TERM.
func (r *clientReport) getTerminalName() string {
	const maxNameSize = 40
	name, _, _ := bytes.Cut([]byte(r.terminalType[:min(len(r.terminalType), maxNameSize)]), []byte{0})
	if len(name) == 0 || !shell.IsASCII(string(name)) {
		return "network"
	}
	return strings.ToLower(string(name))
}

// getUser returns the name with which the client has asked to log in, or "".
func (r *clientReport) getUser() string {
	for _, pair := range r.environment {
		// telnetd drops a name that login would take for an option.
		if user, isUser := strings.CutPrefix(pair, "USER="); isUser && !strings.HasPrefix(user, "-") {
			return user
		}
	}
	return ""
}

// listProperties returns those of an event.Client.
func (r *clientReport) listProperties() map[string]string {
	properties := map[string]string{}
	for name, value := range map[string]string{
		"terminal": r.terminalType, "speed": r.speed, "display": r.display, "environment": strings.Join(r.environment, "\n"),
	} {
		if value != "" {
			properties[name] = value
		}
	}
	return properties
}
