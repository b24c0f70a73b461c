package steer

import (
	"errors"

	"decoysplice/internal/cluster/flowtable"
	"decoysplice/internal/cluster/monitor"
	"decoysplice/internal/cluster/pki"
)

func (s *flowSwitch) registerMetrics(m *monitor.Monitor) {
	m.AddGaugeSet("switch_proxies", "Proxies by the result of this switch's probes.", "health", s.countProxies)
	RegisterConntrackMetrics(m, pki.RoleSwitch)
	m.SetReadinessCheck(func() error {
		if err := errors.Join(s.ruleErr.Get(), s.routeErr.Get()); err != nil {
			return err
		}
		if s.countProxies()[string(flowtable.Ready)] == 0 {
			return errors.New("no proxy is ready")
		}
		return CheckConntrack()
	})
}

func (s *flowSwitch) countProxies() map[string]float64 {
	counts := map[string]float64{string(flowtable.Ready): 0}
	if installed := s.installed.Load(); installed != nil {
		for _, health := range installed.health {
			counts[string(health)]++
		}
	}
	return counts
}
