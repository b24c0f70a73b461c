package agent

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"time"

	"decoysplice/internal/link"
)

// statusInterval is the period in which loads are compared, and the time for
// which their report waits for another frame's packet.
const statusInterval = 250 * time.Millisecond

// sendStatus reports changes to one proxy until ctx ends: those of loads
// periodically, and others at once. An idle agent sends nothing.
func (l *leaseTable) sendStatus(ctx context.Context, control *link.Control) {
	var previous link.Status
	for delay := time.Duration(0); ; {
		status, changed := l.buildStatus()
		if !reflect.DeepEqual(status, previous) {
			control.SendWithin(delay, link.FrameStatus, status)
		}
		previous = status
		select {
		case <-ctx.Done():
			return
		case <-changed:
			delay = 0
		case <-time.After(statusInterval):
			delay = statusInterval
		}
	}
}

// buildStatus also returns a channel that is closed at the next change of availability.
func (l *leaseTable) buildStatus() (link.Status, <-chan struct{}) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	status := link.Status{Loads: make(map[string]link.Load, len(l.decoys))}
	for name, member := range l.decoys {
		if member.host.isAvailableLocked() && member.isRunningLocked() && !member.isFencedLocked() {
			status.Loads[name] = member.getLoadLocked()
		}
	}
	return status, l.changed
}

// setUtilization takes the untrusted report of a host.
func (l *leaseTable) setUtilization(host *hostState, reported link.Utilization) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	host.cpuPercent, host.hasSpareResources = min(max(reported.CPUPercent, 0), 100), reported.HasSpareResources
	host.pressure, host.diskFailure = reported.Pressure, reported.DiskFailure
	host.canSuspend, host.canShutDown = reported.CanSuspend && !host.IsSingleSlot(), reported.CanShutDown
}

// CheckHostDisks returns the failures that the hosts report for the directories of their saved slots.
func (a *Agent) CheckHostDisks() (err error) {
	a.table.mutex.Lock()
	defer a.table.mutex.Unlock()
	for _, host := range a.table.hosts {
		if host.diskFailure != "" {
			err = errors.Join(err, fmt.Errorf("decoy host %s cannot save slots: %.200q", host.Name, host.diskFailure))
		}
	}
	return err
}

func (d *decoyState) getLoadLocked() link.Load {
	idleCount := d.stateCounts[slotIdle]
	return link.Load{
		SessionCount: len(d.slots) - idleCount, ClaimedCount: d.stateCounts[slotClaimed], IdleCount: idleCount,
		ExtraSlotCount: d.getRetentionLimitLocked() - d.getSlotLimit(), HasExpendableSlot: d.hasExpendableSlotLocked(),
		CPUPercent: d.host.cpuPercent, Speed: d.host.speed.getSpeed(), IsResetDue: d.host.phase != phaseServing,
	}
}

func (d *decoyState) hasExpendableSlotLocked() bool {
	if len(d.slots) < d.getRetentionLimitLocked() {
		return false
	}
	for sampled := range d.sampleSlots {
		if sampled.isExpendable() || sampled.maySuspend() {
			return true
		}
	}
	return false
}
