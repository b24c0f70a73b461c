package node

import (
	"context"
	"time"

	"decoysplice/internal/base/sleep"
	"decoysplice/internal/capture/store"
	"decoysplice/internal/capture/transport"
)

// versionIntervalCount is the number of repair intervals between two versions of the disk.
const versionIntervalCount = 5

// advanceDiskVersionPeriodically publishes only saved counters, so that a restart never lowers one.
// A restored disk keeps its counter until the catch-up has copied the fences of all peers.
func (n *Node) advanceDiskVersionPeriodically(ctx context.Context) {
	for sleep.For(ctx, versionIntervalCount*n.options.RepairInterval) {
		next := *n.fences.diskVersion.Load()
		if next.Counter++; n.getStatus().CaughtUp && n.store.SaveDiskVersion(next) == nil { // The probe reports a failed disk.
			n.fences.diskVersion.Store(&next)
		}
	}
}

func describeDisk(version *store.DiskVersion) transport.Disk {
	return transport.Disk{ID: version.CreationTime.UnixMicro(), Counter: version.Counter, Age: time.Since(version.CreationTime)}
}
