package telnet

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"decoysplice/internal/persona"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
	"decoysplice/internal/protocol/shell"
)

const (
	// negotiationTimeout is how long a client may leave a question unanswered. telnetd
	// would wait forever, and so never show a prompt to a bot that does not negotiate.
	negotiationTimeout = 2 * time.Second
	// loginTimeout and maxLoginCount are those of Debian's login.defs.
	loginTimeout  = 60 * time.Second
	maxLoginCount = 5
	// maxLineSize is the limit of a terminal in canonical mode.
	maxLineSize = 4095
)

var errInterrupted = errors.New("the client has interrupted the login")

// loginDialog plays telnetd and login. It is the only user of its connection, so it needs no mutex.
type loginDialog struct {
	*serverConn
	// user is the name whose password is being read, and line the unfinished line.
	user string
	line []byte
}

// negotiateOptions sends the three rounds of inetutils' telnetd, or as many as the client answers in time.
func (d *loginDialog) negotiateOptions() error {
	if err := d.runRounds(); !errors.Is(err, os.ErrDeadlineExceeded) {
		return err
	}
	return nil
}

func (d *loginDialog) runRounds() error {
	identityOptions := []byte{optionTerminalType, optionTerminalSpeed, optionDisplay, optionEnvironment, optionOldEnvironment}
	d.requestOptions(commandWill, optionAuthentication, optionEncryption)
	d.requestOptions(commandDo, identityOptions...)
	if err := d.awaitAnswers(identityOptions...); err != nil {
		return err
	}
	environmentOption := byte(optionOldEnvironment)
	if d.client[optionEnvironment].isEnabled() {
		environmentOption = optionEnvironment
	}
	d.queryOptions(optionTerminalSpeed, optionDisplay, environmentOption, optionTerminalType)
	if err := d.awaitAnswers(identityOptions...); err != nil {
		return err
	}

	d.requestOptions(commandWill, optionSuppressGA)
	d.requestOptions(commandDo, optionEcho, optionLineMode, optionWindowSize)
	d.requestOptions(commandWill, optionStatus)
	d.requestOptions(commandDo, optionFlowControl)
	if err := d.awaitAnswers(optionWindowSize, optionEcho); err != nil {
		return err
	}

	hasLineMode := d.client[optionLineMode].isEnabled()
	d.requestOptions(commandWill, optionEcho)
	if !hasLineMode {
		d.requestOptions(commandDo, optionTimingMark)
	}
	d.requestOptions(commandDo, optionBinary)
	if d.client[optionFlowControl].isEnabled() {
		d.sendSubnegotiation(optionFlowControl, restartOnXON)
		d.unsent = append(d.unsent, 0)
	}
	if hasLineMode {
		d.client[optionLineMode] = stateDisabled
		d.sendCommand(commandDont, optionLineMode)
	}
	if err := d.awaitAnswers(optionBinary); err != nil {
		return err
	}
	if keys := d.report.specialKeys; len(keys) > 0 {
		d.sendSubnegotiation(optionLineMode, append([]byte{parameterSpecialKeys}, keys...)...)
	}
	return nil
}

// awaitAnswers does not wait for a client that types instead.
func (d *loginDialog) awaitAnswers(options ...byte) error {
	err := errors.Join(d.flushOutput(), d.socket.SetReadDeadline(time.Now().Add(negotiationTimeout)))
	for err == nil && len(d.keys) == 0 && d.awaitsAnswer(options...) {
		err = d.receiveBytes()
	}
	return err
}

// sendBanner ends the negotiation. telnetd offers character mode once more to a client that has refused it.
func (d *loginDialog) sendBanner() error {
	release := ""
	if kernel := protocol.FindKernel(d.host.Persona(), shell.Protocol); kernel != nil {
		release = kernel.Release
	}
	d.sendText(fmt.Sprintf("\r\nLinux %s (%s) (pts/0)\r\n\r\n", release, d.host.Identity().Hostname))
	start := time.Now()
	if err := d.flushOutput(); err != nil {
		return err
	}
	d.host.Pace(persona.PhaseLoginQuery, start)
	d.requestOptions(commandWill, optionSuppressGA, optionEcho)
	return nil
}

// authenticateUser returns the name of the user who has logged in. Unlike login, it keeps what was typed ahead.
func (d *loginDialog) authenticateUser() (user string, err error) {
	if err := d.socket.SetReadDeadline(time.Now().Add(loginTimeout)); err != nil {
		return "", err
	}
	d.user = d.report.getUser()
	for attemptCount := 1; ; attemptCount++ {
		user, isValid, err := d.runAttempt()
		switch {
		case errors.Is(err, os.ErrDeadlineExceeded):
			d.sendText(fmt.Sprintf("\r\nLogin timed out after %.0f seconds.\r\n", loginTimeout.Seconds()))
			return "", errors.Join(fmt.Errorf("no login within %s", loginTimeout), d.flushOutput())
		case err != nil:
			return "", errors.Join(err, d.flushOutput())
		case isValid:
			return user, d.socket.SetReadDeadline(time.Time{})
		}
		d.sendText("\r\nLogin incorrect\r\n")
		if attemptCount == maxLoginCount {
			d.sendText(fmt.Sprintf("Maximum number of tries exceeded (%d)\r\n", maxLoginCount))
			return "", errors.Join(fmt.Errorf("%d failed logins", maxLoginCount), d.flushOutput())
		}
	}
}

func (d *loginDialog) runAttempt() (user string, isValid bool, err error) {
	if d.user == "" {
		if d.user, err = d.readLine(d.host.Identity().Hostname+" login: ", true); err != nil {
			return "", false, err
		}
	}
	password, err := d.readLine("Password: ", false)
	if err != nil {
		return "", false, err
	}
	start := time.Now()
	// login reads C strings, and some bots send their terminators.
	user, _, _ = strings.Cut(d.user, "\x00")
	if checked, _, _ := strings.Cut(password, "\x00"); user != "" {
		_, isValid = shell.CheckPassword(d.host, user, checked)
	}
	d.host.Record(event.Login{Method: "password", User: d.user, Credential: password, Success: isValid})
	d.user = ""
	d.sendText("\r\n")
	if err := d.flushOutput(); err != nil {
		return "", false, err
	}
	if isValid {
		d.host.Pace(persona.PhaseLogin, start)
	} else {
		d.host.Pace(persona.PhaseFailedLogin, start)
	}
	return user, isValid, nil
}

// readLine edits a line as a terminal in canonical mode does.
func (d *loginDialog) readLine(prompt string, hasEcho bool) (string, error) {
	for d.sendText(prompt); ; d.keys = d.keys[1:] {
		for len(d.keys) == 0 {
			if err := d.flushOutput(); err != nil {
				return "", err
			}
			if err := d.receiveBytes(); err != nil {
				return "", err
			}
		}
		key := d.keys[0]
		if echo := d.applyKey(key); hasEcho && d.server[optionEcho] != stateRefused {
			d.sendText(echo)
		}
		switch {
		case key == keyInterrupt || key == keyQuit:
			return "", errInterrupted
		case key == '\r' || key == '\n' || key == keyEOF && len(d.line) == 0:
			line := string(d.line)
			d.line, d.keys = nil, d.keys[1:]
			return line, nil
		}
	}
}

// applyKey returns the echo of key.
func (d *loginDialog) applyKey(key byte) (echo string) {
	keptSize := 0
	switch key {
	case '\r', '\n':
		return "\r\n"
	case keyEOF:
		return ""
	case keyInterrupt, keyQuit:
		return formatKey(key)
	case keyErase:
		keptSize = max(len(d.line)-1, 0)
	case keyKillWord:
		keptSize = strings.LastIndexByte(strings.TrimRight(string(d.line), " "), ' ') + 1
	case keyKillLine:
	default:
		if len(d.line) < maxLineSize {
			d.line = append(d.line, key)
		}
		return formatKey(key)
	}
	columnCount := 0
	for _, erased := range d.line[keptSize:] {
		columnCount += len(formatKey(erased))
	}
	d.line = d.line[:keptSize]
	return strings.Repeat("\b \b", columnCount)
}

func formatKey(key byte) string {
	if key < ' ' && key != '\t' {
		return "^" + string(rune(key+'@'))
	}
	return string([]byte{key})
}

// recordUnusedInput keeps what the client has typed in an attempt that it did not finish.
func (d *loginDialog) recordUnusedInput() {
	var text []byte
	if d.user != "" {
		text = []byte(d.user + "\r")
	}
	if text = append(append(text, d.line...), d.keys...); len(text) > 0 {
		d.host.Record(event.Plaintext{Data: []byte(strings.ReplaceAll(string(text), "\r", "\n"))})
	}
}
