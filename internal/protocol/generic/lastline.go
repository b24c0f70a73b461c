package generic

import (
	"errors"
	"io"
	"slices"
	"sync/atomic"

	"decoysplice/internal/protocol"
)

// kindLastLine is an input without data. It submits a line that the attacker's EOF has ended, which a server may run.
const kindLastLine = KindData + 1

func isLastLine(input protocol.Message) bool { return input.Kind == kindLastLine }

// lastLineConn makes such a line an ordinary exchange with a decoy, which a replay can repeat and verify.
// It sends the EOF as the end of the request. The decoy's own EOF ends a reply that has not ended by then.
type lastLineConn struct {
	protocol.Conn
	hasLastLine atomic.Bool
	// openCount is the number of requests and greetings whose replies have not ended.
	openCount atomic.Int64
}

func newLastLineConn(conn protocol.Conn) protocol.Conn {
	c := &lastLineConn{Conn: conn}
	c.openCount.Store(1)
	return c
}

func (c *lastLineConn) Write(inputs ...protocol.Message) error {
	if c.hasLastLine.Load() { // Only the half-close can follow.
		return nil
	}
	for _, input := range inputs {
		if input.Has(protocol.Submit) {
			c.openCount.Add(1)
		}
	}
	if slices.ContainsFunc(inputs, isLastLine) {
		c.hasLastLine.Store(true)
		inputs = append(slices.Clip(inputs), protocol.Message{Kind: protocol.KindCloseWrite})
	}
	return c.Conn.Write(inputs...)
}

func (c *lastLineConn) Read() (protocol.Message, error) {
	output, err := c.Conn.Read()
	if errors.Is(err, io.EOF) && c.hasLastLine.Load() && c.openCount.Load() > 0 {
		output, err = protocol.EndMarker(0), nil
	}
	if output.Has(protocol.End) {
		c.openCount.Add(-1)
	}
	return output, err
}
