// Package changefeed puts the records of a slot's writes before the outputs that may confirm or show them.
//
// A Feed numbers the pieces of the records, and keeps the latest ones. Each session gets those that it
// lacks, so none depends on another's proxy, and the host needs no acknowledgment. Writes without a record
// take a sequence of their own, which the slot keeps until its next snapshot.
package changefeed

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"decoysplice/internal/decoy"
	"decoysplice/internal/link"
)

const (
	pieceSize = 256 << 10
	// recordSizeLimit bounds an encoded record.
	recordSizeLimit = 16 << 20
	// The earlier records are kept up to keptSizeLimit, and up to idleKeptSizeLimit once a snapshot has them too.
	keptSizeLimit, idleKeptSizeLimit = 4 << 20, 64 << 10
	// pieceOverhead is what a kept piece counts for beyond its data.
	pieceOverhead = 256
	recordTimeout = 10 * time.Second
)

// Source is a resident slot.
type Source struct {
	// Slot is nil if the slot records nothing.
	Slot decoy.RecordingSlot
	// Encode returns a record as the visit stores it.
	Encode func(record []byte, isBase bool) ([]byte, error)
}

// Feed belongs to one slot. It is safe for concurrent use, and the zero value is ready.
type Feed struct {
	// scanCount rises, with the lock held, before each call of TakeRecord.
	scanCount atomic.Uint64

	// lock is held during a scan and a snapshot, and guards the rest.
	lock     sync.Mutex
	sequence uint64
	// kept has whole records up to sequence. cause is why it has no earlier one.
	kept     []link.ChangeMessage
	keptSize int
	cause    string
	// hasBaseline is set if the resident slot's state was that of sequence at its latest record or snapshot.
	hasBaseline bool
	// isUnrecorded is set from a failed record until the next snapshot.
	isUnrecorded bool
	// failureCount counts the failed records since the latest successful one. The last was at failureTime.
	failureCount int
	failureTime  time.Time
}

// Inherit continues above each sequence that an earlier process can have used for a slot with generation.
// That process raised the generation before its first session.
func (f *Feed) Inherit(generation uint64) {
	f.lock.Lock()
	defer f.lock.Unlock()
	f.sequence = (generation + 1) << 32
}

// DropResident follows the close of the resident slot. It returns the sequence of a snapshot of what that has saved.
func (f *Feed) DropResident() (sequence uint64) {
	f.lock.Lock()
	defer f.lock.Unlock()
	f.hasBaseline, f.isUnrecorded, f.kept, f.keptSize, f.cause = false, false, nil, 0, link.CauseEvicted
	return f.sequence
}

// TakeSnapshot runs write, a call of decoy.SnapshotSlot.WriteSnapshot, between two scans. It returns the snapshot's sequence.
func (f *Feed) TakeSnapshot(hasSession bool, write func() error) (sequence uint64, _ error) {
	f.lock.Lock()
	defer f.lock.Unlock()
	if err := write(); err != nil {
		return 0, err
	}
	if !f.hasBaseline && !f.isUnrecorded {
		f.skipSequenceLocked(link.CauseSnapshot)
	}
	if f.hasBaseline, f.isUnrecorded = true, false; !hasSession {
		f.evictRecordsLocked(idleKeptSizeLimit, 0)
	}
	return f.sequence, nil
}

// MayResume reports whether a snapshot may let the slot record again. After each failure in a row, that is false for twice as long.
func (f *Feed) MayResume() bool {
	if !f.lock.TryLock() {
		return true
	}
	defer f.lock.Unlock()
	const maxDoublings = 6
	return !f.isUnrecorded || f.failureCount <= 1 || time.Since(f.failureTime) >= time.Second<<min(f.failureCount, maxDoublings)
}

func (f *Feed) skipSequenceLocked(cause string) {
	f.sequence, f.kept, f.keptSize, f.cause = f.sequence+1, nil, 0, cause
}

// position is what a session has been sent.
type position struct {
	sequence              uint64
	isKnown, isUnrecorded bool
}

// collectChanges returns the messages that take a session from sent to all writes that were complete at the call.
func (f *Feed) collectChanges(source Source, sent *position) (messages []link.ChangeMessage) {
	scanCount := f.scanCount.Load()
	f.lock.Lock()
	defer f.lock.Unlock()
	if sent.sequence > f.sequence { // The visit must never take a new change for one that it has.
		f.sequence = sent.sequence
		f.skipSequenceLocked(link.CauseError)
	}
	if !f.isUnrecorded && (f.scanCount.Load() == scanCount || !f.hasBaseline) {
		f.scanCount.Add(1)
		f.scanLocked(source)
	}
	keptFrom := f.sequence - uint64(len(f.kept))
	hasBase := len(f.kept) > 0 && f.kept[0].Flags&link.ChangeBase != 0
	if sent.sequence < keptFrom && !hasBase || sent.sequence == f.sequence && (!sent.isKnown || sent.isUnrecorded != f.isUnrecorded) {
		skipped := link.ChangeMessage{Sequence: max(keptFrom, sent.sequence), Cause: f.cause}
		if f.isUnrecorded {
			skipped.Flags = link.ChangeUnrecorded
		}
		messages = append(messages, skipped)
	}
	messages = append(messages, f.kept[max(sent.sequence, keptFrom)-keptFrom:]...)
	*sent = position{sequence: f.sequence, isKnown: true, isUnrecorded: f.isUnrecorded}
	return messages
}

func (f *Feed) scanLocked(source Source) {
	record, kind, err := takeRecord(source)
	if err != nil {
		cause := link.CauseError
		if failure, found := errors.AsType[*decoy.RecordError](err); found {
			cause = failure.Cause
		}
		f.skipSequenceLocked(cause)
		f.isUnrecorded, f.failureCount, f.failureTime = true, f.failureCount+1, time.Now()
		return
	}
	f.hasBaseline, f.failureCount = true, 0
	if kind == decoy.RecordNone {
		return
	}
	var flags link.ChangeFlags
	if kind == decoy.RecordBase {
		flags, f.kept, f.keptSize, f.cause = link.ChangeBase, nil, 0, link.CauseEvicted
	}
	firstIndex := len(f.kept)
	for data := range slices.Chunk(record, pieceSize) {
		f.sequence++
		f.kept, f.keptSize = append(f.kept, link.ChangeMessage{Sequence: f.sequence, Flags: flags, Data: data}), f.keptSize+pieceOverhead+len(data)
	}
	f.kept[firstIndex].Flags |= link.ChangeFirst
	f.kept[len(f.kept)-1].Flags |= link.ChangeLast
	f.evictRecordsLocked(keptSizeLimit, len(f.kept)-firstIndex)
}

func takeRecord(source Source) (encoded []byte, kind decoy.RecordKind, err error) {
	if source.Slot == nil {
		return nil, kind, &decoy.RecordError{Cause: link.CauseUnsupported, Err: errors.ErrUnsupported}
	}
	ctx, cancel := context.WithTimeout(context.Background(), recordTimeout)
	defer cancel()
	var record bytes.Buffer
	if kind, err = source.Slot.TakeRecord(ctx, &record); err != nil || kind == decoy.RecordNone {
		return nil, kind, err
	}
	switch encoded, err = source.Encode(record.Bytes(), kind == decoy.RecordBase); {
	case err != nil:
	case len(encoded) == 0 || kind == decoy.RecordFailed:
		err = io.ErrUnexpectedEOF
	case len(encoded) > recordSizeLimit:
		err = &decoy.RecordError{Cause: link.CauseBudget, Err: bytes.ErrTooLarge}
	}
	return encoded, kind, err
}

// evictRecordsLocked drops the oldest records down to sizeLimit, but none of the last minCount pieces.
func (f *Feed) evictRecordsLocked(sizeLimit, minCount int) {
	for len(f.kept) > minCount && (f.keptSize > sizeLimit || f.kept[0].Flags&link.ChangeFirst == 0) {
		f.keptSize -= pieceOverhead + len(f.kept[0].Data)
		f.kept[0], f.kept, f.cause = link.ChangeMessage{}, f.kept[1:], link.CauseEvicted
	}
}
