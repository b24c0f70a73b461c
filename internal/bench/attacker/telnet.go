package attacker

import (
	"bytes"
	"context"
	"encoding/binary"
	"slices"

	"decoysplice/internal/bench/history"
	"decoysplice/internal/bench/workload"
)

// The commands of RFC 854, and the options that the client uses.
const (
	telnetSE, telnetSB                          = 240, 250
	telnetWill, telnetWont, telnetDo, telnetIAC = 251, 252, 253, 255
	telnetTerminalType, telnetWindowSize        = 24, 31
)

// telnetClient runs Telnet steps. As its terminal's stream, it removes and answers the server's commands.
type telnetClient struct {
	*session
	terminal   *terminal
	isLoggedIn bool
	// followsReturn is set if the last byte of text was a carriage return.
	followsReturn bool
}

func newTelnetClient(s *session) *telnetClient {
	c := &telnetClient{session: s}
	c.terminal = &terminal{session: s, stream: c}
	return c
}

func (c *telnetClient) readGreeting() (string, error) {
	return c.terminal.readUntil(hasLoginPromptSuffix)
}

func hasLoginPromptSuffix(output []byte) bool { return bytes.HasSuffix(output, []byte(" login: ")) }

func (c *telnetClient) runAction(ctx context.Context, action workload.Action, command string) (string, error) {
	switch step := action.Step; {
	case (step.Login != "") == c.isLoggedIn:
		return "", newFlagError(history.CauseGenerator, "step %d: commands need exactly one earlier valid login", step.Index+1)
	case step.Login != "":
		return "", c.attemptLogin()
	}
	return c.terminal.runLine(ctx, command)
}

// attemptLogin ends at the next prompt, of login or of the shell.
func (c *telnetClient) attemptLogin() error {
	if _, err := c.runExchange(history.KindSetup, "", func() (string, error) {
		_, err := c.terminal.sendKeys(c.service.User+"\r", func(output []byte) bool { return bytes.HasSuffix(output, []byte("Password: ")) })
		return "", err
	}); err != nil {
		return err
	}
	var output string
	if _, err := c.runExchange(history.KindLogin, "", func() (_ string, err error) {
		output, err = c.terminal.sendKeys(c.choosePassword()+"\r", func(output []byte) bool { return hasLoginPromptSuffix(output) || hasPromptSuffix(output) })
		return "", err
	}); err != nil {
		return err
	}
	c.isLoggedIn = hasPromptSuffix([]byte(output))
	c.terminal.cutPrompt(output)
	return c.checkLogin(c.isLoggedIn)
}

// Write ends each line with CR LF. Scripts have no byte that needs an escape.
func (c *telnetClient) Write(keys []byte) (int, error) {
	_, err := c.wire.Write(bytes.ReplaceAll(keys, []byte("\r"), []byte("\r\n")))
	return len(keys), err
}

// Read returns the text of what has arrived. It answers the commands in that with one write.
func (c *telnetClient) Read(buffer []byte) (int, error) {
	text, reader := buffer[:0], c.wire.reader
	for len(text) == 0 {
		var answers []byte
		for isFirst := true; isFirst || reader.Buffered() > 0 && len(text) < len(buffer); isFirst = false {
			character, err := reader.ReadByte()
			isText := true
			if err == nil && character == telnetIAC {
				var answer []byte
				answer, isText, err = c.readCommand()
				answers = append(answers, answer...)
			}
			if err != nil {
				return 0, err
			}
			if isText && (character != 0 || !c.followsReturn) {
				text = append(text, character)
			}
			c.followsReturn = character == '\r'
		}
		if len(answers) > 0 {
			if _, err := c.wire.Write(answers); err != nil {
				return 0, err
			}
		}
	}
	return len(text), nil
}

// readCommand follows an IAC, which isText if it is doubled.
func (c *telnetClient) readCommand() (answer []byte, isText bool, err error) {
	command, err := c.wire.reader.ReadByte()
	if err != nil || command < telnetSB || command == telnetIAC {
		return nil, command == telnetIAC, err
	}
	option, err := c.wire.reader.ReadByte()
	switch {
	case command == telnetSB:
		if _, err = c.wire.reader.ReadSlice(telnetSE); option == telnetTerminalType {
			answer = encodeSubnegotiation(option, []byte("\x00DUMB"))
		}
	case command == telnetWill:
		answer = []byte{telnetIAC, telnetDo, option}
	case command == telnetDo && option == telnetWindowSize:
		size := binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(nil, terminalColumnCount), terminalRowCount)
		answer = append([]byte{telnetIAC, telnetWill, option}, encodeSubnegotiation(option, size)...)
	case command == telnetDo && option == telnetTerminalType:
		answer = []byte{telnetIAC, telnetWill, option}
	case command == telnetDo:
		answer = []byte{telnetIAC, telnetWont, option}
	}
	return answer, false, err
}

func encodeSubnegotiation(option byte, parameters []byte) []byte {
	return slices.Concat([]byte{telnetIAC, telnetSB, option}, parameters, []byte{telnetIAC, telnetSE})
}

// close sends nothing: a bot only disconnects.
func (c *telnetClient) close() {}
