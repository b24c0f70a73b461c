package session

import (
	"time"

	"decoysplice/internal/protocol"
)

// FindIdlePrimary returns the primary and its verifier if the session has been
// handed off durably, has no other leg, and has no message under way.
func (m *Machine) FindIdlePrimary() (id LegID, verifier Verifier, found bool) {
	isHandedOff := m.tier == protocol.Full && m.epoch > 0 && m.durableEpoch == m.epoch && m.primary != nil && len(m.legs) == 1
	if !isHandedOff || m.closeReason != "" || m.inputs.halfClosed || m.inputs.hasRaw || m.primary.ended {
		return 0, nil, false
	}
	pendingSize := m.inputs.size + m.primary.unsentSize + m.primary.getQueuedSize() + m.undeliveredSize
	return m.primary.id, m.primary.verifier, len(m.exchanges) == 0 && pendingSize == 0
}

// CloseAsIdle ends the session, and its running commands. If no exchange is open, it first delivers notices,
// which tell the attacker of a timeout.
func (m *Machine) CloseAsIdle(now time.Duration, reason string, notices []protocol.Message) {
	if m.closeReason == "" && len(m.exchanges) == 0 {
		for _, notice := range notices {
			m.undeliveredSize += notice.Size()
			m.effects.Deliver(notice)
		}
	}
	m.now = now
	if m.closer.beginClose(reason); m.closer.closeDeadline > now+hangUpTimeout {
		m.closer.closeDeadline = now + hangUpTimeout
	}
}
