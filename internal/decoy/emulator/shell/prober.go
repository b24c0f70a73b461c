package shell

import (
	"context"

	"decoysplice/internal/decoy"
	"decoysplice/internal/protocol"
)

// probedConn exposes the other methods of a session that Conn wraps.
type probedConn struct {
	protocol.Conn
	decoy.Prober
	decoy.Scheduled
}

// Probe implements decoy.Prober. A command that waits does not hold the mutex.
func (s *session) Probe(context.Context) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.err
}
