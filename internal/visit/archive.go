package visit

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"

	"decoysplice/internal/protocol"
)

// IsDirty reports whether the visit's slot may have run a command that neither the log nor Archive has.
func (s State) IsDirty() bool { return s.Writer != "" }

// HasArchive reports whether an archive of a slot has replaced the log.
func (s State) HasArchive() bool { return s.Archive != Blob{} }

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

// SetRestoredSlot makes next, which is a restoration of basis.Archive, the visit's slot, if it has
// still that archive, is not dirty, and has basis.Slot or none.
func (m *Member) SetRestoredSlot(next Slot, basis State) {
	m.propose(func(state *State) {
		if state.HasArchive() && state.Archive == basis.Archive && !state.IsDirty() && (!state.HasSlot() || state.Slot == basis.Slot) {
			state.Slot, state.IsShared, state.MissingSlot, state.SoleWriter = next, false, Slot{}, ""
		}
	})
}

// MarkDirty makes the session a writer if used is the visit's slot, and outdates any archive that
// is being saved. A connection calls it once it is open in the slot and before its first output,
// even if the visit is dirty, and again before its first output that follows the start of a snapshot.
func (m *Member) MarkDirty(used Slot) {
	m.update(func() {
		m.usedSlot = used
		m.refreshViewsLocked() // Most calls change nothing, which only current views can show.
		m.proposeLocked(func(state *State) { state.markDirty(m.session.SessionID, used) })
	})
}

func (s *State) markDirty(sessionID string, used Slot) {
	if s.Slot != used {
		return
	}
	s.addWriter(sessionID)
	s.outdateSnapshots()
}

func (s *State) outdateSnapshots() {
	if s.IsArchiving {
		s.IsArchiving, s.Generation = false, s.Generation+1
	}
}

// ClearDirtyMark undoes the session's MarkDirty and the archives of its slot, unless another session has marked that too.
// It follows Fence, in a successor that knows that no former owner has sent the attacker a slot's output.
func (m *Member) ClearDirtyMark() {
	m.propose(func(state *State) {
		if cmp.Or(state.Writer, state.SoleWriter) != m.session.SessionID {
			return
		}
		if !state.HasForeignArchive(m.session.SessionID) {
			state.Archive, state.SoleWriter, state.MissingSlot = Blob{}, "", Slot{}
		}
		state.Writer = ""
		state.outdateSnapshots()
	})
}

// BeginArchive returns the committed state. If that is written and has the slot source, it is a basis for SaveArchive.
func (m *Member) BeginArchive(ctx context.Context, source Slot) (State, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.refreshViewsLocked()
	if state, err := m.readCommittedStateLocked(ctx); err != nil || state.Slot != source || !state.IsWritten() {
		return state, err
	}
	m.proposeLocked(func(state *State) { state.IsArchiving = state.IsArchiving || state.Slot == source && state.IsWritten() })
	return m.readCommittedStateLocked(ctx)
}

// SaveArchive streams content to two owners and makes it the visit's archive, which clears IsDirty and
// frees the previous archive. basis is a result of BeginArchive, after which a snapshot of basis.Slot began.
// It also frees the log, unless only the slot's creator has written, and hasLease is set or that session is a member.
//
// It returns ErrConflict if MarkDirty or a change of the slot has intervened, and ErrFull if content
// exceeds a limit. After the failure of an owner, the next call prefers the others.
func (m *Member) SaveArchive(ctx context.Context, basis State, content io.Reader, hasLease bool) error {
	isCurrent := func(state State) bool {
		isSameSlot := state.Slot == basis.Slot || state.MissingSlot == basis.Slot
		return basis.IsArchiving && isSameSlot && state.Generation == basis.Generation && state.Archive == basis.Archive
	}
	archive, err := m.writeArchive(ctx, content)
	if err != nil {
		m.recordHolderFailure(err)
		m.freeBlobs(archive)
		return err
	}
	mayReplay, creator := hasLease || m.GetStatus().IsWriterConnected, basis.Slot.SessionID
	m.propose(func(state *State) {
		if !isCurrent(*state) {
			return
		}
		if mayReplay && !state.HasOtherWriter(creator) && !state.HasForeignArchive(creator) {
			state.SoleWriter = creator
		} else {
			state.SoleWriter, state.Log = "", deltaLog{}
		}
		state.Archive, state.Writer, state.MissingSlot = archive, "", Slot{}
		state.IsArchiving, state.Generation = false, state.Generation+1
	})
	m.mutex.Lock()
	m.waitUntilLocked(ctx, func() bool { return !m.isPendingLocked() })
	isPending, state := m.isPendingLocked(), m.committed
	m.mutex.Unlock()
	if isPending {
		return ErrNoQuorum
	}
	m.freeBlobs(append(basis.listBlobs(), archive)...)
	if state.Archive != archive {
		return fmt.Errorf("%w: the slot has changed since the archive was taken", ErrConflict)
	}
	return nil
}

// ProbeArchiveSpace follows BeginArchive, and fails if the owners would refuse even an archive of one byte. It does no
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

// OpenArchive streams the content of archive, a value of State.Archive. Its reads fail as ReadDeltas does.
func (m *Member) OpenArchive(ctx context.Context, archive Blob) io.ReadCloser {
	ctx, cancel := context.WithCancel(ctx)
	reader, writer := io.Pipe()
	frames := m.readFrames(ctx, frameRange{First: archive.FirstFrame, Last: archive.LastFrame}, func(state State) (deltaLog, error) {
		if state.Archive != archive {
			return deltaLog{}, fmt.Errorf("%w: the archive has been replaced", ErrConflict)
		}
		return deltaLog{}.withSegment(archive), nil
	})
	go func() {
		defer writer.Close()
		for frame, err := range frames {
			if err == nil {
				_, err = writer.Write(frame.Payload)
			}
			if err != nil {
				writer.CloseWithError(err)
				return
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
