package sandbox

import (
	"decoysplice/internal/decoy"
	"decoysplice/internal/protocol"
)

// serverState is the decoy.State of a database session. Its emulator changes no file, so it only applies the deltas of shells.
type serverState struct {
	decoy.NoState
	files *sessionState
}

// AddServerState makes conn, a database session of s, apply deltas. addAccount is as in AddState.
func (s *Sandbox) AddServerState(conn protocol.Conn, binding protocol.Binding, addAccount func(user string)) protocol.Conn {
	files := &sessionState{sandbox: s, ctx: s.ctx, addAccount: addAccount, batch: s.newDeltaBatch(binding)}
	return decoy.AddState(conn, serverState{files: files})
}

func (s serverState) ApplyDelta(delta protocol.Delta) error {
	if err := s.files.ApplyDelta(delta); err != nil {
		return err
	}
	return s.files.sendAppliedDeltas()
}
