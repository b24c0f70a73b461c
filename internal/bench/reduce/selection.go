// Package reduce turns the client histories, stand-in journals and capture
// segments of one host into the compact evidence that the checker reads. It
// judges nothing.
package reduce

import (
	"net/netip"
	"slices"
	"time"

	"decoysplice/internal/bench/history"
	"decoysplice/internal/bench/workload"
)

// A connection may open this long before or after its scheduled start, as seen
// by a proxy: clocks differ, generators lag and SYNs are retransmitted.
const (
	earlyStartLimit = time.Second
	lateStartLimit  = history.LateStartLimit
)

// Reducer reduces the records of one run.
type Reducer struct {
	manifest *history.Manifest
	window   workload.Window
	// escalatingStarts holds the scheduled starts of the escalating sessions. Each
	// host computes them from the workload, without hearing from a generator.
	escalatingStarts map[addressPair][]time.Duration
}

type addressPair struct {
	source netip.Addr
	target netip.AddrPort
}

// NewReducer returns the reducer of the run that manifest and w describe.
func NewReducer(manifest *history.Manifest, w *workload.Workload) *Reducer {
	r := &Reducer{manifest: manifest, window: w.GetWindow(), escalatingStarts: map[addressPair][]time.Duration{}}
	for _, plan := range workload.NewPlanner(w).ListEscalating(workload.AllSessions) {
		for _, protocol := range plan.Script.ListProtocols() {
			pair := addressPair{source: manifest.ResolveSource(plan), target: manifest.ResolveService(plan, protocol).Address}
			r.escalatingStarts[pair] = append(r.escalatingStarts[pair], plan.StartTime)
		}
	}
	return r
}

func (r *Reducer) getOffset(moment time.Time) time.Duration { return moment.Sub(r.manifest.StartTime) }

// isSelected reports whether the server records of a connection are evidence.
func (r *Reducer) isSelected(flow history.Flow, connectTime time.Duration) bool {
	starts := r.escalatingStarts[addressPair{source: flow.Source.Addr(), target: flow.Target}]
	return r.manifest.IsSampled(flow) || slices.ContainsFunc(starts, func(start time.Duration) bool {
		return start-earlyStartLimit <= connectTime && connectTime <= start+lateStartLimit
	})
}

// ReduceSessions adds all sessions of the history file at path to the totals of
// host, and writes the selected and the failed ones to output.
func (r *Reducer) ReduceSessions(path string, host *history.Host, output *history.Writer[history.Session]) error {
	return history.ReadFile(path, func(session *history.Session) {
		host.Volume.Add(session.Volume)
		if session.Failure != nil {
			host.FailureCounts[session.Failure.Cause]++
		}
		if session.IsSelected(r.manifest) || session.Failure != nil {
			output.Append(session)
		}
	})
}
