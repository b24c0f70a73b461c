package cli

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"time"

	"golang.org/x/time/rate"

	"decoysplice/internal/base/sleep"
	"decoysplice/internal/capture/writer"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/control"
	"decoysplice/internal/cluster/monitor"
	"decoysplice/internal/cluster/pki"
	"decoysplice/internal/containment/egress"
	"decoysplice/internal/node/agent/spool"
	"decoysplice/internal/protocol/event"
)

const (
	// spoolSizeLimit is the size of the events that an agent keeps while
	// the capture nodes are unreachable. Later ones are only counted.
	spoolSizeLimit     = 512 << 20
	egressFlushTimeout = time.Second
)

// egressLog is an agent's own stream in the capture log.
type egressLog struct {
	writer   *spool.CellRouter
	spool    *spool.Spool
	attempts monitor.CounterSet
	limiter  *egress.Limiter
}

func openEgressLog(member *control.Member, process roleProcess) egressLog {
	output := spool.NewCellRouter(writer.Options{Machine: process.node.Machine, Position: rand.Float64(), KeepsNodes: true, TLS: process.credentials.ClientConfig(pki.RoleCapture)})
	var captures []config.Capture
	member.Watch(func(state control.State) {
		captures = state.Deployment.SelectAgentCaptures(process.node, captures)
		output.SetNodes(captures, state.Deployment.Captures)
	})
	output.RegisterMetrics(process.monitor)
	attempts := process.monitor.NewCounterSet("egress_events_total", "Logged attempts of decoys to reach other hosts.", "action", egress.Blocked, egress.Sinkholed)
	l := egressLog{writer: output, attempts: attempts, spool: spool.Open(process.node.Directory, output)}
	process.monitor.AddGauge("spool_bytes", "Size of the agent's events that the capture log does not have yet.", func() float64 { return float64(l.spool.GetSize()) })
	l.limiter = egress.NewLimiter(rate.Inf, 0, l.offerEvent)
	return l
}

func (l egressLog) appendEvent(attempt event.Egress) { l.limiter.Report(attempt) }

func (l egressLog) offerEvent(attempt event.Egress) (isAppended bool) {
	if isAppended = l.spool.AppendEvent(attempt, spoolSizeLimit); isAppended {
		l.attempts.Increment(attempt.Action)
	}
	return isAppended
}

func (l egressLog) close() {
	const pollInterval = 10 * time.Millisecond
	ctx, cancel := context.WithTimeout(context.Background(), egressFlushTimeout)
	defer cancel()
	err := l.spool.Sync(ctx)
	for l.spool.GetSize() > 0 && ctx.Err() == nil {
		sleep.For(ctx, pollInterval)
	}
	if err = errors.Join(err, l.spool.Close()); err != nil || l.spool.GetSize() > 0 {
		slog.Warn("events stay in the spool until the next start", "size", l.spool.GetSize(), "error", err)
	}
	l.writer.Close()
}
