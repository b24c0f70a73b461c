package slotarchive

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"decoysplice/internal/link"
	"decoysplice/internal/visit"
)

const (
	// pendingSizeLimit bounds the uncommitted records of an untrusted host.
	pendingSizeLimit = 32 << 20
	// pieceOverhead is what a piece counts for beyond its data.
	pieceOverhead = 64
	// evictedTimeout is how long another session gets to commit the records that only it has been sent.
	evictedTimeout = time.Second
)

// The causes of a fallback that arise at the proxy.
const (
	causeFull, causeStorage, causeTakeover = "full", "storage", "takeover"
)

// FallbackCauses lists why an output may have to make its visit dirty.
var FallbackCauses = []string{
	link.CauseBudget, link.CauseVolatile, link.CauseError, link.CauseUnsupported, link.CauseSnapshot, link.CauseEvicted, causeFull, causeStorage, causeTakeover,
}

// Appender takes the link.ChangeMessages of one session to its visit. It is safe for concurrent use.
type Appender struct {
	member        *visit.Member
	countFallback func(cause string)
	// commitMutex serializes Commit.
	commitMutex sync.Mutex

	mutex sync.Mutex
	// position, unless it is nil, precedes records, and is not committed. Both end at sequence.
	position *link.ChangeMessage
	records  []visit.Change
	sequence uint64
	partial  visit.Change
	// size is that of records and partial.
	size int
	// isUnrecorded is set while the slot keeps sequence.
	hasSequence, isUnrecorded bool
	// isCommitted is set while the latest Commit has succeeded, and had a sequence.
	isCommitted bool
}

// NewAppender returns an appender that calls countFallback, with one of FallbackCauses, whenever it marks the visit.
func NewAppender(member *visit.Member, countFallback func(cause string)) *Appender {
	return &Appender{member: member, countFallback: countFallback}
}

// Resume precedes the messages of a session whose former proxy had those up to sequence.
func (a *Appender) Resume(sequence uint64, isUnrecorded bool) {
	position := link.ChangeMessage{Sequence: sequence, Cause: causeTakeover}
	if isUnrecorded {
		position.Flags = link.ChangeUnrecorded
	}
	a.AddChange(position)
}

// AddChange does not block.
func (a *Appender) AddChange(change link.ChangeMessage) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if len(change.Data) == 0 {
		a.setPositionLocked(change)
		return
	}
	isContinued := len(a.partial.Pieces) > 0 && change.Sequence == a.partial.Sequence+1
	if change.Flags&link.ChangeFirst != 0 || !isContinued {
		a.size -= measureRecord(a.partial)
		a.partial, isContinued = visit.Change{IsBase: change.Flags&link.ChangeBase != 0}, change.Flags&link.ChangeFirst != 0
	}
	hasSpace := a.size < pendingSizeLimit
	if isContinued && hasSpace {
		a.partial.Sequence, a.partial.Pieces, a.size = change.Sequence, append(a.partial.Pieces, change.Data), a.size+pieceOverhead+len(change.Data)
	}
	switch {
	case change.Flags&link.ChangeLast == 0:
	case !hasSpace:
		a.setPositionLocked(link.ChangeMessage{Sequence: change.Sequence, Cause: link.CauseBudget})
	case !isContinued:
		a.setPositionLocked(link.ChangeMessage{Sequence: change.Sequence, Cause: causeTakeover})
	default:
		a.addRecordLocked()
	}
}

func measureRecord(record visit.Change) (size int) {
	for _, piece := range record.Pieces {
		size += pieceOverhead + len(piece)
	}
	return size
}

func (a *Appender) setPositionLocked(position link.ChangeMessage) {
	if a.isUnrecorded = position.Flags&link.ChangeUnrecorded != 0; a.hasSequence && position.Sequence <= a.sequence {
		return
	}
	if !slices.Contains(FallbackCauses, position.Cause) {
		position.Cause = link.CauseError
	}
	a.position, a.records, a.partial, a.size = &position, nil, visit.Change{}, 0
	a.sequence, a.hasSequence = position.Sequence, true
}

func (a *Appender) addRecordLocked() {
	record := a.partial
	previous := record.Sequence - uint64(len(record.Pieces))
	switch {
	case record.IsBase:
		a.position, a.records, a.size = nil, nil, measureRecord(record)
	case previous != a.sequence: // The session has opened at previous.
		a.position, a.records, a.size = &link.ChangeMessage{Sequence: previous, Cause: link.CauseEvicted}, nil, measureRecord(record)
	}
	a.records, a.partial = append(a.records, record), visit.Change{}
	a.sequence, a.hasSequence, a.isUnrecorded = record.Sequence, true, false
}

// IsCommitted reports whether the outputs that were read before the latest Commit may be delivered.
func (a *Appender) IsCommitted() bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.isCommitted
}

// HasSequence reports whether the host has begun to record.
func (a *Appender) HasSequence() bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.hasSequence
}

// RecordInput precedes each input to the slot.
func (a *Appender) RecordInput() {
	a.mutex.Lock()
	isUnrecorded := a.isUnrecorded
	a.mutex.Unlock()
	a.member.RequireConfirmation(!isUnrecorded)
}

// Commit returns once the outputs that have been read from used may be delivered: the visit has all complete records or is
// dirty, and has had that slot since the latest RecordInput. It does nothing before HasSequence. It can be repeated after an error.
func (a *Appender) Commit(ctx context.Context, used visit.Slot) (err error) {
	a.commitMutex.Lock()
	defer a.commitMutex.Unlock()
	a.mutex.Lock()
	position, records, sequence := a.position, slices.Clone(a.records), a.sequence
	hasSequence, isUnrecorded, isCommitted := a.hasSequence, a.isUnrecorded, a.isCommitted
	if a.mutex.Unlock(); !hasSequence {
		return nil
	}
	if position != nil || len(records) > 0 || !isCommitted {
		err = a.storeChanges(ctx, used, position, records, sequence)
	}
	if err == nil && !isUnrecorded { // No other slot can replace that of a dirty visit.
		err = a.member.ConfirmSlot(ctx, used)
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.isCommitted = err == nil; err != nil {
		return err
	}
	if a.position == position {
		a.position = nil
	}
	for len(a.records) > 0 && a.records[0].Sequence <= sequence {
		a.size -= measureRecord(a.records[0])
		a.records[0], a.records = visit.Change{}, a.records[1:]
	}
	return nil
}

func (a *Appender) storeChanges(ctx context.Context, used visit.Slot, position *link.ChangeMessage, records []visit.Change, sequence uint64) error {
	if position != nil && position.Flags&link.ChangeUnrecorded != 0 && len(records) == 0 {
		return a.markVisit(ctx, used, sequence, position.Cause)
	}
	err := a.member.AppendChanges(ctx, used, sequence, records)
	if errors.Is(err, visit.ErrChangeMissing) && position != nil {
		if err = a.reachPosition(ctx, used, *position); err != nil {
			return err
		}
		err = a.member.AppendChanges(ctx, used, sequence, records)
	}
	switch {
	case err == nil || errors.Is(err, visit.ErrConflict) || ctx.Err() != nil:
		return err
	case errors.Is(err, visit.ErrFull):
		return a.markVisit(ctx, used, sequence, causeFull)
	}
	return a.markVisit(ctx, used, sequence, causeStorage)
}

func (a *Appender) reachPosition(ctx context.Context, used visit.Slot, position link.ChangeMessage) error {
	if position.Cause == link.CauseEvicted {
		ctx, cancel := context.WithTimeout(ctx, evictedTimeout)
		defer cancel()
		if a.member.WaitForSequence(ctx, used, position.Sequence) {
			return nil
		}
	}
	return a.markVisit(ctx, used, position.Sequence, position.Cause)
}

func (a *Appender) markVisit(ctx context.Context, used visit.Slot, sequence uint64, cause string) error {
	wasMissing, err := a.member.MarkUnrecorded(ctx, used, sequence)
	if err == nil && wasMissing {
		a.countFallback(cause)
	}
	return err
}
