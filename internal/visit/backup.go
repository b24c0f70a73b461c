package visit

import (
	"context"
	"errors"
)

// Backup identifies a file on a proxy with a session's transcript. The zero value is no backup.
type Backup struct {
	Proxy string `json:"proxy"`
	ID    uint64 `json:"id"`
	// IsFinal is set once the session has ended, and its proxy has stopped waiting for a slot.
	IsFinal bool `json:"final,omitempty"`
}

// HasBackup reports whether a backup has the writes that no slot has.
func (s State) HasBackup() bool { return s.Backup != Backup{} }

// GetEpoch returns the argument of the latest Member.Fence of sessionID, or 0.
func (s State) GetEpoch(sessionID string) uint32 {
	for _, move := range s.Moves {
		if move.SessionID == sessionID {
			return move.Epoch
		}
	}
	return 0
}

// ReplaceBackup puts next in the place of the session's backup, if the visit has one.
func (m *Member) ReplaceBackup(next Backup) {
	m.propose(func(state *State) {
		if state.HasBackup() && state.Writer == m.session.SessionID {
			state.Backup = next
		}
	})
}

// DiscardWrites lets the visit start over if only a backup of writerID, or the member's own session, has its writes.
func (m *Member) DiscardWrites(writerID string) {
	m.propose(func(state *State) {
		if state.HasBackup() && state.Writer == writerID || !state.HasSlot() && state.Writer == m.session.SessionID {
			state.Writer, state.Backup = "", Backup{}
		}
	})
}

// WaitForChanges returns the state once a majority of the owners has decided on the
// member's changes. It fails if the session has a later owner.
func (m *Member) WaitForChanges(ctx context.Context) (State, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.waitUntilLocked(ctx, func() bool { return !m.status.IsPending })
	switch {
	case m.status.IsPending:
		return State{}, ErrNoQuorum
	case m.status.IsFenced:
		return State{}, errors.New("the session has moved to another proxy")
	}
	return m.status.State, nil
}
