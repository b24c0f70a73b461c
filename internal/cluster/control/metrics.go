package control

import "decoysplice/internal/cluster/monitor"

// RegisterMetrics adds the member's view of the control plane to metrics.
func (m *Member) RegisterMetrics(metrics *monitor.Monitor) {
	metrics.AddGauge("settings_version", "Version of the node's latest settings.", func() float64 { return float64(m.GetState().Version) })
	metrics.AddFlag("settings_rejected", "1 if the node cannot use its latest settings.", func() bool { return m.getFailure(m.GetState()) != "" })
	metrics.AddReadinessCheck(m.checkCache)
}
