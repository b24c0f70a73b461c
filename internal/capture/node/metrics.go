package node

import (
	"errors"
	"fmt"

	"decoysplice/internal/capture/record"
	"decoysplice/internal/capture/transport"
	"decoysplice/internal/cluster/monitor"
)

// RegisterMetrics adds the node's metrics and readiness check to m.
func (n *Node) RegisterMetrics(m *monitor.Monitor) {
	m.AddGauge("storage_stored_bytes", "Size of the local segments.", func() float64 { return float64(n.store.GetStatus().StoredBytes) })
	m.AddGauge("storage_free_bytes", "Free space of the volume.", func() float64 { return float64(n.store.GetStatus().FreeBytes) })
	m.AddGauge("storage_capacity_bytes", "Size of the volume.", func() float64 { return float64(n.store.GetStatus().TotalBytes) })
	m.AddFlag("storage_space_low", "1 if free space is below warning_free_percent.", n.store.IsSpaceLow)
	m.AddGauge("storage_unarchived_bytes", "Size of the sealed segments that await upload.", func() float64 { return float64(n.store.GetUnarchivedBytes()) })
	m.AddGauge("storage_under_replicated_batches", "Batches that lacked a copy in the last repair pass.", func() float64 { return float64(n.underReplicatedCount.Load()) })
	m.AddGauge("storage_lost_batches", "Batches that have no copy left.", func() float64 { return float64(n.auditor.countLost()) })
	m.AddCounter("storage_corrupt_batches_total", "Batches found damaged.", func() float64 { return float64(n.store.GetStatus().CorruptCount) })
	m.AddCounter("storage_failures_total", "Failed passes of compression, archiving or retention.", func() float64 { return float64(n.storageFailureCount.Load()) })
	m.SetReadinessCheck(func() error {
		if err := errors.Join(n.store.CheckVolume(), transport.NewLossError(n.auditor.countLost())); err != nil {
			return err
		}
		if err := n.storageErr.Load(); err != nil && n.storage.Load() == nil {
			return fmt.Errorf("the node has no valid storage settings: %w", *err)
		}
		if status := n.getStatus(); !status.CaughtUp {
			return fmt.Errorf("the node is %s: %s", status.DescribeState(), n.describeCatchUp())
		}
		return errors.Join(n.store.CheckArchive(), n.store.CheckWritable(record.Bulk))
	})
}
