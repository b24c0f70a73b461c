package visit

import (
	"encoding/json"
	"errors"
	"time"

	"decoysplice/internal/base/backoff"
	"decoysplice/internal/base/sleep"
	"decoysplice/internal/protocol"
)

// answerTimeout is the silence after which a member relies on its other owners.
const answerTimeout = 500 * time.Millisecond

// ownerLink is a member's connection to one owner.
type ownerLink struct {
	candidate
	member *Member
	// conn and view are nil between attempts.
	conn protocol.Conn
	view *view
	// sequence counts the changes of intent. releaseSequence is that of the
	// latest change to intentNone.
	sequence, releaseSequence int
	intent                    intent
	guess                     *guess // set until the owner has judged it
	sentRequest               request
	hasWriter                 bool
	// silenceTimer runs while a view is outstanding.
	silenceTimer        *time.Timer
	hasFailed, isSilent bool
	// hasExited is set if the latest failure proves that the owner has lost the visit.
	hasExited bool
}

func startOwnerLinkLocked(m *Member, agent candidate) *ownerLink {
	o := &ownerLink{candidate: agent, member: m}
	o.silenceTimer = time.AfterFunc(answerTimeout, func() {
		m.update(func() {
			o.isSilent = !o.isAcknowledged()
			m.joinOwnersLocked()
		})
	})
	go o.maintainMembership()
	return o
}

func (o *ownerLink) isUnavailable() bool { return o.hasFailed || o.isSilent }

func (o *ownerLink) isLocked() bool { return o.view != nil && o.view.IsLocked }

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
			o.hasExited = err != nil && !errors.Is(err, ErrOwnerSilent)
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
			err = json.Unmarshal(message.Data, &next)
		}
		if err != nil {
			return
		}
		m.update(func() {
			o.view, o.hasFailed, o.isSilent = &next, false, false
			o.sentRequest.Record = mergeRecords(o.sentRequest.Record, next.Record)
			m.record = mergeRecords(m.record, next.Record)
		})
	}
}

func (o *ownerLink) hasUnsentChange() bool {
	return o.sequence != o.sentRequest.Sequence || !o.member.record.isEqual(o.sentRequest.Record)
}

func (o *ownerLink) startWriterLocked() {
	if !o.hasWriter && o.conn != nil && (o.hasUnsentChange() || o.member.ctx.Err() != nil) {
		o.hasWriter = true
		go o.writeRequests()
	}
}

func (o *ownerLink) writeRequests() {
	m := o.member
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for o.conn != nil && o.hasUnsentChange() {
		conn, next := o.conn, request{Sequence: o.sequence, Intent: o.intent, Record: m.record, Guess: o.guess}
		o.sentRequest = next
		o.silenceTimer.Reset(answerTimeout)
		m.mutex.Unlock()
		message, err := encodeMessage(next)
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
