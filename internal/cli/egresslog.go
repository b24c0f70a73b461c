package cli

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"time"

	"golang.org/x/time/rate"

	"decoysplice/internal/agent/egress"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/capture/writer"
	"decoysplice/internal/cluster/control"
	"decoysplice/internal/cluster/monitor"
	"decoysplice/internal/cluster/pki"
	"decoysplice/internal/protocol/event"
)

const (
	// egressBacklogLimit is the size of the events that an agent keeps while
	// the capture nodes are unreachable. Later attempts are only counted.
	egressBacklogLimit = 16 << 20
	egressFlushTimeout = time.Second
)

// egressLog is an agent's own stream in the capture log.
type egressLog struct {
	writer   *writer.Writer
	stream   *writer.Stream
	attempts monitor.CounterSet
	limiter  *egress.Limiter
}

func openEgressLog(member *control.Member, process roleProcess) egressLog {
	output := writer.New(writer.Options{Machine: process.node.Machine, Position: rand.Float64(), TLS: process.credentials.ClientConfig(pki.RoleCapture)})
	member.Watch(func(state control.State) { output.SetNodes(state.Deployment.Captures) })
	output.RegisterMetrics(process.monitor)
	attempts := process.monitor.NewCounterSet("egress_events_total", "Logged attempts of decoys to reach other hosts.", "action", egress.Blocked, egress.Sinkholed)
	l := egressLog{writer: output, attempts: attempts, stream: output.OpenStream(record.NewSessionID())}
	l.limiter = egress.NewLimiter(rate.Inf, 0, l.offerEvent)
	return l
}

func (l egressLog) appendEvent(attempt event.Egress) { l.limiter.Report(attempt) }

func (l egressLog) offerEvent(attempt event.Egress) (isAppended bool) {
	if l.writer.GetStatistics().BacklogBytes >= egressBacklogLimit {
		return false
	}
	l.attempts.Increment(attempt.Action)
	l.stream.AppendEvent(attempt)
	return true
}

func (l egressLog) close() {
	l.stream.Close()
	ctx, cancel := context.WithTimeout(context.Background(), egressFlushTimeout)
	defer cancel()
	if err := l.writer.Flush(ctx); err != nil {
		slog.Warn("egress events were not written to the capture log", "error", err)
	}
	l.writer.Close()
}
