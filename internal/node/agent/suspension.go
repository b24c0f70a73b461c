package agent

import "decoysplice/internal/link"

// A departed visit yields its slot without loss if its host moves that to disk. The
// host restores it for the next lease.

// suspendedSlotLimit bounds the memory that the agent and a host spend on its suspended slots.
const suspendedSlotLimit = 1 << 16

// maySuspend reports whether the slot's eviction is expected to be a suspension.
func (s *slot) maySuspend() bool { return !s.hasFailedSuspension && s.isSuspensionAllowed() }

func (s *slot) isSuspensionAllowed() bool { return s.state == slotIdle && s.isWorthSuspending() }

// isWorthSuspending reports whether the slot may hold writes, and its host can take another archive.
func (s *slot) isWorthSuspending() bool { return !s.isReplaceable && s.decoy.host.acceptsSuspension() }

func (h *hostState) acceptsSuspension() bool {
	return h.canSuspend && len(h.suspendedSlots) < suspendedSlotLimit
}

// suspendOldestVisitLocked frees capacity for speculation, which must not reset a visit or shut one
// down. It therefore also suspends a visit without writes, and skips a slot whose suspension has failed.
func (d *decoyState) suspendOldestVisitLocked() (isSuspended bool) {
	if !d.host.acceptsSuspension() {
		return false
	}
	var oldest *slot
	for other := range d.sampleSlots {
		if other.state == slotIdle && !other.hasFailedSuspension && (oldest == nil || other.activityTime.Load() < oldest.activityTime.Load()) {
			oldest = other
		}
	}
	if oldest != nil {
		oldest.suspendSlotLocked()
	}
	return oldest != nil
}

func (s *slot) suspendSlotLocked() {
	s.setSuspendedLocked(true)
	s.staleCount = s.unansweredCount
	s.requestSuspensionLocked()
}

// setSuspendedLocked moves an idle slot out of the capacity of its decoy, or back.
func (s *slot) setSuspendedLocked(isSuspended bool) {
	s.addToCountsLocked(-1)
	if s.isSuspended = isSuspended; isSuspended {
		delete(s.decoy.slots, s)
		s.decoy.host.suspendedSlots[s.id] = s
	} else {
		delete(s.decoy.host.suspendedSlots, s.id)
		s.decoy.slots[s] = struct{}{}
	}
	s.addToCountsLocked(1)
}

func (s *slot) requestSuspensionLocked() {
	frameType := link.FrameSuspend
	if s.hasFailedSuspension && s.decoy.host.canShutDown {
		frameType = link.FrameForceSuspend
	}
	s.unansweredCount++
	go s.decoy.host.requestSuspension(frameType, s.id)
}

// undoSuspension takes the untrusted report of host that a slot stays in memory. Another
// slot then yields in its place. If the slot was already the last resort, it is destroyed,
// unless the report may answer an earlier request. The latest request is then repeated.
func (l *leaseTable) undoSuspension(host *hostState, id uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	target := host.suspendedSlots[id]
	if target == nil {
		return
	}
	target.unansweredCount = max(target.unansweredCount-1, 0)
	switch isLastResort := target.hasFailedSuspension && len(target.decoy.slots) >= target.decoy.getRetentionLimitLocked(); {
	case isLastResort && target.staleCount > 0:
		target.staleCount--
		target.requestSuspensionLocked()
	case isLastResort:
		l.resetSlotLocked(target)
	default:
		target.hasFailedSuspension = true
		target.setSuspendedLocked(false)
		if len(target.decoy.slots) > target.decoy.getRetentionLimitLocked() && !target.decoy.suspendOldestVisitLocked() {
			l.evictUnconnectedSlotLocked(target)
		}
	}
}

// resumeSlotLocked admits a returning visit, up to one session limit above the retention limit.
func (l *leaseTable) resumeSlotLocked(target *slot) (isAdmitted bool) {
	member := target.decoy
	excessCount := len(member.slots) - member.getRetentionLimitLocked()
	if excessCount >= 0 && !l.evictUnconnectedSlotLocked(target) && excessCount >= member.getSlotLimit() {
		return false
	}
	target.setSuspendedLocked(false)
	return true
}

func (l *leaseTable) evictUnconnectedSlotLocked(requester *slot) (isEvicted bool) {
	victim := findVictimLocked(requester, []*decoyState{requester.decoy}, func(other *slot) bool {
		return other.state == slotSpeculative || other.state == slotIdle
	})
	if victim != nil {
		l.evictSlotLocked(victim)
	}
	return victim != nil
}
