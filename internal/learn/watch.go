package learn

import (
	"cmp"
	"fmt"
	"sync"
	"time"

	"decoysplice/internal/protocol"
)

const (
	// DefaultReplyTimeout is the default of Options.ReplyTimeout.
	DefaultReplyTimeout = 2 * time.Minute
	quotedOutputSize    = 200
)

func (s *service) reportStep(format string, arguments ...any) {
	if s.options.ReportStep != nil {
		s.options.ReportStep(s.Protocol + ": " + fmt.Sprintf(format, arguments...))
	}
}

func watchReplies(open Opener, timeout time.Duration) Opener {
	return func(binding protocol.Binding) (protocol.Conn, error) {
		conn, err := open(binding)
		if err != nil {
			return nil, err
		}
		return &watchedConn{Conn: conn, timeout: timeout}, nil
	}
}

// watchedConn fails a Read that the machine does not answer, and says what it waited for.
type watchedConn struct {
	protocol.Conn
	timeout time.Duration
	// output is the end of what Read has returned.
	output []byte

	mutex   sync.Mutex
	command string
}

func (c *watchedConn) Write(inputs ...protocol.Message) error {
	c.mutex.Lock()
	for _, input := range inputs {
		c.command = cmp.Or(input.Command, c.command)
	}
	c.mutex.Unlock()
	return c.Conn.Write(inputs...)
}

func (c *watchedConn) Read() (protocol.Message, error) {
	timer := time.AfterFunc(c.timeout, func() { c.Close() })
	output, err := c.Conn.Read()
	isInTime := timer.Stop()
	if isInTime {
		c.output = append(c.output, output.Data[max(len(output.Data)-quotedOutputSize, 0):]...)
		c.output = c.output[max(len(c.output)-quotedOutputSize, 0):]
		return output, err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return output, fmt.Errorf("a reply did not end within %s: the last command was %.100q and the last output %q; in a terminal, the prompt must end in \"$ \" or \"# \"",
		c.timeout, c.command, c.output)
}
