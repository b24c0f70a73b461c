package shell

import "context"

// Probe implements decoy.Prober. A command that waits does not hold the mutex.
func (s *session) Probe(context.Context) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.err
}
