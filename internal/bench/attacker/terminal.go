package attacker

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"strings"

	"golang.org/x/crypto/ssh"

	"decoysplice/internal/bench/history"
)

const (
	terminalColumnCount = 500
	terminalRowCount    = 24
)

// terminal is the one bash pty of a connection.
type terminal struct {
	*session
	stream io.ReadWriter
	// promptLength is the length of the line that the cursor is on.
	promptLength int
}

func (c *sshClient) startShell() (string, error) {
	channel, _, err := c.openChannel()
	if err != nil {
		return "", err
	}
	t := &terminal{session: c.session, stream: channel}
	c.terminal = t
	const noModes = "\x00"
	request := struct {
		Term                         string
		Columns, Rows, Width, Height uint32
		Modes                        string
	}{Term: "dumb", Columns: terminalColumnCount, Rows: terminalRowCount, Modes: noModes}
	if err := sendRequest(channel, "pty-req", ssh.Marshal(request)); err != nil {
		return "", err
	}
	t.wire.pinNextWrite()
	if err := sendRequest(channel, "shell", nil); err != nil {
		return "", err
	}
	output, err := t.readUntil(hasPromptSuffix)
	t.cutPrompt(output)
	return output, err
}

func hasPromptSuffix(output []byte) bool {
	return bytes.HasSuffix(output, []byte("# ")) || bytes.HasSuffix(output, []byte("$ "))
}

func (t *terminal) readUntil(isComplete func(output []byte) bool) (string, error) {
	var output []byte
	buffer := make([]byte, 1024)
	for !isComplete(output) {
		count, err := t.stream.Read(buffer)
		if err != nil {
			return string(output), fmt.Errorf("after output %.200q: %w", output, err)
		}
		t.wire.markFirstByte()
		if output = append(output, buffer[:count]...); len(output) > maxReplySize {
			return "", newFlagError(history.CauseGenerator, "the reply exceeds %d bytes", maxReplySize)
		}
	}
	return string(output), nil
}

func (t *terminal) sendKeys(keys string, isComplete func(output []byte) bool) (string, error) {
	t.wire.pinNextWrite()
	if _, err := io.WriteString(t.stream, keys); err != nil {
		return "", err
	}
	return t.readUntil(isComplete)
}

// runLine enters line and returns the output between its echo and the next prompt.
func (t *terminal) runLine(ctx context.Context, line string) (string, error) {
	// Near the right margin readline scrolls, and the echo differs from the line.
	const scrollMargin = 3
	isEchoLiteral := t.promptLength+len(line) < terminalColumnCount-scrollMargin
	checkEcho := func(echo, keys string) error {
		if isEchoLiteral && echo != keys {
			return newFlagError(history.CauseProtocol, "the echo of %.100q is %.200q", keys, echo)
		}
		return nil
	}
	untyped := line
	if t.step.KeyMS != nil {
		if err := t.typeLine(ctx, line, checkEcho); err != nil {
			return "", err
		}
		untyped = ""
	}
	output, err := t.runExchange(history.KindCommand, line, func() (string, error) {
		output, err := t.sendKeys(untyped+"\r", func(output []byte) bool {
			return hasPromptSuffix(output) && bytes.Contains(output, []byte("\r\n"))
		})
		echo, output, _ := strings.Cut(output, "\r\n")
		if err != nil {
			return output, err
		}
		return output, checkEcho(echo, untyped)
	})
	return t.cutPrompt(output), err
}

// typeLine sends each character separately and awaits its echo.
func (t *terminal) typeLine(ctx context.Context, line string, checkEcho func(echo, keys string) error) error {
	for _, character := range line {
		key := string(character)
		if _, err := t.runExchange(history.KindKeystroke, "", func() (string, error) {
			echo, err := t.sendKeys(key, func(output []byte) bool { return len(output) >= len(key) })
			if err != nil {
				return "", err
			}
			return "", checkEcho(echo, key)
		}); err != nil {
			return err
		}
		if err := sleepFor(ctx, t.plan.DrawKeyDelay(t.step)); err != nil {
			return err
		}
	}
	if t.step.Escalate {
		return sleepFor(ctx, t.getHoldDelay())
	}
	return nil
}

// cutPrompt returns output without its final prompt. Output that lacks a final
// newline shares its last line with the prompt, which then starts at "user@".
func (t *terminal) cutPrompt(output string) string {
	lineStart := strings.LastIndexByte(output, '\n') + 1
	t.promptLength = len(output) - lineStart
	return output[:lineStart+max(strings.LastIndex(output[lineStart:], t.service.User+"@"), 0)]
}
