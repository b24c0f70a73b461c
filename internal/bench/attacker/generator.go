// Package attacker runs the scripted sessions of a workload, open-loop, and
// records what they sent and received. It speaks through public client libraries
// and shares no protocol code with the product.
package attacker

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"decoysplice/internal/base/sleep"
	"decoysplice/internal/bench/history"
	"decoysplice/internal/bench/workload"
)

// Generator runs one shard of a workload.
type Generator struct {
	Workload *workload.Workload
	Shard    workload.Shard
	Manifest *history.Manifest
	// RecordSession receives each finished session, from many goroutines.
	RecordSession func(*history.Session)
	// ReportEscalation is called before an escalate step is sent, with isPending
	// true, and again when it has been answered or has failed.
	ReportEscalation func(flow history.Flow, isPending bool)

	startTime time.Time
	// expectPatterns caches the expect patterns that have no variables.
	expectPatterns sync.Map
}

// Run starts sessions until the run ends or ctx is canceled. It then lets the
// exchanges in flight finish and closes all sessions.
func (g *Generator) Run(ctx context.Context) {
	// With a monotonic reading, a step of the wall clock cannot change a latency.
	now := time.Now()
	g.startTime = now.Add(g.Manifest.StartTime.Sub(now))
	ctx, cancel := context.WithDeadline(ctx, g.startTime.Add(g.Workload.GetWindow().End))
	defer cancel()

	schedule := workload.NewPlanner(g.Workload).NewSchedule(g.Shard)
	var sessions sync.WaitGroup
	var liveCount atomic.Int64
	sessionEnded := make(chan struct{}, 1)
	timer := time.NewTimer(time.Until(g.startTime))
	for {
		select {
		case <-timer.C:
		case <-sessionEnded:
		case <-ctx.Done():
			sessions.Wait()
			return
		}
		plans, wakeTime := schedule.TakeDue(g.getOffset(), int(liveCount.Load()))
		liveCount.Add(int64(len(plans)))
		for _, plan := range plans {
			sessions.Go(func() {
				g.RecordSession(runSession(ctx, g, plan))
				liveCount.Add(-1)
				select {
				case sessionEnded <- struct{}{}:
				default:
				}
			})
		}
		timer.Reset(wakeTime - g.getOffset())
	}
}

// getOffset returns the time since the start of the run.
func (g *Generator) getOffset() time.Duration { return time.Since(g.startTime) }

// sleepFor waits for delay. It returns errRunEnded if ctx is done first.
func sleepFor(ctx context.Context, delay time.Duration) error {
	if !sleep.For(ctx, delay) {
		return errRunEnded
	}
	return nil
}
