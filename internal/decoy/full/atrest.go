package full

import "context"

// IsAtRest implements decoy.ProgramSlot. A server counts as running, since a login would wait for its flush.
func (s *sandboxSlot) IsAtRest(ctx context.Context) bool {
	return len(s.listServers()) == 0 && s.sandbox.IsIdle(ctx)
}

// IsAtRest implements decoy.ProgramSlot.
func (s *speculativeSlot) IsAtRest(ctx context.Context) bool {
	slot, err := s.ensureSlot(ctx)
	return err == nil && slot.IsAtRest(ctx)
}
