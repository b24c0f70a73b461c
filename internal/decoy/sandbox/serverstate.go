package sandbox

import (
	"decoysplice/internal/decoy"
	"decoysplice/internal/protocol"
)

// serverState is the decoy.State of a database session. Its emulator changes no file, so its deltas are those of
// shells. It expects one if it leads a joint replay in which that shell takes part.
type serverState struct {
	files          *sessionState
	hasExpectation bool
}

// AddServerState makes conn, a database session of s, apply deltas. addAccount is as in AddState.
func (s *Sandbox) AddServerState(conn protocol.Conn, binding protocol.Binding, addAccount func(user string)) protocol.Conn {
	files := &sessionState{sandbox: s, ctx: s.ctx, addAccount: addAccount, batch: s.newDeltaBatch(binding)}
	return decoy.AddState(conn, &serverState{files: files})
}

func (s *serverState) ApplyDelta(delta protocol.Delta) error {
	if err := s.files.ApplyDelta(delta); err != nil {
		return err
	}
	return s.files.sendAppliedDeltas()
}

func (s *serverState) ExpectDelta(operations []byte) error {
	s.hasExpectation = true
	return s.files.ExpectDelta(operations)
}

// DescribeDifference compares only the expected paths, since the session has no baseline.
func (s *serverState) DescribeDifference() (string, error) {
	if !s.hasExpectation {
		return "", nil
	}
	s.files.sandbox.waitUntilBlocked(s.files.ctx)
	return s.files.DescribeDifference()
}
