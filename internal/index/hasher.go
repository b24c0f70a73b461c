package index

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"decoysplice/internal/capture/reader"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/event"
	"decoysplice/internal/upload"
)

const (
	// defaultBufferLimit bounds the records that wait for an earlier one, and the
	// wire bytes that wait for a reference.
	defaultBufferLimit = 1 << 30
	// recordOverhead approximates the memory of a record without its payload.
	recordOverhead = 128
	// maxStreamCount bounds the sessions without upload data that are followed.
	maxStreamCount = 500_000
	// gapTimeout exceeds the time in which a live writer resends a batch.
	gapTimeout = 30 * time.Second
	// idleTimeout is the silence after which a session's state is released.
	idleTimeout = 15 * time.Minute
	// recoveryGroupSize is the number of sessions that are read again together.
	recoveryGroupSize = 256
)

// hasher extracts uploads as they pass, so that it reads each byte once. The log
// delivers records in any order, and the hasher restores the order of each
// session. If it lacks a session's earlier records, as after a restart or at a
// memory limit, it recovers by reading that session from its start.
type hasher struct {
	index   *Index
	lock    *os.File
	cursor  reader.Cursor
	streams map[record.SessionID]*stream

	bufferedBytes, bufferLimit int

	// The changes that the next transaction saves with the cursor.
	files       []upload.File
	openChanges map[record.SessionID]bool
}

// stream is the state of one session.
type stream struct {
	resolver  reader.TailResolver
	extractor upload.Extractor
	// lastSequence is the last record that extractor has processed.
	lastSequence uint64
	reordered    map[uint64]record.Record
	// progressTime is the time of record lastSequence, or of the record that opened a gap.
	progressTime time.Time
	// hasUpload is true if the session is in the open_uploads table.
	hasUpload bool
	// needsRecovery is true if a record that the stream lacks will not arrive again.
	needsRecovery bool
}

func openHasher(ctx context.Context, x *Index) (*hasher, error) {
	lock, err := acquireLock(x.directory, "hasher", unix.LOCK_EX|unix.LOCK_NB)
	if err != nil {
		return nil, err
	}
	h := &hasher{index: x, lock: lock, bufferLimit: defaultBufferLimit, streams: map[record.SessionID]*stream{}, openChanges: map[record.SessionID]bool{}}
	err = x.runRead(ctx, func(t *transaction) {
		t.loadState(uploadCursorKey, &h.cursor)
		var id []byte
		t.scanRows(`SELECT id FROM open_uploads`, nil, []any{&id}, func() {
			s := h.openStream(record.SessionID(id))
			s.hasUpload, s.needsRecovery = true, true
		})
	})
	if err != nil {
		lock.Close()
		return nil, err
	}
	return h, nil
}

func (h *hasher) processLog(ctx context.Context) error {
	startTime := time.Now()
	readErr := h.index.log.ReadTail(ctx, &h.cursor, record.Filter{Projection: record.ProjectUploads}, func(records []record.Record) error {
		for _, entry := range records {
			h.addRecord(entry)
		}
		h.index.addProgress(len(records))
		if len(h.files)+len(h.openChanges) < maxFilePageSize {
			return nil
		}
		return h.saveChanges(ctx)
	})
	if readErr != nil {
		// While nodes are missing, a gap does not mean that records are lost.
		return cmp.Or(h.saveChanges(ctx), readErr)
	}
	for group := range slices.Chunk(h.sweepStreams(startTime), recoveryGroupSize) {
		if err := h.recoverSessions(ctx, group); err != nil {
			return err
		}
	}
	return h.saveChanges(ctx)
}

// sweepStreams releases idle streams, and returns the sessions to recover.
func (h *hasher) sweepStreams(now time.Time) (incomplete []record.SessionID) {
	for id, s := range h.streams {
		isStalled := s.needsRecovery || s.hasExpiredGap(now)
		switch {
		case s.hasUpload && (isStalled || s.lastSequence == 0):
			incomplete = append(incomplete, id)
		case isStalled || now.Sub(s.progressTime) > idleTimeout:
			h.finishStream(id, s)
		}
	}
	slices.SortFunc(incomplete, record.SessionID.Compare)
	return incomplete
}

func (s *stream) hasExpiredGap(now time.Time) bool {
	return len(s.reordered) > 0 && now.Sub(s.progressTime) > gapTimeout
}

func (h *hasher) recoverSessions(ctx context.Context, ids []record.SessionID) error {
	startTime := time.Now()
	for _, id := range ids {
		h.discardBuffers(h.streams[id])
		h.openStream(id).hasUpload = true
	}
	err := h.index.log.Read(ctx, record.Filter{Sessions: ids, Projection: record.ProjectUploads}, func(entry reader.Entry) error {
		h.addRecord(entry.Record)
		h.index.addProgress(1)
		return nil
	})
	if errors.Is(err, reader.ErrUnresolved) {
		err = nil // The input leaves a gap, which expires.
	} else if err != nil && !errors.Is(err, reader.ErrIncomplete) {
		return err
	}
	for _, id := range ids {
		switch s := h.streams[id]; {
		case s == nil:
		case err != nil:
			s.needsRecovery = true
		case s.hasExpiredGap(startTime) || startTime.Sub(s.progressTime) > idleTimeout:
			h.finishStream(id, s) // Its proxy died.
		}
	}
	return cmp.Or(h.saveChanges(ctx), err)
}

func (h *hasher) openStream(id record.SessionID) *stream {
	s := &stream{reordered: map[uint64]record.Record{}}
	s.extractor.ReportFile = func(file upload.File) { h.files = append(h.files, file) }
	h.streams[id] = s
	return s
}

func (h *hasher) addRecord(entry record.Record) {
	s := h.streams[entry.Session]
	startsUpload := (s == nil || !s.hasUpload) && upload.IsCandidate(entry)
	if s == nil {
		if len(h.streams) >= maxStreamCount && !startsUpload {
			return
		}
		s = h.openStream(entry.Session)
	}
	if startsUpload {
		s.hasUpload, h.openChanges[entry.Session] = true, true
	}
	_, isDuplicate := s.reordered[entry.Sequence]
	switch {
	case isDuplicate || entry.Sequence <= s.lastSequence || s.needsRecovery:
	case entry.Sequence == s.lastSequence+1:
		h.advanceStream(s, entry)
	case h.bufferedBytes >= h.bufferLimit:
		h.discardBuffers(s)
		s.needsRecovery = true
	default:
		if len(s.reordered) == 0 {
			s.progressTime = entry.Time
		}
		entry.Payload = bytes.Clone(entry.Payload)
		s.reordered[entry.Sequence] = entry
		h.bufferedBytes += recordOverhead + len(entry.Payload)
	}
}

// advanceStream processes entry and the records that waited for it.
func (h *hasher) advanceStream(s *stream, entry record.Record) {
	for found := true; found; entry, found = h.takeReordered(s, s.lastSequence+1) {
		h.bufferedBytes -= s.resolver.GetBufferedSize()
		resolved, err := s.resolver.ResolveRecord(entry)
		if h.bufferedBytes >= h.bufferLimit {
			s.resolver.Discard()
		}
		h.bufferedBytes += s.resolver.GetBufferedSize()
		if s.needsRecovery = err != nil; s.needsRecovery {
			return
		}
		s.extractor.AddRecord(resolved)
		s.lastSequence, s.progressTime = entry.Sequence, entry.Time
		if entry.Type != record.Event {
			continue
		}
		if name, _ := entry.SplitEvent(); name == (event.Close{}).EventName() {
			h.finishStream(entry.Session, s)
		}
	}
}

func (h *hasher) takeReordered(s *stream, sequence uint64) (record.Record, bool) {
	entry, found := s.reordered[sequence]
	if found {
		delete(s.reordered, sequence)
		h.bufferedBytes -= recordOverhead + len(entry.Payload)
	}
	return entry, found
}

func (h *hasher) discardBuffers(s *stream) {
	h.bufferedBytes -= s.resolver.GetBufferedSize()
	s.resolver.Discard()
	for sequence := range s.reordered {
		h.takeReordered(s, sequence)
	}
}

func (h *hasher) finishStream(id record.SessionID, s *stream) {
	s.extractor.Finish()
	h.discardBuffers(s)
	delete(h.streams, id)
	if s.hasUpload {
		h.openChanges[id] = false
	}
}

func (h *hasher) saveChanges(ctx context.Context) error {
	err := h.index.runWrite(ctx, func(t *transaction) {
		t.saveFiles(h.files)
		for id, isOpen := range h.openChanges {
			if isOpen {
				t.executeQuery(`INSERT OR IGNORE INTO open_uploads VALUES (?)`, id[:])
			} else {
				t.executeQuery(`DELETE FROM open_uploads WHERE id = ?`, id[:])
			}
		}
		t.saveState(uploadCursorKey, h.cursor)
	})
	if err == nil {
		h.files = nil
		clear(h.openChanges)
	}
	return err
}
