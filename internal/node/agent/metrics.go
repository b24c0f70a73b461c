package agent

import (
	"fmt"
	"slices"

	"decoysplice/internal/cluster/monitor"
	"decoysplice/internal/protocol"
)

// RegisterMetrics adds the agent's metrics and readiness check to m. They also
// cover its decoy hosts, which have no credentials with which to serve any.
// isOwner reports whether the inventory makes the agent an owner of visits.
func (a *Agent) RegisterMetrics(m *monitor.Monitor, isOwner func() bool) {
	l := a.table
	addHostValue := func(name, help string, getValue func(*hostState) float64) {
		m.AddGaugeSet(name, help, "host", func() map[string]float64 {
			l.mutex.Lock()
			defer l.mutex.Unlock()
			values := map[string]float64{}
			for _, host := range l.hosts {
				values[host.Name] = getValue(host)
			}
			return values
		})
	}
	addHostFlag := func(name, help string, isSet func(*hostState) bool) {
		addHostValue(name, help, func(host *hostState) float64 { return monitor.ConvertBool(isSet(host)) })
	}
	addTierSum := func(name, help string, getCount func(*decoyState) int) {
		m.AddGaugeSet(name, help, "tier", func() map[string]float64 {
			l.mutex.Lock()
			defer l.mutex.Unlock()
			values := map[string]float64{}
			for _, member := range l.decoys {
				values[string(member.Tier)] += float64(getCount(member))
			}
			return values
		})
	}
	addHostFlag("host_ready", "1 if the decoy host answers, or is in the reset that follows a visit.", func(host *hostState) bool { return host.ready || host.phase == phaseResetting })
	addHostFlag("host_contained", "1 if the decoy host's containment is verified.", func(host *hostState) bool { return host.contained })
	addTierSum("leases_active", "Open leases, speculative ones included.", func(member *decoyState) int { return member.getLoadLocked().SessionCount })
	addTierSum("leases_claimed", "Leases that cannot be evicted.", func(member *decoyState) int { return member.getLoadLocked().ClaimedCount })
	addTierSum("leases_limit", "Sum of the decoys' session limits.", func(member *decoyState) int { return member.getSlotLimit() })
	addTierSum("slots_idle", "Slots that are kept for a visit with no connection, in memory or on disk.", func(member *decoyState) int { return member.stateCounts[slotIdle] + member.suspendedCount })
	addTierSum("slots_suspended", "Idle slots that are on their host's disk.", func(member *decoyState) int { return member.suspendedCount })
	addTierSum("slots_unarchived", "Slots of visits that may have writes, and are connected or wait for their archive.", (*decoyState).countUnarchivedSlotsLocked)
	addHostFlag("host_slots_unknown", "1 if the full host may have idle slots that it has not listed.", (*hostState).hasUnknownSlotsLocked)
	addHostFlag("host_draining", "1 if the virtual machine waits for its visits to end before a reset.", func(host *hostState) bool { return host.phase == phaseDraining })
	addHostFlag("host_clean", "1 if the whole virtual machine is ready for a visit.", func(host *hostState) bool {
		return host.IsSingleSlot() && host.isServingLocked() && len(host.decoys[0].slots) == 0
	})
	addHostValue("host_resets", "Completed resets of the virtual machine.", func(host *hostState) float64 { return float64(host.resetCount) })
	addHostValue("host_command_seconds", "Recent time of a short command on the virtual machine.", func(host *hostState) float64 { return host.speed.CommandTime.Seconds() })
	m.AddGauge("visits_owned", "Visits of which the agent is an owner.", func() float64 { return float64(a.visits.CountVisits()) })
	a.visits.RegisterMetrics(m, isOwner)
	m.AddReadinessCheck(a.visits.CheckStore)
	m.SetReadinessCheck(l.checkHosts)
	FenceMachines.Handle(m.Calls, l.fenceMachines)
}

// hasUnknownSlotsLocked is also true for a host that has exited, since its disk may have slots.
func (h *hostState) hasUnknownSlotsLocked() bool {
	isFull := slices.ContainsFunc(h.decoys, func(member *decoyState) bool { return member.Tier == protocol.Full })
	return isFull && h.keepsSlots() && (!h.ready || h.owesSlotList)
}

func (l *leaseTable) checkHosts() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, host := range l.hosts {
		if !host.isAvailableLocked() {
			return fmt.Errorf("decoy host %s: contained is %t and ready is %t", host.Name, host.contained, host.ready)
		}
		if err := host.checkDecoysLocked(); err != nil {
			return err
		}
	}
	return nil
}
