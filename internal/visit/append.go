package visit

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"decoysplice/internal/base/backoff"
	"decoysplice/internal/base/sleep"
	"decoysplice/internal/protocol"
)

// batchSizeLimit is the size from which further deltas wait for the next commit.
const batchSizeLimit = 4 << 20

// appendQueue has a member's uncommitted deltas, and the changes that follow them.
type appendQueue struct {
	items       []queuedItem
	queuedBytes int
	// appendedVersion and err are those of Status.
	appendedVersion uint64
	err             error
	isRunning       bool
	// segment, unless it is nil, is the member's latest. Only runAppends, and after it AppendChanges, use it, and it ends with the membership.
	segment *blobWriter
	// segmentContext ends its calls. The member's mutex guards cancelSegment and holderNames.
	segmentContext context.Context
	cancelSegment  context.CancelCauseFunc
	holderNames    []string
}

// queuedItem is a delta unless change is set.
type queuedItem struct {
	Entry
	change func(*State)
}

// Append adds delta to the log as the given version, which is 1 more than the number of deltas
// that the session's decoy has applied or reported. It retains the bytes of delta, and does not
// block. Status.AppendedVersion and Status.AppendErr report the result. The deltas that arrive
// during one commit share the next.
//
// The append is a compare-and-swap on the version. Holding the token avoids ErrConflict.
// The session and version identify a delta, so a session's next proxy repeats, after Fence,
// those of which it does not know the result.
func (m *Member) Append(version uint64, delta protocol.Delta) {
	m.update(func() {
		q := &m.appends
		if size := len(delta.Operations) + len(delta.Payload); q.err == nil && size > protocol.MaxDataSize {
			q.err = fmt.Errorf("delta %d has %d bytes, the limit is %d", version, size, protocol.MaxDataSize)
		}
		if q.err != nil {
			return
		}
		added := newEntry(version, m.binding.SessionID, delta)
		q.items, q.queuedBytes = append(q.items, queuedItem{Entry: added}), q.queuedBytes+added.getFrameSize()
		m.keepsVisit = true
		if !q.isRunning {
			q.isRunning = true
			m.client.StartTask(m.runAppends)
		}
	})
}

func (s State) canAppend(version uint64) bool { return s.isLogOpen() && version == s.Version+1 }

// WaitForVersion returns nil once the member's delta with version is committed.
func (m *Member) WaitForVersion(ctx context.Context, version uint64) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.waitUntilLocked(ctx, func() bool { return m.status.AppendedVersion >= version || m.status.AppendErr != nil })
	if m.status.AppendedVersion >= version {
		return nil
	}
	return errors.Join(m.status.AppendErr, ctx.Err())
}

// runAppends commits one batch after another, until the queue is empty.
func (m *Member) runAppends() {
	for {
		state, batch := m.takeBatch()
		if len(batch) == 0 {
			return
		}
		next, err := m.extendLog(m.ctx, logTarget{log: state.Log, tailLimit: tailLimit, getLog: state.getDeltas}, batch)
		if err != nil {
			m.update(func() { m.appends.err = err })
			continue
		}
		latest := author{SessionID: m.binding.SessionID, Version: batch[len(batch)-1].Version}
		m.update(func() {
			m.proposal.changes = append(m.proposal.changes, func(current *State) {
				if current.Log == state.Log && current.canAppend(batch[0].Version) {
					current.Log, current.Version = next, latest.Version
					moveToFront(current.Authors[:], latest, func(listed author) bool { return listed.SessionID == latest.SessionID })
				}
			})
			m.synchronizeLocked()
			m.waitUntilLocked(m.ctx, func() bool { return !m.proposal.isPending() })
		})
		if m.ctx.Err() == nil && next.Segments != state.Log.Segments {
			m.freeBlobs(slices.Concat(state.Log.listSegments(), next.listSegments())...)
		}
	}
}

// takeBatch returns the committed state and the deltas that continue it. Otherwise it empties the queue.
func (m *Member) takeBatch() (state State, batch []queuedItem) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	defer m.synchronizeLocked()
	q := &m.appends
	for len(q.items) > 0 {
		first := q.items[0]
		if first.change != nil {
			m.proposal.changes, q.items = append(m.proposal.changes, first.change), q.items[1:]
			continue
		}
		if q.err == nil {
			state, q.err = m.readCommittedStateLocked(m.ctx)
		}
		switch {
		case q.err != nil:
		case first.Version <= state.getAppendedVersion(m.binding.SessionID):
			q.appendedVersion = max(q.appendedVersion, first.Version)
		case state.isFenced(m.session) || !state.canAppend(first.Version):
			q.err = fmt.Errorf("%w: delta %d cannot follow version %d", ErrConflict, first.Version, state.Version)
		default:
			return state, q.listBatch()
		}
		q.items[0] = queuedItem{}
		q.items, q.queuedBytes = q.items[1:], q.queuedBytes-first.getFrameSize()
	}
	q.isRunning = false
	return state, nil
}

func (q *appendQueue) listBatch() (batch []queuedItem) {
	size := 0
	for index, item := range q.items {
		if size >= batchSizeLimit || item.change != nil || item.Version != q.items[0].Version+uint64(index) {
			break
		}
		batch, size = append(batch, item), size+item.getFrameSize()
	}
	return batch
}

// logTarget is a committed log that an append extends.
type logTarget struct {
	log       deltaLog
	tailLimit int
	// droppedFrame precedes the first frame that is still needed.
	droppedFrame uint64
	// getLog finds those frames in a later state.
	getLog func(State) (deltaLog, error)
}

// extendLog returns the log with batch at its end, once the holders of its blobs have that. ctx only ends its retries.
func (m *Member) extendLog(ctx context.Context, target logTarget, batch []queuedItem) (deltaLog, error) {
	log := target.log
	size := len(log.Tail)
	for _, item := range batch {
		size += item.getFrameSize()
	}
	if size <= target.tailLimit {
		tail := []byte(log.Tail)
		for _, item := range batch {
			tail = item.appendFrame(tail)
		}
		return deltaLog{Segments: log.Segments, Tail: binaryString(tail)}, nil
	}
	timeouts := backoff.Backoff{Minimum: time.Second, Maximum: transferTimeout}
	delays := backoff.Backoff{Minimum: time.Millisecond, Maximum: time.Second}
	defer time.AfterFunc(holderProbeDelay, m.probeOwners).Stop()
	for refusalCount := 0; ; {
		err := m.writeSegment(target, batch, timeouts.RecordFailure())
		if err == nil {
			return log.withSegment(m.appends.segment.blob), nil
		}
		if cause := context.Cause(m.appends.segmentContext); errors.Is(cause, errHolderLate) {
			err = cause
		}
		m.recordHolderFailure(err)
		if failed := m.appends.segment; failed != nil {
			failed.close()
			m.appends.segment = nil
			if !slices.ContainsFunc(log.listSegments(), func(segment Blob) bool { return segment.ID == failed.blob.ID }) {
				m.freeBlobs(failed.blob)
			}
		}
		if errors.Is(err, ErrFull) {
			refusalCount++
		}
		if refusalCount > copyCount || errors.Is(err, ErrLost) || errors.Is(err, ErrConflict) || !sleep.For(ctx, delays.RecordFailure()) {
			return log, err
		}
	}
}

// writeSegment makes the member's segment end with the tail of target and batch. It continues none that has dropped frames, so that a later archive frees it.
func (m *Member) writeSegment(target logTarget, batch []queuedItem, timeout time.Duration) error {
	q, segments := &m.appends, target.log.listSegments()
	if q.segment == nil || len(segments) == 0 || segments[len(segments)-1] != q.segment.blob || q.segment.blob.FirstFrame <= target.droppedFrame {
		if err := m.createSegment(max(target.log.countKeptFrames(), target.droppedFrame)+1, timeout); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithTimeout(m.ctx, leaveTimeout)
	defer cancel()
	for earlier, err := range m.readFrames(ctx, frameRange{First: q.segment.blob.LastFrame + 1, Last: batch[0].Version - 1}, target.getLog) {
		if err == nil {
			err = q.segment.addFrame(earlier)
		}
		if err != nil {
			return err
		}
	}
	for _, item := range batch {
		if err := q.segment.addFrame(item.Entry); err != nil {
			return err
		}
	}
	return q.segment.flush()
}

// getRemainingBytesLocked returns the space that two owners have, or the previous value while fewer answer.
func (m *Member) getRemainingBytesLocked() uint64 {
	var highest, second int64
	viewCount := 0
	for _, owner := range m.owners {
		if owner.view != nil && owner.isAvailable() {
			viewCount++
			highest, second = max(highest, owner.view.RemainingBytes), max(second, min(highest, owner.view.RemainingBytes))
		}
	}
	switch {
	case viewCount >= copyCount:
		m.ownersRemainingBytes = second
	case viewCount == len(m.owners):
		m.ownersRemainingBytes = highest
	}
	return uint64(max(m.ownersRemainingBytes-int64(m.appends.queuedBytes), 0))
}
