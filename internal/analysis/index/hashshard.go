package index

import (
	"time"

	"decoysplice/internal/analysis/upload"
	"decoysplice/internal/capture/reader"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/protocol/event"
)

const (
	// recordOverhead approximates the memory of a record without its payload.
	recordOverhead = 128
	// maxStreamCount bounds the sessions without upload data that are followed.
	maxStreamCount = 500_000 / shardCount
	// gapTimeout exceeds the time in which a live writer resends a batch.
	gapTimeout = 30 * time.Second
	// idleTimeout is the silence after which a session's state is released.
	idleTimeout = 15 * time.Minute
)

// hashShard restores the order of its sessions' records, and extracts their uploads.
type hashShard struct {
	streams map[record.SessionID]*stream
	// idleUploads has the sessions of the table idle_uploads.
	idleUploads map[record.SessionID]bool
	// passTime is the start of the previous complete pass over the log.
	passTime time.Time
	// inputBuffer holds the payload of the latest restored input.
	inputBuffer []byte
	// isRecovering is true while the records come from hasher.recoverSessions.
	isRecovering bool

	bufferedBytes, bufferLimit int

	// The changes that the next transaction saves with the cursor.
	files       []upload.File
	openChanges map[record.SessionID]bool
	// migratedIDs has the sessions whose migration has arrived while they had no open upload.
	migratedIDs []record.SessionID
}

// stream is the state of one session.
type stream struct {
	resolver  reader.TailResolver
	extractor upload.Extractor
	// lastSequence is the last record that extractor has processed.
	lastSequence uint64
	// epoch is the highest of the records that have arrived.
	epoch     uint16
	reordered map[uint64]record.Record
	// progressTime is the time of record lastSequence, or of the record that opened a gap.
	progressTime time.Time
	// hasUpload is true if the session is in the open_uploads table.
	hasUpload bool
	// needsRecovery is true if a record that the stream lacks will not arrive again.
	needsRecovery bool
	// hasSkippedGap is true if extractor lacks records, which a disk's return may yet deliver.
	hasSkippedGap bool
	// isResumed is true if an earlier pass may have consumed records that follow those of the stream.
	isResumed bool
	// isOrdered is true while the records come from a recovery.
	isOrdered bool
	// checkedLosses is the last value of Index.settledLosses that has not ended the session.
	checkedLosses *proxyLosses
}

// sweepStreams releases idle streams, and returns the sessions to recover.
func (h *hashShard) sweepStreams(now time.Time) (incomplete []record.SessionID) {
	for id, s := range h.streams {
		isStalled := s.needsRecovery || s.hasExpiredGap(now)
		switch {
		case s.hasUpload && (isStalled || s.lastSequence == 0 || s.isResumed):
			incomplete = append(incomplete, id)
		case isStalled || now.Sub(s.progressTime) > idleTimeout:
			h.releaseStream(id, s)
		}
	}
	return incomplete
}

func (s *stream) hasExpiredGap(now time.Time) bool {
	return len(s.reordered) > 0 && now.Sub(s.progressTime) > gapTimeout
}

// isGapFinal reports whether the records that a complete read lacks before next have expired or are lost.
func (s *stream) isGapFinal(next record.Record) bool {
	// A session's first records are durable within a batch's delay, or its peer gets no reply.
	const maxStartDelay = time.Second
	return time.Since(next.Time) > gapTimeout || s.lastSequence == 0 && next.Time.Sub(next.Session.GetStartTime()) > maxStartDelay
}

func (h *hashShard) openStream(id record.SessionID) *stream {
	s := &stream{reordered: map[uint64]record.Record{}}
	s.extractor.ReportFile = func(file upload.File) { h.files = append(h.files, file) }
	h.streams[id] = s
	return s
}

// addRecord takes ownership of the payload of entry. That of a record.Wire is from copyWire.
func (h *hashShard) addRecord(entry record.Record) {
	s := h.streams[entry.Session]
	startsUpload := (s == nil || !s.hasUpload) && (h.idleUploads[entry.Session] || upload.IsCandidate(entry))
	if (s == nil || !s.hasUpload) && !h.isRecovering && isEvent(entry, event.Migration{}) {
		h.migratedIDs = append(h.migratedIDs, entry.Session)
	}
	if s == nil {
		if len(h.streams) >= maxStreamCount && !startsUpload {
			return
		}
		s = h.openStream(entry.Session)
		s.isResumed = h.idleUploads[entry.Session] || entry.Time.Before(h.passTime)
	}
	if startsUpload {
		s.hasUpload, h.openChanges[entry.Session] = true, true
		delete(h.idleUploads, entry.Session)
	}
	if entry.Epoch != s.epoch && !s.isOrdered && (s.lastSequence > 0 || len(s.reordered) > 0) {
		// Only an ordered read can tell which records of the earlier owner are void.
		h.discardBuffers(s)
		s.needsRecovery = true
	}
	s.epoch = max(s.epoch, entry.Epoch)
	_, isDuplicate := s.reordered[entry.Sequence]
	switch {
	case isDuplicate || entry.Sequence <= s.lastSequence || s.needsRecovery:
	case entry.Sequence == s.lastSequence+1 || s.isOrdered && len(s.reordered) == 0 && s.isGapFinal(entry):
		h.advanceStream(s, entry)
	case h.bufferedBytes >= h.bufferLimit:
		h.discardBuffers(s)
		s.needsRecovery = true
	default:
		if len(s.reordered) == 0 {
			s.progressTime = entry.Time
		}
		s.reordered[entry.Sequence] = entry
		h.bufferedBytes += recordOverhead + len(entry.Payload)
	}
}

// advanceStream processes entry and the records that waited for it.
func (h *hashShard) advanceStream(s *stream, entry record.Record) {
	for found := true; found; entry, found = h.takeReordered(s, s.lastSequence+1) {
		h.bufferedBytes -= s.resolver.GetBufferedSize()
		resolved, err := s.resolver.ResolveRecord(entry, h.inputBuffer)
		if h.bufferedBytes >= h.bufferLimit {
			s.resolver.Discard()
		}
		h.bufferedBytes += s.resolver.GetBufferedSize()
		if s.needsRecovery = err != nil; s.needsRecovery {
			return
		}
		if s.extractor.AddRecord(resolved); entry.Type == record.InputReference {
			h.inputBuffer = resolved.Payload
		} else if entry.Type == record.Wire {
			releaseWire(entry.Payload)
		}
		s.hasSkippedGap = s.hasSkippedGap || entry.Sequence > s.lastSequence+1
		s.lastSequence, s.progressTime = entry.Sequence, entry.Time
		if isEvent(entry, event.Close{}) {
			h.finishStream(entry.Session, s)
		}
	}
}

func isEvent(entry record.Record, kind event.Event) bool {
	if entry.Type != record.Event {
		return false
	}
	name, _ := entry.SplitEvent()
	return name == kind.EventName()
}

// reopenUploads schedules the recovery of the session id.
func (h *hashShard) reopenUploads(id record.SessionID) {
	s := h.streams[id]
	if s == nil {
		s = h.openStream(id)
	}
	s.hasUpload, s.needsRecovery, h.openChanges[id] = true, true, true
	delete(h.idleUploads, id)
}

func (h *hashShard) takeReordered(s *stream, sequence uint64) (record.Record, bool) {
	entry, found := s.reordered[sequence]
	if found {
		delete(s.reordered, sequence)
		h.bufferedBytes -= recordOverhead + len(entry.Payload)
	}
	return entry, found
}

func (h *hashShard) discardBuffers(s *stream) {
	h.bufferedBytes -= s.resolver.GetBufferedSize()
	s.resolver.Discard()
	for sequence := range s.reordered {
		h.takeReordered(s, sequence)
	}
}

func (h *hashShard) finishStream(id record.SessionID, s *stream) {
	s.extractor.Finish()
	h.discardBuffers(s)
	delete(h.streams, id)
	if s.hasUpload {
		h.openChanges[id] = false
		if s.hasSkippedGap {
			h.idleUploads[id] = true
		}
	}
}

// releaseStream is finishStream for a session without a close. Any later record may continue its uploads.
func (h *hashShard) releaseStream(id record.SessionID, s *stream) {
	if h.finishStream(id, s); s.hasUpload {
		h.idleUploads[id] = true
	}
}
