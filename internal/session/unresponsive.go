package session

import (
	"errors"
	"time"

	"decoysplice/internal/protocol"
)

// A session that waits for a primary whose host has stopped answering is replayed on another
// decoy, while the primary stays. It fails over only once that replay is verified, so a wrong
// suspicion, a divergence or a lack of slots costs the attacker nothing.

// freeSlotInterval is the period at which a session without a free slot looks for one.
const freeSlotInterval = 250 * time.Millisecond

var errHostUnresponsive = errors.New("its host has stopped answering")

type replacementPhase uint8

const (
	replacementNone replacementPhase = iota
	replacementReplaying
	// replacementImpossible waits for the host.
	replacementImpossible
)

// isPrimaryUnresponsive is false for an idle session, so that a short pause moves few.
func (m *Machine) isPrimaryUnresponsive() bool {
	return m.primary != nil && m.primary.isOpen() && !m.primary.ended && m.closeReason == "" &&
		(len(m.exchanges) > 0 || m.primary.unsentSize >= sendWindow) && m.pool.IsUnresponsive(m.primary.decoy)
}

// mayReplaceLivePrimary reports whether a failover would continue the session, and a discarded replay leave nothing behind.
func (m *Machine) mayReplaceLivePrimary() bool {
	switch {
	case !m.isReproducible() || m.failureCount+1 >= failureLimit:
		return false
	case m.tier == protocol.Full:
		return m.isStateDetermined()
	}
	return !m.pool.IsExternal(m.primary.decoy) || m.verifyReadOnly()
}

// prepareReplacement runs before a replacement is sent any input. It reports whether the primary is unresponsive.
func (m *Machine) prepareReplacement() (isUnresponsive bool) {
	f := &m.failover
	if !m.isPrimaryUnresponsive() {
		if f.phase != replacementNone && m.primary != nil {
			f.phase, f.divergenceCount = replacementNone, f.earlierDivergenceCount
			m.releaseReplacements()
		}
		return false
	}
	if f.phase == replacementNone {
		f.phase, f.earlierDivergenceCount = replacementImpossible, f.divergenceCount
		if m.mayReplaceLivePrimary() {
			f.phase = replacementReplaying
		}
		if f.phase == replacementReplaying && m.isSlotOfVisit() {
			m.options.Visit.RefreshStatus()
		}
	}
	switch replacement := m.legs.findRole(roleReplacement); {
	case f.phase == replacementImpossible:
		m.releaseReplacements()
	case m.tier == protocol.Cheap && m.pool.IsExternal(m.primary.decoy) && !m.verifyReadOnly():
		f.phase = replacementImpossible
		m.releaseReplacements()
	case !m.isReproducible():
	case replacement != nil:
		if replacement.isOpen() && m.pool.IsUnresponsive(replacement.decoy) {
			m.failLeg(replacement, errHostUnresponsive)
		}
	case m.tier == protocol.Full && !m.options.Visit.HasFreeSlot():
		m.scheduleWakeup(m.now + freeSlotInterval)
	case m.now < f.retry.nextTime:
		m.scheduleWakeup(f.retry.nextTime)
	default:
		m.openFollower(roleReplacement)
	}
	return true
}

func (m *Machine) isSlotOfVisit() bool { return m.options.Retention && m.tier == protocol.Full }

func (m *Machine) releaseReplacements() {
	m.releaseFollowers(func(l *leg) bool { return l.role == roleReplacement })
}

// replaceUnresponsivePrimary fails the primary only once a replacement can be promoted in its place.
func (m *Machine) replaceUnresponsivePrimary() {
	if m.failover.phase != replacementReplaying || !m.isPrimaryUnresponsive() || m.findVerifiedReplacement() == nil {
		return
	}
	if m.isSlotOfVisit() && m.options.Visit.GetStatus().LacksQuorum {
		return // Another connection may be using the slot.
	}
	if m.mayReplaceLivePrimary() {
		m.failLeg(m.primary, errHostUnresponsive)
	} else {
		m.failover.phase, m.changed = replacementImpossible, true
	}
}
