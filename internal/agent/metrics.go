package agent

import (
	"fmt"

	"decoysplice/internal/cluster/monitor"
)

// RegisterMetrics adds the agent's metrics and readiness check to m. They also
// cover its decoy hosts, which have no credentials with which to serve any.
func (a *Agent) RegisterMetrics(m *monitor.Monitor) {
	l := a.table
	addHostFlag := func(name, help string, isSet func(*hostState) bool) {
		m.AddGaugeSet(name, help, "host", func() map[string]float64 {
			l.mutex.Lock()
			defer l.mutex.Unlock()
			values := map[string]float64{}
			for _, host := range l.hosts {
				values[host.Name] = monitor.ConvertBool(isSet(host))
			}
			return values
		})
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
	addHostFlag("host_ready", "1 if the decoy host answers.", func(host *hostState) bool { return host.ready })
	addHostFlag("host_contained", "1 if the decoy host's containment is verified.", func(host *hostState) bool { return host.contained })
	addTierSum("leases_active", "Open leases, speculative ones included.", func(member *decoyState) int { return member.getLoadLocked().SessionCount })
	addTierSum("leases_claimed", "Leases that cannot be evicted.", func(member *decoyState) int { return member.getLoadLocked().ClaimedCount })
	addTierSum("leases_limit", "Sum of the decoys' session limits.", func(member *decoyState) int { return member.GetSessionLimit() })
	addTierSum("slots_idle", "Slots that are kept for a visit with no connection.", func(member *decoyState) int { return member.stateCounts[slotIdle] })
	m.AddGauge("visits_owned", "Visits of which the agent is an owner.", func() float64 { return float64(a.visits.CountVisits()) })
	m.SetReadinessCheck(l.checkHosts)
}

func (l *leaseTable) checkHosts() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, host := range l.hosts {
		if !host.contained || !host.ready {
			return fmt.Errorf("decoy host %s: contained is %t and ready is %t", host.Name, host.contained, host.ready)
		}
	}
	return nil
}
