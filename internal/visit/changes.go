package visit

import (
	"context"
	"errors"
	"fmt"
	"time"

	"decoysplice/internal/protocol"
)

const (
	// changeTailLimit is tailLimit for a slot's changes. The base of a new shell fits, and so needs no blob.
	changeTailLimit = 16 << 10
	// segmentTimeout bounds the attempts to store a slot's changes in a blob.
	segmentTimeout = 10 * time.Second
)

// ErrChangeMissing reports that the visit lacks the change that precedes a Change.
var ErrChangeMissing = errors.New("an earlier change of the slot is not stored")

// Change is one record of a slot's writes. Its host numbers the pieces of all records with a sequence, which never repeats.
type Change struct {
	// Sequence is that of the last piece.
	Sequence uint64
	// IsBase is set if the record has the whole slot.
	IsBase bool
	// Pieces are opaque. Each has at most protocol.MaxDataSize bytes.
	Pieces [][]byte
}

// slotLog has the records that follow State.Archive, or that start with a base. Unless the visit
// is dirty, the two have every write that a delivered output follows.
type slotLog struct {
	// Log has the frames after DroppedFrame up to LastFrame, one for each piece. Its first segment may also have earlier ones.
	Log          deltaLog `json:"log,omitzero"`
	DroppedFrame uint64   `json:"dropped_frame,omitempty"`
	LastFrame    uint64   `json:"last_frame,omitempty"`
	// HasBase is set from a base until the next archive.
	HasBase bool `json:"base,omitempty"`
	// Source applies only while it names State.Slot.
	Source changeSource `json:"source,omitzero"`
}

// changeSource is the position of a slotLog in the sequence of one slot.
type changeSource struct {
	Slot Slot `json:"slot"`
	// Sequence is the highest that is stored, or that the dirty mark covers.
	Sequence uint64 `json:"sequence,omitempty"`
	// MinSnapshot is the lowest sequence of a snapshot that Log continues.
	MinSnapshot uint64 `json:"min_snapshot,omitempty"`
	// HasGuest is set once a session other than the slot's creator may have written.
	HasGuest bool `json:"guest,omitempty"`
}

// GetChangeSequence returns the sequence up to which an output of slot needs no further change of the visit.
func (s State) GetChangeSequence(slot Slot) uint64 {
	if s.Changes.Source.Slot != slot {
		return 0
	}
	return s.Changes.Source.Sequence
}

// MeasureChanges returns the number of frames, and their stored size, that a new archive would replace.
func (s State) MeasureChanges() (frameCount uint64, size int64) {
	return s.Changes.LastFrame - s.Changes.DroppedFrame, s.Changes.Log.getSize()
}

// HasSameCopy reports whether a restore of s and of other gives the same slot.
func (s State) HasSameCopy(other State) bool {
	return s.Archive == other.Archive && s.Changes.DroppedFrame == other.Changes.DroppedFrame && s.Changes.LastFrame == other.Changes.LastFrame
}

func (c *slotLog) selectSource(slot Slot) *changeSource {
	if c.Source.Slot != slot {
		c.Source = changeSource{Slot: slot}
	}
	return &c.Source
}

// dropChanges keeps only the frames after sequence, which must be at least Source.MinSnapshot.
func (c *slotLog) dropChanges(sequence uint64) {
	c.Source.Sequence, c.Source.MinSnapshot = max(c.Source.Sequence, sequence), sequence
	c.DroppedFrame = c.LastFrame - (c.Source.Sequence - sequence)
	c.Log = c.Log.withoutFrames(c.DroppedFrame)
}

// joinSlot records that sessionID may write in used. It reports false if that is not the visit's slot.
func (s *State) joinSlot(sessionID string, used Slot) bool {
	if s.MissingSlot == used {
		s.Slot, s.MissingSlot = used, Slot{}
	}
	if s.Slot != used {
		return false
	}
	if source := s.Changes.selectSource(used); sessionID != used.SessionID {
		if source.HasGuest, s.SoleWriter = true, ""; s.IsDirty() {
			s.Writer = severalWriters
		}
	}
	return true
}

// markUnrecorded makes the visit dirty, unless it has the changes up to sequence.
func (s *State) markUnrecorded(sessionID string, sequence uint64) {
	if sequence <= s.Changes.Source.Sequence {
		return
	}
	if s.addWriter(sessionID); s.Changes.Source.HasGuest {
		s.Writer = severalWriters
	}
	s.Changes.dropChanges(sequence)
}

// mayReplayCreator reports whether Log and the transcript of creator have all writes of the visit.
func (s State) mayReplayCreator(creator string) bool {
	return !s.HasOtherWriter(creator) && !s.HasForeignArchive(creator) && !s.Changes.Source.HasGuest
}

// applyBase empties the copy of the visit's slot, for the frames of base.
func (s *State) applyBase(base Change) {
	soleWriter := ""
	if s.mayReplayCreator(s.Slot.SessionID) {
		soleWriter = s.Slot.SessionID
	}
	s.Archive, s.Writer, s.SoleWriter = Blob{}, "", soleWriter
	s.Changes.dropChanges(base.Sequence)
	s.Changes.HasBase = true
}

// MarkUnrecorded returns once the visit has the changes of used up to sequence, or is dirty for want of them. Only an
// archive or a base with at least that sequence makes it clean again. It fails as AppendChanges does.
func (m *Member) MarkUnrecorded(ctx context.Context, used Slot, sequence uint64) (wasMissing bool, _ error) {
	m.mutex.Lock()
	before := m.committed
	m.mutex.Unlock()
	m.proposeInSlot(used, func(state *State) {
		if state.joinSlot(m.session.SessionID, used) {
			state.markUnrecorded(m.session.SessionID, sequence)
		}
	})
	after, err := m.readSlotState(ctx, used)
	if err == nil && after.GetChangeSequence(used) < sequence {
		err = errOtherSlot
	}
	if err == nil {
		m.freeBlobs(before.listBlobs()...)
	}
	return before.GetChangeSequence(used) < sequence, err
}

var errOtherSlot = fmt.Errorf("%w: it has another slot, or the session has moved", ErrConflict)

// readSlotState returns the committed state after the member's changes, if the session may answer from used.
func (m *Member) readSlotState(ctx context.Context, used Slot) (State, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.waitUntilLocked(ctx, func() bool { return !m.isPendingLocked() })
	state, err := m.readCommittedStateLocked(ctx)
	if err == nil && (state.Slot != used && state.MissingSlot != used || state.isFenced(m.session) || m.hasOtherIdentityLocked()) {
		err = errOtherSlot
	}
	return state, err
}

// readBasis returns the state that the member's next change will probably follow, and a committed one.
func (m *Member) readBasis(ctx context.Context, used Slot, hasChange bool) (basis, committed State, err error) {
	m.mutex.Lock()
	basis, committed = m.predictStateLocked(), m.committed
	wasHeld := m.proposal.isHeld
	if m.mutex.Unlock(); wasHeld && hasChange && basis.Slot == used {
		return basis, committed, nil
	}
	if wasHeld {
		m.proposeInSlot(used, func(*State) {})
	}
	basis, err = m.readSlotState(ctx, used)
	return basis, basis, err
}

// WaitForSequence reports whether State.GetChangeSequence reaches sequence before ctx ends.
func (m *Member) WaitForSequence(ctx context.Context, used Slot, sequence uint64) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	isReached := func() bool { return m.committed.GetChangeSequence(used) >= sequence }
	m.waitUntilLocked(ctx, isReached)
	return isReached()
}

// AppendChanges returns once the visit records that the session uses the slot used, and has its changes up to
// sequence. changes has the last of them, in order. Only its first may be a base. Any session of the slot may append the
// same ones. The member appends no deltas afterwards, and calls must not overlap.
//
// It returns ErrConflict if used is not the visit's slot, and ErrNoQuorum if ctx ends. After
// any other error, such as ErrChangeMissing or ErrFull, the caller can fall back to MarkUnrecorded.
func (m *Member) AppendChanges(ctx context.Context, used Slot, sequence uint64, changes []Change) error {
	var replaced []Blob
	for isFirst := true; ; isFirst = false {
		state, committed, err := m.readBasis(ctx, used, isFirst && len(changes) > 0)
		if err != nil {
			return err
		}
		if len(replaced) > 0 {
			m.freeBlobs(replaced...)
		}
		joined := state
		joined.joinSlot(m.session.SessionID, used)
		for len(changes) > 0 && changes[0].Sequence <= joined.Changes.Source.Sequence {
			changes = changes[1:]
		}
		next := joined
		switch {
		case len(changes) > 0:
			if next, err = m.storeChanges(ctx, joined, changes); errors.Is(err, ErrConflict) {
				continue
			} else if err != nil {
				return err
			}
		case joined.Changes.Source.Sequence < sequence:
			return ErrChangeMissing
		case joined == committed:
			m.UseSlot(used)
			return nil
		}
		m.proposeInSlot(used, func(current *State) {
			if current.joinSlot(m.session.SessionID, used) && len(changes) > 0 && current.Changes == joined.Changes {
				if changes[0].IsBase {
					current.applyBase(changes[0])
				}
				current.Changes = next.Changes
			}
		})
		replaced = append(committed.listBlobs(), next.Changes.Log.listSegments()...)
	}
}

// storeChanges returns state with changes, once the holders of its blobs have them.
func (m *Member) storeChanges(ctx context.Context, state State, changes []Change) (_ State, err error) {
	first, committed := changes[0], state
	if sequence := state.Changes.Source.Sequence; first.IsBase {
		state.applyBase(first)
	} else if sequence == 0 || sequence != first.Sequence-uint64(len(first.Pieces)) {
		return state, ErrChangeMissing
	}
	var batch []queuedItem
	var size uint64
	log := &state.Changes
	for _, change := range changes {
		for _, piece := range change.Pieces {
			log.LastFrame++
			batch, size = append(batch, queuedItem{Entry: newEntry(log.LastFrame, "", protocol.Delta{Payload: piece})}), size+uint64(len(piece))
		}
		log.Source.Sequence = change.Sequence
	}
	if remainingBytes := m.GetStatus().RemainingBytes; size > remainingBytes {
		return state, fmt.Errorf("%w: the changes have %d bytes, and %d remain", ErrFull, size, remainingBytes)
	}
	ctx, cancel := context.WithTimeout(ctx, segmentTimeout)
	defer cancel()
	log.Log, err = m.extendLog(ctx, logTarget{log: log.Log, tailLimit: changeTailLimit, droppedFrame: log.DroppedFrame, getLog: committed.getChanges}, batch)
	return state, err
}

// getChanges returns the log of latest, if that has the frames of s.
func (s State) getChanges(latest State) (deltaLog, error) {
	if latest.Changes.DroppedFrame != s.Changes.DroppedFrame || latest.Changes.LastFrame < s.Changes.LastFrame {
		return deltaLog{}, fmt.Errorf("%w: the slot's changes have been replaced", ErrConflict)
	}
	return latest.Changes.Log, nil
}
