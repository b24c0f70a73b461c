package agent

import (
	"fmt"
	"log/slog"
	"time"

	"decoysplice/internal/link"
	"decoysplice/internal/protocol"
	"decoysplice/internal/visit"
)

// retentionFactor is the multiple of its session limit up to which a decoy keeps the
// slots of departed visits, while its host has spare resources.
const retentionFactor = 10

// adoptedSlotLimit does not depend on the session limit, which may have been higher before.
const adoptedSlotLimit = 2 * suspendedSlotLimit

// getRetentionLimitLocked bounds the slots of the decoy that are not suspended. Its slot limit bounds those with a lease.
func (d *decoyState) getRetentionLimitLocked() int {
	if d.host.hasSpareResources && d.Tier == protocol.Full && !d.host.IsSingleSlot() {
		return retentionFactor * d.getSlotLimit()
	}
	return d.getSlotLimit()
}

// isExhaustedLocked reports whether a further slot needs an eviction, whatever the session limit.
func (d *decoyState) isExhaustedLocked() bool {
	return d.host.pressure >= link.PressureCritical && d.Tier == protocol.Full && !d.host.IsSingleSlot()
}

// restartTimeout bounds how long logins wait for a host whose process has exited.
const restartTimeout = 45 * time.Second

// awaitSavedSlots precedes the revocation of a disconnected host's slots. It leaves out those whose visit can start over.
func (l *leaseTable) awaitSavedSlots(host *hostState) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	host.awaitedSlots, host.restartDeadline = map[visit.Slot]bool{}, time.Now().Add(restartTimeout)
	for name, target := range l.fullSlots {
		if target.decoy.host == host && host.canSuspend && !target.isReplaceable {
			host.awaitedSlots[name] = target.state == slotIdle
		}
	}
}

// isSlotAwaitedLocked reports whether request must wait for the host to list request.Slot. If the slot had
// a connection, or the agent has had no list, it delays only the logins of a visit that has writes, and no
// link.SlotAction, whose refusal makes a connected writer replace the slot.
func (h *hostState) isSlotAwaitedLocked(request link.OpenRequest) bool {
	now := time.Now()
	isDeparted, isAwaited := h.awaitedSlots[request.Slot]
	return h.owesSlotList || isAwaited && (isDeparted || request.HasWrites) && now.Before(h.restartDeadline) || request.HasWrites && now.Before(h.startDeadline)
}

// findSlotLocked returns request.Slot.
func (l *leaseTable) findSlotLocked(request link.OpenRequest) (*slot, error) {
	switch member, target := l.decoys[request.Decoy], l.fullSlots[request.Slot]; {
	case target != nil && target.decoy == member && target.key == visit.NewKey(request.Binding):
		return target, nil
	case target == nil && member != nil && member.host.isSlotAwaitedLocked(request):
		return nil, fmt.Errorf("%s: %w", member.host.Name, link.ErrHostNotReady)
	default:
		return nil, visit.ErrSlotGone
	}
}

// retainSlot keeps the lease's slot for returnTTL after its last lease. Only the
// visit's owners know which of its retained slots is current.
func (l *leaseTable) retainSlot(held *lease) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	target := held.slot
	if l.returnTTL <= 0 || target.decoy.Tier != protocol.Full || held.ctx.Err() != nil {
		return
	}
	if !target.isRetained {
		l.relieveHostLocked(target)
	}
	target.isRetained, l.fullSlots[target.name] = true, target
	target.setStateLocked(max(target.state, slotClaimed))
	l.recordUseLocked(target)
	l.restoreReserveLocked(target)
}

// relieveHostLocked makes departed visits leave a host that is under pressure faster than
// slots are retained. Session limits can permit more slots than the machine has resources for.
func (l *leaseTable) relieveHostLocked(retained *slot) {
	const evictionCount = 2
	if retained.decoy.host.pressure < link.PressureHigh {
		return
	}
	for range evictionCount {
		victim := findVictimLocked(retained, []*decoyState{retained.decoy}, func(other *slot) bool {
			return other.isIdleAndUnwritten() || other.maySuspend()
		})
		if victim != nil {
			l.evictSlotLocked(victim)
		}
	}
}

// changeSlot applies request.SlotAction.
func (l *leaseTable) changeSlot(request link.OpenRequest) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	target, err := l.findSlotLocked(request)
	if err != nil {
		return err
	}
	if request.SlotAction == link.SlotConfirmArchive || request.SlotAction == link.SlotFailArchive {
		l.recordArchiveResultLocked(target, request)
		return nil
	}
	target.isWritten = target.isWritten || request.SlotAction == link.SlotRenew
	target.isReplaceable = !target.isWritten && request.SlotAction == link.SlotRenewUnwritten
	switch {
	case target.state != slotIdle:
	case request.SlotAction == link.SlotDiscard:
		l.removeSlotLocked(target, nil)
	default:
		l.startExpiryLocked(target)
	}
	return nil
}

// startExpiryLocked makes target idle.
func (l *leaseTable) startExpiryLocked(target *slot) {
	target.setStateLocked(slotIdle)
	startTime := time.Now()
	target.activityTime.Store(startTime.UnixNano())
	var timer *time.Timer
	timer = time.AfterFunc(l.returnTTL, func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		switch remaining := l.returnTTL - time.Since(startTime); {
		case target.expiry != timer:
		case remaining > 0: // returnTTL has been raised
			timer.Reset(remaining)
		default:
			l.removeSlotLocked(target, nil)
		}
	})
	target.expiry = timer
	l.recordUseLocked(target)
}

func (s *slot) stopExpiryLocked() {
	if s.expiry != nil {
		s.expiry.Stop()
		s.expiry = nil
	}
}

// adoptSlots takes the untrusted list of the slots that host has kept for an earlier
// incarnation of its link. The result has nil for each one that is refused.
func (l *leaseTable) adoptSlots(host *hostState, reported []link.RetainedSlot) []*slot {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	host.owesSlotList, host.awaitedSlots, host.startDeadline = len(reported) == link.RetainedSlotBatchSize, nil, time.Time{}
	adopted := make([]*slot, len(reported))
	for index, entry := range reported {
		member := l.decoys[entry.Name.Decoy]
		if member == nil || member.host != host || member.Tier != protocol.Full || host.IsVM() ||
			l.fullSlots[entry.Name] != nil || host.suspendedSlots[entry.ID] != nil || len(member.slots)+len(host.suspendedSlots) >= adoptedSlotLimit {
			continue
		}
		if !host.generations.advanceSlot(entry.ID, entry.Generation) {
			slog.Warn("discarding a visit's slot from an old copy of its host's directory", "host", host.Name, "session", entry.Name.SessionID)
			continue
		}
		created := buildSlot(member, entry.Name, entry.Key)
		created.isRetained, created.state, adopted[index] = true, slotIdle, created
		l.addSlotLocked(created, entry.ID)
		l.startExpiryLocked(created)
		created.setSuspendedLocked(entry.IsSuspended)
		host.sessions.addLease(created, entry.Name.SessionID)
	}
	return adopted
}

// removeDeadSlot follows the report of a host that it has lost the lease's slot.
func (l *leaseTable) removeDeadSlot(held *lease) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if held.slot.ctx.Err() == nil {
		l.removeSlotLocked(held.slot, errRevoked)
	}
}

func (l *leaseTable) getReturnTTL() time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.returnTTL
}

// SetReturnTTL applies to the visits whose last connection ends from now on. A higher
// value also applies to the unexpired ones whose last connection has ended.
func (a *Agent) SetReturnTTL(returnTTL time.Duration) {
	a.visits.SetReturnTTL(returnTTL)
	a.table.updateHosts(func() {
		increase := max(returnTTL-a.table.returnTTL, 0)
		a.table.returnTTL = returnTTL
		for _, host := range a.table.hosts {
			host.generations.extendExpiries(increase)
			host.sessions.inherited.endTime = host.sessions.inherited.endTime.Add(increase)
		}
	})
	for _, host := range a.table.listHosts() {
		if bundled, ok := host.backend.(*bundledBackend); ok {
			go bundled.sendReturnTTL()
		}
	}
}

func (l *leaseTable) isOnlyLease(held *lease) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(held.slot.leases) == 1
}
