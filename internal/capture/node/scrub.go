package node

import (
	"cmp"
	"context"
	"log/slog"

	"decoysplice/internal/base/sleep"
)

// probeIntervalCount is the number of repair intervals between two probes of the volume.
const probeIntervalCount = 5

func (n *Node) newScrubThrottle(ctx context.Context) func(byteCount int) error {
	return newThrottle(ctx, func() uint32 { return cmp.Or(n.limits.Load().ScrubMiBPerSecond, defaultScrubMiBPerSecond) })
}

func (n *Node) scrubPeriodically(ctx context.Context) {
	throttle := n.newScrubThrottle(ctx)
	for running := true; running; running = awaitWakeup(ctx, n.scrubRequests, n.options.ScrubInterval) {
		n.store.Scrub(ctx, throttle)
	}
}

func (n *Node) recheckDamagedPeriodically(ctx context.Context) {
	for throttle := n.newScrubThrottle(ctx); sleep.For(ctx, n.options.RepairInterval); {
		n.store.RecheckDamaged(ctx, throttle)
	}
}

func (n *Node) checkSegmentsPeriodically(ctx context.Context) {
	for sleep.For(ctx, n.options.RepairInterval) {
		n.store.CheckSegments(ctx)
	}
}

func (n *Node) probeVolumePeriodically(ctx context.Context) {
	for sleep.For(ctx, probeIntervalCount*n.options.RepairInterval) {
		previous := n.store.CheckVolume()
		n.store.ProbeVolume()
		if err := n.store.CheckVolume(); (err == nil) != (previous == nil) {
			slog.Warn("the disk's state has changed", "is_working", err == nil, "error", err)
			sendWakeup(n.scrubRequests)
		}
	}
}
