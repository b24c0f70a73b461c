package visit

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"iter"
	"slices"

	"decoysplice/internal/protocol"
)

// IsDirty reports whether the visit's slot may have run a command that neither the log nor the slot's copy has.
func (s State) IsDirty() bool { return s.Writer != "" }

// HasArchive reports whether an archive or a base of a slot has replaced the log.
func (s State) HasArchive() bool { return s.Archive != Blob{} || s.Changes.HasBase }

// HasForeignArchive reports whether the visit has an archive that no replay of sessionID reproduces.
func (s State) HasForeignArchive(sessionID string) bool {
	return s.HasArchive() && s.SoleWriter != sessionID
}

// getReplayingWriter returns the session for which logins wait once the slot is gone.
func (s State) getReplayingWriter() string {
	if s.IsDirty() || s.IsShared {
		return s.Writer
	}
	return s.SoleWriter
}

// SetSlot makes next, which has the deltas up to version and all of the session's writes, the visit's
// slot. It follows the member's appends, and has no effect if the log has another version, if
// State.HasForeignArchive, or unless State.CanPublish. The log stays until SaveArchive.
func (m *Member) SetSlot(next Slot, version uint64) {
	m.proposeInSlot(next, func(state *State) { state.setSlot(m.session.SessionID, next, version) })
}

// SetRecordedSlot is SetSlot in the same round as the slot's first AppendChanges or MarkUnrecorded. Until
// then, or until SendChanges or Leave, all changes of the member stay pending.
func (m *Member) SetRecordedSlot(next Slot, version uint64) {
	m.update(func() {
		if m.proposal.isHeld = !m.isPendingLocked(); !m.proposal.isHeld {
			m.usedSlot = next
		}
		m.proposeLocked(func(state *State) { state.setSlot(m.session.SessionID, next, version) })
	})
}

// SendChanges ends the wait of SetRecordedSlot.
func (m *Member) SendChanges() { m.update(func() { m.proposal.isHeld = false }) }

// SetDirtySlot is SetSlot and MarkDirty in one change.
func (m *Member) SetDirtySlot(next Slot, version uint64) {
	m.proposeInSlot(next, func(state *State) {
		state.setSlot(m.session.SessionID, next, version)
		state.markDirty(m.session.SessionID, next)
	})
}

func (s *State) setSlot(sessionID string, next Slot, version uint64) {
	if s.Version == version && !s.Pin.PreventsHandoff(sessionID) && !s.HasForeignArchive(sessionID) && s.CanPublish(sessionID) {
		s.Slot, s.MissingSlot = next, Slot{}
	}
}

// SetRestoredSlot makes next, which is a restoration of basis, the visit's slot, if it has
// still that copy, is not dirty, and has basis.Slot or none.
func (m *Member) SetRestoredSlot(next Slot, basis State) {
	m.propose(func(state *State) {
		if state.HasArchive() && state.HasSameCopy(basis) && !state.IsDirty() && (!state.HasSlot() || state.Slot == basis.Slot) {
			state.Slot, state.IsShared, state.MissingSlot, state.SoleWriter = next, false, Slot{}, ""
		}
	})
}

// MarkDirty is MarkUnrecorded for a slot whose host numbers no changes, and so takes no snapshot. It does
// not block. A connection calls it once it is open in the slot and before its first output, even if the visit is dirty.
func (m *Member) MarkDirty(used Slot) {
	m.update(func() {
		m.usedSlot = used
		m.refreshViewsLocked() // Most calls change nothing, which only current views can show.
		m.proposeLocked(func(state *State) { state.markDirty(m.session.SessionID, used) })
	})
}

func (s *State) markDirty(sessionID string, used Slot) {
	if s.Slot == used {
		s.addWriter(sessionID)
	}
}

// ClearDirtyMark undoes the session's dirty mark and the copy of its slot, unless another session has marked that too.
// It follows Fence, in a successor that knows that no former owner has sent the attacker a slot's output.
func (m *Member) ClearDirtyMark() {
	m.propose(func(state *State) {
		if cmp.Or(state.Writer, state.SoleWriter) != m.session.SessionID {
			return
		}
		switch {
		case !state.HasForeignArchive(m.session.SessionID):
			state.Archive, state.SoleWriter, state.MissingSlot, state.Writer = Blob{}, "", Slot{}, ""
			state.Changes = slotLog{DroppedFrame: state.Changes.LastFrame, LastFrame: state.Changes.LastFrame}
		case state.Changes.LastFrame == 0: // Otherwise the mark may have dropped changes.
			state.Writer = ""
		}
	})
}

// SaveArchive streams content, a snapshot of basis.Slot that has its changes up to sequence, to two owners. It makes that the
// visit's archive, which clears IsDirty and frees the previous archive and those changes. basis is a written, committed state.
// It also frees the log, unless only the slot's creator has written, and hasLease is set or that session is a member.
//
// It returns ErrConflict if a later dirty mark, base or archive, or a change of the slot, has intervened, and ErrFull
// if content exceeds a limit. After the failure of an owner, the next call prefers the others.
func (m *Member) SaveArchive(ctx context.Context, basis State, sequence uint64, content io.Reader, hasLease bool) error {
	isCurrent := func(state State) bool {
		isSameSlot := state.Slot == basis.Slot || state.MissingSlot == basis.Slot
		return isSameSlot && state.IsWritten() && state.Archive == basis.Archive && sequence >= state.Changes.selectSource(basis.Slot).MinSnapshot
	}
	archive, err := m.writeArchive(ctx, content)
	if err != nil {
		m.recordHolderFailure(err)
		m.freeBlobs(archive)
		return err
	}
	mayReplay, creator := hasLease || m.GetStatus().IsWriterConnected, basis.Slot.SessionID
	m.mutex.Lock()
	replaced := slices.Concat(basis.listBlobs(), m.committed.listBlobs(), []Blob{archive})
	m.mutex.Unlock()
	m.propose(func(state *State) {
		if !isCurrent(*state) {
			return
		}
		if state.Changes.selectSource(basis.Slot); mayReplay && state.mayReplayCreator(creator) {
			state.SoleWriter = creator
		} else {
			state.SoleWriter, state.Log = "", deltaLog{}
		}
		state.Archive, state.Writer, state.MissingSlot = archive, "", Slot{}
		state.Changes.HasBase = false
		state.Changes.dropChanges(sequence)
	})
	m.mutex.Lock()
	m.waitUntilLocked(ctx, func() bool { return !m.isPendingLocked() })
	isPending, state := m.isPendingLocked(), m.committed
	m.mutex.Unlock()
	if isPending {
		return ErrNoQuorum
	}
	m.freeBlobs(replaced...)
	if state.Archive != archive {
		return fmt.Errorf("%w: the slot has changed since the archive was taken", ErrConflict)
	}
	return nil
}

// ProbeArchiveSpace follows a read of the state, and fails if the owners would refuse even an archive of one byte. It does no
// I/O while they report space. That report is for deltas, and so excludes what a new archive would free.
func (m *Member) ProbeArchiveSpace(ctx context.Context) error {
	if m.GetStatus().RemainingBytes > 0 {
		return nil
	}
	probe, err := m.writeArchive(ctx, bytes.NewReader([]byte{0}))
	m.recordHolderFailure(err)
	m.freeBlobs(probe)
	return err
}

func (m *Member) writeArchive(ctx context.Context, content io.Reader) (Blob, error) {
	w, err := m.createBlobOn(ctx, m.selectBlobHolders(), 1, transferTimeout, true)
	if err != nil {
		return Blob{}, err
	}
	defer w.close()
	chunk := make([]byte, chunkSize-frameHeaderSize)
	for size := len(chunk); size == len(chunk); {
		if size, err = fillBuffer(content, chunk); err == nil {
			err = w.addFrame(newEntry(w.blob.LastFrame+1, "", protocol.Delta{Payload: chunk[:size]}))
		}
		if err != nil {
			return w.blob, err
		}
	}
	return w.blob, w.flush()
}

// fillBuffer is io.ReadFull, except that it tells the end of source from its io.ErrUnexpectedEOF.
func fillBuffer(source io.Reader, buffer []byte) (size int, err error) {
	for size < len(buffer) && err == nil {
		var count int
		count, err = source.Read(buffer[size:])
		size += count
	}
	if err == io.EOF { //nolint:errorlint // A wrapped io.EOF is a failure of source.
		return size, nil
	}
	return size, err
}

// OpenArchive streams the archive of basis, and then the pieces of its changes. Its reads fail as ReadDeltas does.
func (m *Member) OpenArchive(ctx context.Context, basis State) io.ReadCloser {
	ctx, cancel := context.WithCancel(ctx)
	reader, writer := io.Pipe()
	archiveFrames := m.readFrames(ctx, frameRange{First: 1, Last: basis.Archive.LastFrame}, func(state State) (deltaLog, error) {
		if state.Archive != basis.Archive {
			return deltaLog{}, fmt.Errorf("%w: the archive has been replaced", ErrConflict)
		}
		return deltaLog{}.withSegment(basis.Archive), nil
	})
	changeFrames := m.readFrames(ctx, frameRange{First: basis.Changes.DroppedFrame + 1, Last: basis.Changes.LastFrame}, basis.getChanges)
	go func() {
		defer writer.Close()
		for _, frames := range []iter.Seq2[Entry, error]{archiveFrames, changeFrames} {
			for frame, err := range frames {
				if err == nil {
					_, err = writer.Write(frame.Payload)
				}
				if err != nil {
					writer.CloseWithError(err)
					return
				}
			}
		}
	}()
	return archiveReader{reader, cancel}
}

type archiveReader struct {
	*io.PipeReader
	cancel context.CancelFunc
}

func (r archiveReader) Close() error {
	r.cancel()
	return r.PipeReader.Close()
}
