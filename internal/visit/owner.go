package visit

import (
	"slices"
	"time"

	"decoysplice/internal/base/backoff"
	"decoysplice/internal/base/sleep"
	"decoysplice/internal/base/snapshot"
	"decoysplice/internal/base/stack"
	"decoysplice/internal/protocol"
)

// answerTimeout is the silence after which a member relies on its other owners.
const answerTimeout = 200 * time.Millisecond

// ownerLink is a member's connection to one owner.
type ownerLink struct {
	candidate
	member *Member
	// conn and view are nil between attempts.
	conn protocol.Conn
	view *view
	// sequence numbers the requests. releaseSequence is that of the latest change to intentNone.
	sequence, releaseSequence int
	// refreshSequence is the lowest of a view that counts.
	refreshSequence int
	// confirmSequence is the lowest of a view that follows the latest Member.RequireConfirmation.
	confirmSequence int
	freedBlobs      []uint64 // not sent yet
	intent          intent
	guess           *guess // set until the owner has judged it
	sentRequest     request
	hasWriter       bool
	// silenceTimer runs while a view is outstanding.
	silenceTimer                *time.Timer
	requestTime                 time.Time
	hasFailed, isLate, isSilent bool
	// hasNewErasure is the result of Client.recordErasureID for view.
	hasNewErasure bool
}

func startOwnerLinkLocked(m *Member, agent candidate) *ownerLink {
	o := &ownerLink{candidate: agent, member: m, requestTime: time.Now()}
	o.silenceTimer = time.AfterFunc(lateTimeout, func() { m.update(o.handleSilenceLocked) })
	m.client.StartTask(o.maintainMembership)
	return o
}

func (o *ownerLink) isAvailable() bool { return !o.hasFailed && !o.isSilent }

func (o *ownerLink) isDown() bool {
	return !o.isAvailable() || o.view != nil && !o.view.Recovery.isComplete()
}

func (o *ownerLink) isLocked() bool { return o.isAvailable() && o.view != nil && o.view.IsLocked }

func (o *ownerLink) isContended() bool { return o.isCurrent() && o.view.IsContended }

// isPassed reports whether the owner lets the member enter the visit.
func (o *ownerLink) isPassed() bool {
	return o.isAvailable() && o.isCurrent() && (o.view.HasToken || o.member.record.HasSlot() && !o.view.IsLocked)
}

// isCurrent reports whether the view follows the latest release of the token.
func (o *ownerLink) isCurrent() bool { return o.view != nil && o.view.Sequence >= o.releaseSequence }

func (o *ownerLink) isAcknowledged() bool { return o.view != nil && o.view.Sequence == o.sequence }

func (o *ownerLink) setIntent(next intent) {
	// A reserved token stays with its holder, so using it costs no message.
	if next == o.intent || next != intentNone && o.isCurrent() && o.view.HasToken {
		return
	}
	o.intent = next
	o.sequence++
	if next == intentNone {
		o.releaseSequence = o.sequence
	}
}

// maintainMembership joins again after each failure, until the member leaves.
func (o *ownerLink) maintainMembership() {
	stack.Grow()
	m := o.member
	defer o.silenceTimer.Stop()
	retry := backoff.Backoff{Minimum: 250 * time.Millisecond, Maximum: time.Second}
	for {
		conn, err := m.client.dial(m.ctx, o.name, m.binding)
		if err == nil {
			m.update(func() { o.conn, o.sentRequest = conn, request{} })
			o.readViews(conn)
			conn.Close()
		}
		m.update(func() {
			o.conn, o.view, o.hasFailed = nil, nil, true
			m.joinOwnersLocked()
		})
		if !sleep.For(m.ctx, retry.RecordFailure()) {
			return
		}
	}
}

func (o *ownerLink) readViews(conn protocol.Conn) {
	m := o.member
	for {
		message, err := conn.Read()
		var next view
		if err == nil {
			err = snapshot.Decode(message.Data, &next)
		}
		if err != nil {
			return
		}
		m.update(func() { o.setView(next) })
	}
}

func (o *ownerLink) setView(next view) {
	m, isNewRound := o.member, o.view == nil || o.view.Recovery.RoundID != next.Recovery.RoundID
	o.view, o.hasFailed, o.isLate, o.isSilent = &next, false, false, false
	o.hasNewErasure = m.client.recordErasureID(o.name, next.ErasureID)
	o.sentRequest.Record = mergeRecords(o.sentRequest.Record, next.Record)
	if o.isAcknowledged() {
		o.silenceTimer.Stop()
	}
	for _, other := range m.owners {
		if isNewRound && other.view != nil && other.view.Recovery.RoundID != next.Recovery.RoundID {
			other.refreshView()
			o.refreshView() // Either view may be the older one.
		}
	}
	if next.IsUnwatched {
		m.client.volunteerForRepairs()
	}
	if !m.needsAllOwners && (!next.Recovery.isComplete() || next.RemainingBytes == 0 || next.Record.hasBlobs()) {
		m.needsAllOwners = true
		m.joinOwnersLocked()
	}
}

func (o *ownerLink) refreshView() {
	o.sequence++
	o.refreshSequence = o.sequence
}

// buildRequest lets only a member that keeps the visit carry its state to an owner
// that has none, since the visit may have expired there.
func (o *ownerLink) buildRequest() request {
	m := o.member
	next := request{
		Sequence: o.sequence, ReleaseSequence: o.releaseSequence, Intent: o.intent, Epoch: m.session.Epoch,
		Promise: m.proposal.ballot, Record: m.record, Guess: o.guess, FreedBlobs: o.freedBlobs, OwnersEpoch: m.ownersEpoch,
	}
	next.UsedSlot, next.HasLackedQuorum = m.usedSlot, m.hasLackedQuorum
	next.KeepsVisit = m.keepsVisit && (m.record.hasState() || m.appends.isRunning)
	next.HasLeft = next.KeepsVisit && m.hasLeft && m.record.hasBlobs()
	hasOlderState := o.view != nil && o.view.Record.hasState()
	if !m.keepsVisit && !hasOlderState && m.proposal.phase != phaseAccepting {
		next.Record = m.record.withoutState()
	}
	return next
}

func (o *ownerLink) lacksRecord() bool {
	return o.conn != nil && o.member.record.Ballot.isAbove(o.sentRequest.Record.Ballot)
}

// hasUnsentChange leaves another member's record to scheduleCarryLocked.
func (o *ownerLink) hasUnsentChange() bool {
	m, next, sent := o.member, o.buildRequest(), &o.sentRequest
	carriesRecord := m.hasLeft || m.record.Ballot == m.proposal.ballot
	return next.Sequence != sent.Sequence || next.KeepsVisit != sent.KeepsVisit || next.Promise != sent.Promise || len(o.freedBlobs) > 0 ||
		next.HasLackedQuorum != sent.HasLackedQuorum || next.HasLeft != sent.HasLeft || next.UsedSlot != sent.UsedSlot || next.KeepsVisit && next.OwnersEpoch.ChangeID != sent.OwnersEpoch.ChangeID ||
		carriesRecord && next.Record.Ballot.isAbove(sent.Record.Ballot) || !slices.Equal(next.Record.Attempts, sent.Record.Attempts)
}

func (o *ownerLink) startWriterLocked() {
	if !o.hasWriter && o.conn != nil && (o.hasUnsentChange() || o.member.ctx.Err() != nil) {
		o.hasWriter = true
		o.member.client.StartTask(o.writeRequests)
	}
}

// scheduleCarryLocked sends another member's record to the owners that still lack it after
// lateTimeout. Its proposer normally reaches them first, and each request would cost a view.
func (m *Member) scheduleCarryLocked() {
	needsCarry := func(o *ownerLink) bool { return o.lacksRecord() && !o.hasWriter && o.buildRequest().Record.hasState() }
	if m.isCarryScheduled || !slices.ContainsFunc(m.owners, needsCarry) {
		return
	}
	m.isCarryScheduled = true
	time.AfterFunc(lateTimeout, func() {
		m.update(func() {
			m.isCarryScheduled = false
			for _, owner := range m.owners {
				if needsCarry(owner) {
					owner.sequence++
				}
			}
		})
	})
}

func (o *ownerLink) writeRequests() {
	m := o.member
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for o.conn != nil && o.hasUnsentChange() {
		o.sequence++
		conn, next := o.conn, o.buildRequest()
		o.sentRequest, o.freedBlobs = next, nil
		o.requestTime = time.Now()
		o.silenceTimer.Reset(lateTimeout)
		m.mutex.Unlock()
		message, err := encodeMessage(&next)
		if err == nil {
			_ = conn.Write(message) // readViews reports a failure
		}
		m.mutex.Lock()
	}
	if o.conn != nil && m.ctx.Err() != nil {
		o.conn.Close()
		o.conn = nil
	}
	o.hasWriter = false
}
