// Package egress bounds the events that describe decoys' attempts to reach
// other hosts, so that a flood cannot fill the capture log.
package egress

import (
	"sync/atomic"

	"golang.org/x/time/rate"

	"decoysplice/internal/protocol/event"
)

// Values of event.Egress.Action.
const (
	Blocked   = "blocked"
	Sinkholed = "sinkholed"
)

// Limits on the lengths of an event's detail and of its other strings.
const (
	detailLengthLimit = 2048
	fieldLengthLimit  = 128
)

// Limiter bounds the rate and size of events. It is safe for concurrent use.
type Limiter struct {
	// Each action has its own tokens: a port scan must not hide a download's URL.
	blocked, sinkholed *rate.Limiter
	suppressedCount    atomic.Int64
	record             func(event.Egress)
}

// NewLimiter returns a limiter that passes to record, for each action,
// eventsPerSecond events after an initial burst.
func NewLimiter(eventsPerSecond rate.Limit, burst int, record func(event.Egress)) *Limiter {
	return &Limiter{
		blocked:   rate.NewLimiter(eventsPerSecond, burst),
		sinkholed: rate.NewLimiter(eventsPerSecond, burst),
		record:    record,
	}
}

// Report records attempt, or adds it to the SuppressedCount of the next event.
func (l *Limiter) Report(attempt event.Egress) {
	tokens := l.blocked
	if attempt.Action == Sinkholed {
		tokens = l.sinkholed
	}
	if !tokens.Allow() {
		l.suppressedCount.Add(int64(attempt.SuppressedCount) + 1)
		return
	}
	attempt.SuppressedCount += int(l.suppressedCount.Swap(0))
	attempt.Detail = attempt.Detail[:min(len(attempt.Detail), detailLengthLimit)]
	for _, field := range []*string{&attempt.SessionID, &attempt.Action, &attempt.Protocol, &attempt.Destination} {
		*field = (*field)[:min(len(*field), fieldLengthLimit)]
	}
	l.record(attempt)
}
