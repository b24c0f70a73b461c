package wire

import "decoysplice/internal/protocol"

type emptyGreetingConn struct {
	protocol.Conn
	greeted bool
}

// AddEmptyGreeting returns a decoy connection whose first message ends the
// greeting exchange, for a protocol in which the client sends first.
func AddEmptyGreeting(decoyConn protocol.Conn) protocol.Conn {
	return &emptyGreetingConn{Conn: decoyConn}
}

func (c *emptyGreetingConn) Read() (protocol.Message, error) {
	if !c.greeted {
		c.greeted = true
		return protocol.EndMarker(0), nil
	}
	return c.Conn.Read()
}
