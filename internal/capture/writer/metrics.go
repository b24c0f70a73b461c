package writer

import "decoysplice/internal/cluster/monitor"

// RegisterMetrics adds the writer's counters to m.
func (w *Writer) RegisterMetrics(m *monitor.Monitor) {
	m.AddGauge("capture_backlog_bytes", "Size of the records that are not durable yet.", func() float64 { return float64(w.backlogBytes.Load()) })
	m.AddCounter("capture_durable_bytes_total", "Size of the durable batches.", func() float64 { return float64(w.durableBytes.Load()) })
	m.AddCounter("capture_sent_bytes_total", "Size of all copies sent, resends included.", func() float64 { return float64(w.sentBytes.Load()) })
}
