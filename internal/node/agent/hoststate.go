package agent

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"decoysplice/internal/base/fairshare"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/link"
	"decoysplice/internal/visit"
)

// hostPhase is the position of a virtual machine in its cycle. Other hosts always serve.
type hostPhase int

const (
	phaseServing hostPhase = iota
	// phaseDraining gets new visits only if no other host can take them.
	phaseDraining
	// phaseResetting follows the visit of a whole machine. An escalated session can wait for its end.
	phaseResetting
	// phaseOffline precedes the first reset, and follows a drain or a failure.
	phaseOffline
)

type hostState struct {
	// DecoyHost holds the initial settings. decoys and vmSettings have the later ones.
	config.DecoyHost
	vmSettings atomic.Pointer[config.VM]
	// decoyNames keeps those of removed decoys, whose slots may still report.
	decoyNames sync.Map
	// replacementDelay is set, under the agent's inventoryMutex, if the host drains for new settings.
	replacementDelay context.Context
	backend          backend
	egress           *egressReporter
	activity         *activityReporter
	generations      generationSet
	// requestSuspension sends link.FrameSuspend or link.FrameForceSuspend. It is nil for an external host.
	requestSuspension func(frameType link.FrameType, slotID uint64)

	// The table's mutex guards the remaining fields.
	decoys            []*decoyState
	contained, ready  bool
	phase             hostPhase
	cpuPercent        int
	hasSpareResources bool
	pressure          link.Pressure
	diskFailure       string
	canSuspend        bool
	canShutDown       bool
	suspendedSlots    map[uint64]*slot // by id
	// runningDecoys is the latest report of a bundled host, or nil.
	runningDecoys link.RunningDecoys
	// owesSlotList is set while the host may have retained slots that the table lacks.
	owesSlotList bool
	// awaitedSlots has the slots that the host has presumably saved, and whether their visits had departed. Their logins wait for it until restartDeadline.
	awaitedSlots    map[visit.Slot]bool
	restartDeadline time.Time
	// startDeadline is restartDeadline for all slots, until the first list that the agent gets from the host.
	startDeadline time.Time
	speed         speedEstimate
	sessions      sessionSet
	// owesReports is set from the open of a whole machine's slot until it has confirmed the release.
	owesReports bool
	resetCount  int
	// lastSessionID is that of the latest lease.
	lastSessionID string
}

func newHostState(settings config.DecoyHost) *hostState {
	host := &hostState{DecoyHost: settings, suspendedSlots: map[uint64]*slot{}, speed: speedEstimate{pendingOpens: map[*lease]time.Time{}}}
	host.sessions.leaseCounts = map[string]int{}
	if host.keepsSlots() {
		host.owesSlotList, host.startDeadline = true, time.Now().Add(restartTimeout)
	}
	host.vmSettings.Store(new(settings.GetVM()))
	if host.IsVM() {
		host.phase = phaseOffline
	}
	for _, member := range settings.Decoys {
		host.decoys = append(host.decoys, &decoyState{Decoy: member, host: host, slots: map[*slot]struct{}{}})
	}
	return host
}

// keepsSlots reports whether retained slots outlive the host's link. A virtual machine is reset instead.
func (h *hostState) keepsSlots() bool { return h.External == nil && !h.IsVM() }

// isServingLocked reports whether a session can be opened now.
func (h *hostState) isServingLocked() bool { return h.contained && h.ready && h.phase <= phaseDraining }

// isAvailableLocked reports whether the host grants leases.
func (h *hostState) isAvailableLocked() bool {
	return h.isServingLocked() || h.contained && h.phase == phaseResetting
}

// hasVisitsLocked reports whether a reset would lose state that no replay restores.
func (h *hostState) hasVisitsLocked() bool {
	return len(h.suspendedSlots) > 0 || slices.ContainsFunc(h.decoys, func(member *decoyState) bool { return len(member.slots) > member.stateCounts[slotSpeculative] })
}

// setHosts replaces the inventory, and revokes the slots of the hosts that leave it.
// Each of updates applies to the host with its name.
func (l *leaseTable) setHosts(hosts []*hostState, updates ...config.DecoyHost) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, host := range l.hosts {
		if !slices.Contains(hosts, host) {
			host.phase = phaseOffline
			l.revokeSlotsLocked(host)
		}
	}
	l.hosts, l.decoys = hosts, map[string]*decoyState{}
	for _, usage := range l.usages {
		usage.slotLimit, usage.members = 0, nil
	}
	for _, host := range hosts {
		if index := slices.IndexFunc(updates, func(settings config.DecoyHost) bool { return settings.Name == host.Name }); index >= 0 {
			l.applySettingsLocked(host, updates[index])
		}
		for _, member := range host.decoys {
			class := fmt.Sprint(member.Tier, member.Persona, member.Protocols, host.IsSingleSlot(), host.ListExternalProtocols())
			if l.usages[class] == nil {
				l.usages[class] = &poolUsage{Usage: fairshare.Usage{}}
			}
			member.setUsageLocked(l.usages[class])
			l.decoys[member.Name] = member
			host.decoyNames.Store(member.Name, nil)
			member.usage.slotLimit += member.getSlotLimit()
			member.usage.members = append(member.usage.members, member)
		}
	}
	l.notifyLocked()
}

func (d *decoyState) setUsageLocked(usage *poolUsage) {
	for target := range d.slots {
		target.addToCountsLocked(-1)
	}
	d.usage = usage
	for target := range d.slots {
		target.addToCountsLocked(1)
	}
}

// listHosts returns a slice that is never modified.
func (l *leaseTable) listHosts() []*hostState {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.hosts
}

func (l *leaseTable) findDecoy(name string) *decoyState {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.decoys[name]
}

func (l *leaseTable) setReady(host *hostState, ready bool) {
	l.updateHosts(func() { host.ready = ready })
}

func (l *leaseTable) setContained(host *hostState, contained bool) {
	l.updateHosts(func() { host.contained = contained })
}

// setOffline also ends a lease that waits for the host's reset.
func (l *leaseTable) setOffline(host *hostState) {
	l.updateHosts(func() {
		host.phase = phaseOffline
		l.revokeSlotsLocked(host)
	})
}

// completeReset puts a clean host into service.
func (l *leaseTable) completeReset(host *hostState) {
	l.updateHosts(func() {
		host.phase, host.owesReports = phaseServing, false
		host.resetCount++
		for waiting := range host.decoys[0].slots {
			host.lastSessionID = waiting.name.SessionID
		}
	})
}

// updateHosts calls update with the mutex held, and announces the change.
func (l *leaseTable) updateHosts(update func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	update()
	l.notifyLocked()
}

// waitUntil returns when isSatisfied, which is called with the mutex held, is true.
func (l *leaseTable) waitUntil(ctx context.Context, isSatisfied func() bool) error {
	for ctx.Err() == nil {
		l.mutex.Lock()
		isDone, changed := isSatisfied(), l.changed
		l.mutex.Unlock()
		if isDone {
			return nil
		}
		receiveValue(ctx, changed)
	}
	return context.Cause(ctx)
}

// revokeSlots ends all leases and slots of host.
func (l *leaseTable) revokeSlots(host *hostState) {
	l.updateHosts(func() { l.revokeSlotsLocked(host) })
}

// revokeOpenedSlots spares a slot that waits for the host's reset.
func (l *leaseTable) revokeOpenedSlots(host *hostState) {
	l.updateHosts(func() {
		if host.phase != phaseResetting {
			l.revokeSlotsLocked(host)
		}
	})
}

func (l *leaseTable) revokeSlotsLocked(host *hostState) {
	for _, member := range host.decoys {
		l.revokeDecoySlotsLocked(member)
	}
}

func (l *leaseTable) revokeDecoySlotsLocked(member *decoyState) {
	for target := range member.slots {
		l.removeSlotLocked(target, errRevoked)
	}
	for _, target := range member.host.suspendedSlots {
		if target.decoy == member {
			l.removeSlotLocked(target, errRevoked)
		}
	}
}

func (l *leaseTable) notifyLocked() {
	close(l.changed)
	l.changed = make(chan struct{})
}
