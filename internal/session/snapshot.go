package session

// A Machine is plain data apart from its Options, so package snapshot can move it
// to another proxy between any two calls.

// GetPrimary reports false during a failover.
func (m *Machine) GetPrimary() (id LegID, found bool) {
	if m.primary == nil {
		return 0, false
	}
	return m.primary.id, true
}

// IsAnswered reports whether no input awaits its reply.
func (m *Machine) IsAnswered() bool { return m.isAnswered() && m.inputs.size == 0 }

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

// HandleTakeover keeps leg ids unique, since they name leases and slots on the decoys.
func (m *Machine) HandleTakeover() { m.nextLegID += takeoverLegIDStep }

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
