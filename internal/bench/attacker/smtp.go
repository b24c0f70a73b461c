package attacker

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/textproto"
	"regexp"
	"strings"

	"decoysplice/internal/bench/history"
	"decoysplice/internal/bench/workload"
)

var replyLinePattern = regexp.MustCompile(`^[2-5]\d\d([ -]|$)`)

type smtpClient struct {
	*session
	text *textproto.Conn
}

func newSMTPClient(s *session) *smtpClient {
	return &smtpClient{session: s, text: textproto.NewConn(s.wire)}
}

func (c *smtpClient) readGreeting() (string, error) { return c.readReply() }

// readReply returns all lines of one reply, separated by LF.
func (c *smtpClient) readReply() (string, error) {
	var reply strings.Builder
	for reply.Len() < maxReplySize {
		line, err := c.text.ReadLine()
		if err != nil {
			return "", err
		}
		groups := replyLinePattern.FindStringSubmatch(line)
		if groups == nil {
			return "", fmt.Errorf("reply line %.100q has no status code", line)
		}
		reply.WriteString(line)
		if groups[1] != "-" {
			return reply.String(), nil
		}
		reply.WriteByte('\n')
	}
	return "", newFlagError(history.CauseGenerator, "the reply exceeds %d bytes", maxReplySize)
}

func (c *smtpClient) sendLine(kind history.ExchangeKind, line string) (string, error) {
	return c.runExchange(kind, line, func() (string, error) {
		if err := c.text.PrintfLine("%s", line); err != nil {
			return "", err
		}
		return c.readReply()
	})
}

func (c *smtpClient) runAction(ctx context.Context, action workload.Action, command string) (string, error) {
	if action.Step.Data == nil {
		reply, err := c.sendLine(history.KindCommand, command)
		c.isCloseExpected = strings.HasPrefix(reply, "221")
		return reply, err
	}
	if reply, err := c.sendLine(history.KindSetup, history.StartOfMail); !strings.HasPrefix(reply, "354") {
		return reply, err
	}
	return c.runExchange(history.KindTransfer, history.EndOfMail, func() (string, error) {
		if err := c.sendBody(newPayloadReader(ctx, c.session, action.PayloadSize)); err != nil {
			return "", err
		}
		return c.readReply()
	})
}

// sendBody sends one base64 character for each byte of payload, in lines, and
// then the terminator.
func (c *smtpClient) sendBody(payload io.Reader) error {
	const (
		alphabet      = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/"
		lineLength    = 76
		linesPerWrite = 400
	)
	random := make([]byte, lineLength*linesPerWrite)
	lines := []byte("Content-Transfer-Encoding: base64\r\n\r\n")
	for {
		count, err := payload.Read(random)
		if errors.Is(err, io.EOF) {
			_, err = c.wire.Write(append(lines, history.EndOfMail+"\r\n"...))
			return err
		} else if err != nil {
			return err
		}
		for index, value := range random[:count] {
			lines = append(lines, alphabet[int(value)%len(alphabet)])
			if (index+1)%lineLength == 0 || index+1 == count {
				lines = append(lines, "\r\n"...)
			}
		}
		if _, err := c.wire.Write(lines); err != nil {
			return err
		}
		lines = lines[:0]
	}
}

func (c *smtpClient) close() {}
