package steer

import (
	"errors"
	"math"
	"os"
	"strconv"
	"strings"

	"decoysplice/internal/cluster/flowtable"
	"decoysplice/internal/cluster/monitor"
)

func (s *flowSwitch) registerMetrics(m *monitor.Monitor) {
	m.AddGaugeSet("switch_proxies", "Proxies by the result of this switch's probes.", "health", s.countProxies)
	m.AddGauge("switch_conntrack_entries", "Tracked flows.", func() float64 { return readConntrackValue("count") })
	m.AddGauge("switch_conntrack_limit", "Limit on tracked flows.", func() float64 { return readConntrackValue("max") })
	m.SetReadinessCheck(func() error {
		if s.countProxies()[string(flowtable.Ready)] == 0 {
			return errors.New("no proxy is ready")
		}
		return nil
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

// readConntrackValue returns NaN if the kernel does not provide the value.
func readConntrackValue(name string) float64 {
	text, readErr := os.ReadFile("/proc/sys/net/netfilter/nf_conntrack_" + name)
	value, parseErr := strconv.ParseFloat(strings.TrimSpace(string(text)), 64)
	if readErr != nil || parseErr != nil {
		return math.NaN()
	}
	return value
}
