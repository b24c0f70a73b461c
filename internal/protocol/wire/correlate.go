package wire

import (
	"fmt"
	"slices"
	"sync"

	"decoysplice/internal/protocol"
)

// maxUnansweredCount is the limit on requests that a server has not answered.
const maxUnansweredCount = 1 << 16

type correlatedConn struct {
	protocol.Conn
	getID func(protocol.Message) int

	mutex      sync.Mutex
	unanswered []int

	// Read owns these fields.
	skippedCount int
	held         *protocol.Message
}

// Correlate returns a decoy connection that keeps End on the reply whose id is
// that of a Submit input. Requests that the server skipped end with no output,
// and a reply to none of the open requests ends no exchange. So a lost or late
// reply never shifts the later ones.
func Correlate(decoyConn protocol.Conn, getID func(protocol.Message) int) protocol.Conn {
	return &correlatedConn{Conn: decoyConn, getID: getID}
}

func (c *correlatedConn) Write(inputs ...protocol.Message) error {
	c.mutex.Lock()
	for _, input := range inputs {
		if input.Has(protocol.Submit) {
			c.unanswered = append(c.unanswered, c.getID(input))
		}
	}
	count := len(c.unanswered)
	c.mutex.Unlock()
	if count > maxUnansweredCount {
		return fmt.Errorf("the server has not answered %d requests", count)
	}
	return c.Conn.Write(inputs...)
}

func (c *correlatedConn) Read() (protocol.Message, error) {
	if c.held == nil {
		output, err := c.Conn.Read()
		if err != nil || !output.Has(protocol.End) {
			return output, err
		}
		c.mutex.Lock()
		index := slices.Index(c.unanswered, c.getID(output))
		c.unanswered = c.unanswered[index+1:]
		c.mutex.Unlock()
		if index < 0 {
			output.Flags &^= protocol.End
		}
		c.held, c.skippedCount = &output, index
	}
	if c.skippedCount > 0 {
		c.skippedCount--
		return protocol.EndMarker(0), nil
	}
	output := *c.held
	c.held = nil
	return output, nil
}
