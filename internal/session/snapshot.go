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
	m.slotOffset = 0 // It is an offset in the lost transcript.
}

// takeoverLegIDStep exceeds the legs that a lost proxy opened after its checkpoint.
const takeoverLegIDStep = 1024

// HandleTakeover keeps leg ids unique, since they name leases and slots on the decoys.
func (m *Machine) HandleTakeover() { m.nextLegID += takeoverLegIDStep }
