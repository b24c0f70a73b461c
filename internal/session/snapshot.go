package session

import (
	"slices"
	"time"
)

// A Machine is plain data apart from its Options, so package snapshot can move it
// to another proxy between any two calls.

// GetPrimary reports false during a failover.
func (m *Machine) GetPrimary() (id LegID, found bool) {
	if m.primary == nil {
		return 0, false
	}
	return m.primary.id, true
}

// OmitLegs calls encode while the machine lacks the followers that a successor would not resume.
func (m *Machine) OmitLegs(isOmitted func(LegID) bool, encode func()) {
	legs := m.legs
	defer func() { m.legs = legs }()
	m.legs = slices.DeleteFunc(slices.Clone(legs), func(l *leg) bool { return l != m.primary && isOmitted(l.id) })
	encode()
}

// IsPinned reports whether the transcript is incomplete, and so of no use.
func (m *Machine) IsPinned() bool { return m.pinCause != "" }

const causeTranscriptLoss = "the transcript was lost with the session's proxy"

// HandleTranscriptLoss reports that the machine has moved without its transcript.
func (m *Machine) HandleTranscriptLoss() {
	if m.pinCause == "" {
		m.pinSession(causeTranscriptLoss)
	}
}

// takeoverLegIDStep exceeds the legs that a lost proxy opened after its checkpoint.
const takeoverLegIDStep = 1024

// HandleTakeover reports a new caller, which has queued no input or output. It keeps leg ids unique, since they name
// leases and slots on the decoys. Votes and holds start again, so that the time without a proxy decides none.
func (m *Machine) HandleTakeover(now time.Duration) {
	gap := max(now-m.now, 0)
	m.now, m.nextLegID, m.undeliveredSize = m.now+gap, m.nextLegID+takeoverLegIDStep, 0
	if len(m.written.names) > 0 && (m.voters.targetCount > 0 || m.primary == nil) {
		m.written.isIncomplete = true
	}
	for _, l := range m.legs {
		l.unsentSize = 0
		l.replay.progressTime += gap
		l.replay.entryTime += gap
	}
	for _, x := range m.exchanges {
		if x.vote != nil {
			m.voting.beginVote(x)
		}
	}
	if h := &m.handoff; h.phase.isHolding() {
		h.holdDeadline, h.contest.startTime = m.now+h.holdDeadline-h.holdStart, m.now
	}
	if m.failover.deadline > 0 {
		m.failover.deadline += gap
	}
}

// HandleMove reports that the machine has a new caller, which knows of no earlier request to its Visit.
func (m *Machine) HandleMove() {
	m.visit.joint.hasMoved = true
	if m.log.phase == logReading {
		m.log.phase = logIdle
	}
	if t := &m.visit.token; t.phase == tokenRequested {
		t.phase = tokenReleased
	}
}
