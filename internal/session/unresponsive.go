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
func (fd *failoverDriver) isPrimaryUnresponsive() bool {
	return fd.primary != nil && fd.primary.isOpen() && !fd.primary.ended && fd.closeReason == "" &&
		(len(fd.exchanges) > 0 || fd.primary.unsentSize >= sendWindow) && fd.pool.IsUnresponsive(fd.primary.decoy)
}

// mayReplaceLivePrimary reports whether a failover would continue the session, and a discarded replay leave nothing behind.
func (fd *failoverDriver) mayReplaceLivePrimary() bool {
	switch {
	case !fd.isReproducible() || fd.failures.failureCount+1 >= failureLimit:
		return false
	case fd.tier == protocol.Full:
		return fd.failures.isStateDetermined()
	}
	return !fd.pool.IsExternal(fd.primary.decoy) || fd.verifyRepeatable()
}

// prepareReplacement runs before a replacement is sent any input. It reports whether the primary is unresponsive.
func (fd *failoverDriver) prepareReplacement() (isUnresponsive bool) {
	f := &fd.failover
	if !fd.isPrimaryUnresponsive() {
		if f.phase != replacementNone && fd.primary != nil {
			f.phase, f.divergenceCount = replacementNone, f.earlierDivergenceCount
			fd.releaseReplacements()
		}
		return false
	}
	if f.phase == replacementNone {
		f.phase, f.earlierDivergenceCount = replacementImpossible, f.divergenceCount
		if fd.mayReplaceLivePrimary() {
			f.phase = replacementReplaying
		}
		if f.phase == replacementReplaying && fd.isSlotOfVisit() {
			fd.options.Visit.RefreshStatus()
		}
	}
	switch replacement := fd.legs.findRole(roleReplacement); {
	case f.phase == replacementImpossible:
		fd.releaseReplacements()
	case fd.tier == protocol.Cheap && fd.pool.IsExternal(fd.primary.decoy) && !fd.verifyRepeatable():
		f.phase = replacementImpossible
		fd.releaseReplacements()
	case !fd.isReproducible():
	case replacement != nil:
		if replacement.isOpen() && fd.pool.IsUnresponsive(replacement.decoy) {
			fd.failures.failLeg(replacement, errHostUnresponsive)
		}
	case fd.tier == protocol.Full && !fd.options.Visit.HasFreeSlot():
		fd.scheduleWakeup(fd.now + freeSlotInterval)
	case fd.now < f.retry.nextTime:
		fd.scheduleWakeup(f.retry.nextTime)
	default:
		fd.openFollower(roleReplacement)
	}
	return true
}

func (fd *failoverDriver) isSlotOfVisit() bool {
	return fd.options.Retention && fd.tier == protocol.Full
}

// hasQuorum is false while another connection may be using the slot unnoticed.
func (fd *failoverDriver) hasQuorum() bool {
	return !fd.isSlotOfVisit() || !fd.options.Visit.GetStatus().LacksQuorum
}

func (fd *failoverDriver) releaseReplacements() {
	fd.releaseFollowers(func(l *leg) bool { return l.role == roleReplacement })
}

// replaceUnresponsivePrimary fails the primary only once a replacement can be promoted in its place.
func (fd *failoverDriver) replaceUnresponsivePrimary() {
	if fd.failover.phase != replacementReplaying || !fd.isPrimaryUnresponsive() {
		return
	}
	replacement := fd.findVerifiedReplacement()
	if replacement == nil || !fd.hasQuorum() {
		return
	}
	// No delta has the times of a slot's files and processes, so only the primary is sure to repeat them.
	if fd.mayReplaceLivePrimary() && (fd.tier != protocol.Full || !replacement.verifier.HasChangedTime()) {
		fd.failures.failLeg(fd.primary, errHostUnresponsive)
	} else {
		fd.failover.phase, fd.changed = replacementImpossible, true
	}
}
