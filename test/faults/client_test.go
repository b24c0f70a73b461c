package faults_test

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"decoysplice/internal/base/testenv"
)

const replyTimeout = time.Minute

// exchange is an SMTP command with its expected reply.
type exchange struct{ command, reply string }

var (
	sender = exchange{"MAIL FROM:<a@example.test>", "250 2.1.0 Ok"}
	// recipient is accepted only by a decoy that has the state of sender.
	recipient   = exchange{"RCPT TO:<postmaster@example.test>", "250 2.1.5 Ok"}
	reset       = exchange{"RSET", "250 2.0.0 Ok"}
	risky       = exchange{"NOOP risky", "250 2.0.0 Ok"}
	startOfMail = exchange{"DATA", "354 End data with <CR><LF>.<CR><LF>"}
	trigger     = exchange{"NOOP trigger", "250 2.0.0 Full"}
)

var errWrongReply = errors.New("wrong reply")

// client is an SMTP session with its history.
type client struct {
	net.Conn
	reader *bufio.Reader
	// received holds all bytes from the server.
	received string
	answered []exchange
}

// connectClient also returns a client whose greeting failed.
func (c *cluster) connectClient(timeout time.Duration) (*client, error) {
	conn, err := c.dialService(timeout)
	if err != nil {
		return nil, err
	}
	connected := &client{Conn: conn, reader: bufio.NewReader(conn)}
	_, err = connected.readLine(timeout)
	return connected, err
}

// startSession requires that a new session completes exchanges.
func (c *cluster) startSession(exchanges ...exchange) *client {
	c.t.Helper()
	started, err := c.connectClient(replyTimeout)
	testenv.RequireNoError(c.t, err)
	testenv.RequireNoError(c.t, started.runExchanges(exchanges...))
	return started
}

func (c *client) readLine(timeout time.Duration) (string, error) {
	if err := c.SetReadDeadline(time.Now().Add(timeout)); err != nil {
		return "", err
	}
	line, err := c.reader.ReadString('\n')
	c.received += line
	return line, err
}

func (c *client) sendCommand(x exchange) error {
	_, err := io.WriteString(c, x.command+"\r\n")
	return err
}

func (c *client) readReply(x exchange) error {
	line, err := c.readLine(replyTimeout)
	if err == nil && line != x.reply+"\r\n" {
		err = fmt.Errorf("%w %q, expected %q", errWrongReply, line, x.reply)
	}
	if err != nil {
		return fmt.Errorf("%q from %s: %w", x.command, c.LocalAddr(), err)
	}
	c.answered = append(c.answered, x)
	return nil
}

func (c *client) runExchanges(exchanges ...exchange) error {
	for _, x := range exchanges {
		if err := errors.Join(c.sendCommand(x), c.readReply(x)); err != nil {
			return err
		}
	}
	return nil
}
