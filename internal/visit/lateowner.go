package visit

import (
	"context"
	"errors"
	"slices"
	"time"
)

// A write must not wait for answerTimeout because one owner has stopped. A late owner still
// counts, but the member also turns to the others, so a wrong guess costs only messages.
const (
	// lateTimeout is the wait for a view after which an owner is late.
	lateTimeout = 80 * time.Millisecond
	// holderProbeDelay is the time after which the write of a segment asks for views, which
	// tell a holder that has stopped from one with a slow disk.
	holderProbeDelay = 40 * time.Millisecond
)

var errHolderLate = errors.New("the holder does not answer")

// handleSilenceLocked runs lateTimeout after a request, and again at answerTimeout.
func (o *ownerLink) handleSilenceLocked() {
	m := o.member
	switch {
	case o.isAcknowledged():
		o.isSilent = false
	case time.Since(o.requestTime) >= answerTimeout:
		o.isSilent = true
		m.abandonSegmentLocked(o.name) // Another owner may have been late too.
	default:
		o.isLate, m.needsAllOwners = true, true
		o.silenceTimer.Reset(answerTimeout - time.Since(o.requestTime))
		m.abandonSegmentLocked(o.name)
	}
	m.joinOwnersLocked()
}

// abandonSegmentLocked fails the member's segment if lateName holds it, and enough other owners answer.
func (m *Member) abandonSegmentLocked(lateName string) {
	promptCount := 0
	for _, owner := range m.owners {
		if owner.isAvailable() && owner.view != nil && !owner.isLate {
			promptCount++
		}
	}
	if q := &m.appends; promptCount >= copyCount && slices.Contains(q.holderNames, lateName) {
		q.cancelSegment(&holderError{ownerName: lateName, cause: errHolderLate})
	}
}

func (m *Member) probeOwners() {
	m.update(func() {
		for _, owner := range m.owners {
			if owner.isAcknowledged() {
				owner.sequence++
			}
		}
	})
}

// createSegment replaces the member's segment by one that abandonSegmentLocked can end.
func (m *Member) createSegment(firstFrame uint64, timeout time.Duration) (err error) {
	q := &m.appends
	q.segment.close()
	q.segment = nil
	holderNames := m.selectBlobHolders()
	m.mutex.Lock()
	if q.cancelSegment != nil {
		q.cancelSegment(nil)
	}
	q.holderNames = holderNames
	q.segmentContext, q.cancelSegment = context.WithCancelCause(m.ctx)
	m.mutex.Unlock()
	q.segment, err = m.createBlobOn(q.segmentContext, holderNames, firstFrame, timeout, false)
	return err
}
