package session

import (
	"errors"
	"slices"
	"time"

	"decoysplice/internal/protocol"
)

// No watchdog sees the processes of a third-party cheap decoy, and its silence may be
// a slow command. Only another decoy that answers the same input proves a hang.

const (
	// hangTimeout is the silence after which a replacement replays the session.
	hangTimeout = 3 * time.Second
	// hangMargin is how far the primary's reply may follow that of the replacement.
	hangMargin = time.Second
)

var errPrimaryHung = errors.New("another decoy has answered an input that it has not")

// detectHang runs before a replacement is sent any input.
func (m *Machine) detectHang() {
	if m.primary == nil || m.tier == protocol.Full {
		return
	}
	x, replacement := m.findSilentExchange(), m.legs.findRole(roleReplacement)
	switch {
	case replacement == nil && (x == nil || x.submitOffset < m.failover.hangOffset):
	case replacement == nil:
		if m.scheduleWakeup(x.submitTime + hangTimeout); m.now >= x.submitTime+hangTimeout {
			m.failover.hangOffset, m.failover.deadline = m.options.Transcript.Size(), m.now+failoverTimeout
			if m.verifyReadOnly() {
				m.openHangFollower()
			}
		}
	case x == nil || x.submitOffset >= m.failover.hangOffset || !m.verifyReadOnly() || replacement.decoy == m.primary.decoy || m.now >= m.failover.deadline:
		m.releaseFollower(replacement)
	default:
		m.scheduleWakeup(m.failover.deadline)
	}
}

// verifyReadOnly reports whether a replay would leave nothing on its decoy. A write of a
// discarded one can stay on a shared server, and make the replay of a real failover diverge.
func (m *Machine) verifyReadOnly() bool {
	return m.scanTranscript(m.failover.readOnlyEnd, m.options.Transcript.Size(), func(offset int64, direction protocol.Direction, message protocol.Message) bool {
		m.failover.readOnlyEnd = offset
		return direction == protocol.Output || m.semantics.IsReadOnly(message)
	})
}

func (m *Machine) openHangFollower() {
	m.voters.extendHorizon()
	if !slices.ContainsFunc(m.legs, func(l *leg) bool { return l.isVoter() && l.isOpen() && l.decoy != m.primary.decoy }) {
		m.openFollower(roleReplacement)
	}
}

// replaceHungPrimary fails the primary only once a follower can be promoted in its place.
func (m *Machine) replaceHungPrimary() {
	x := m.findSilentExchange()
	if x == nil || x.submitOffset >= m.failover.hangOffset {
		return
	}
	for _, l := range m.legs {
		if !l.isVoter() && l.role != roleReplacement {
			continue
		}
		l.verifyOpenExchanges()
		if c := l.ensureChannel(x.channel); l.isFollower() && m.isPromotable(l) && c.actual.endCount > 0 {
			if m.scheduleWakeup(c.arrivalTime + hangMargin); m.now >= c.arrivalTime+hangMargin {
				m.failLeg(m.primary, errPrimaryHung)
				return
			}
		}
	}
}

// findSilentExchange returns the oldest command for which a third-party primary has no output, or nil.
func (m *Machine) findSilentExchange() *exchange {
	if m.primary == nil || m.tier == protocol.Full {
		return nil
	}
	index := slices.IndexFunc(m.exchanges, func(x *exchange) bool {
		return x.submitted && !x.answered && x == m.exchanges.findOldestExchange(x.channel)
	})
	if index < 0 || m.closeReason != "" || !m.isReproducible() || m.primary.getQueuedSize() > 0 || !m.pool.IsExternal(m.primary.decoy) {
		return nil
	}
	return m.exchanges[index]
}
