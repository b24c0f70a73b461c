// Package egress bounds the events that describe decoys' attempts to reach
// other hosts, so that a flood cannot fill the capture log. An attempt that gets
// no event of its own is counted in one of its session.
package egress

import (
	"sync"
	"time"

	"golang.org/x/time/rate"

	"decoysplice/internal/protocol/event"
)

// Values of event.Egress.Action.
const (
	Blocked   = "blocked"
	Sinkholed = "sinkholed"
)

const (
	// detailLengthLimit exceeds all that a sinkhole reports, and fieldLengthLimit
	// the longest DNS name with all its bytes escaped.
	detailLengthLimit = 17 << 10
	fieldLengthLimit  = 1024
	// An event costs one token, and another for each tokenSize bytes of its detail.
	tokenSize = 1024
	// summaryDelay is how long suppressed attempts collect before their event.
	summaryDelay = time.Second
	// summaryLimit bounds the summaries. Past it, attempts are counted with no session.
	summaryLimit = 1024
)

// Limiter bounds the rate and size of events. It is safe for concurrent use.
type Limiter struct {
	// Each action has its own tokens: a port scan must not hide a download's URL.
	blocked, sinkholed *rate.Limiter
	record             func(event.Egress) (isAccepted bool)

	mutex sync.Mutex
	// summaries holds the latest suppressed attempt of each key, with the count of the others.
	summaries map[summaryKey]event.Egress
}

type summaryKey struct {
	sessionID             string
	leg                   int
	isSinkholed, isReplay bool
}

// NewLimiter returns a limiter that passes to record, for each action,
// eventsPerSecond events after an initial burst. An event that record does not
// accept counts as suppressed.
func NewLimiter(eventsPerSecond rate.Limit, burst int, record func(event.Egress) (isAccepted bool)) *Limiter {
	return &Limiter{
		blocked:   rate.NewLimiter(eventsPerSecond, burst),
		sinkholed: rate.NewLimiter(eventsPerSecond, burst),
		record:    record,
	}
}

// AcceptAll adapts a function that takes every event to NewLimiter.
func AcceptAll(record func(event.Egress)) func(event.Egress) bool {
	return func(attempt event.Egress) bool {
		record(attempt)
		return true
	}
}

// Report records attempt now, or counts it in an event within summaryDelay.
func (l *Limiter) Report(attempt event.Egress) {
	attempt.Detail = attempt.Detail[:min(len(attempt.Detail), detailLengthLimit)]
	for _, field := range []*string{&attempt.SessionID, &attempt.Action, &attempt.Protocol, &attempt.Destination} {
		*field = (*field)[:min(len(*field), fieldLengthLimit)]
	}
	tokens := l.blocked
	if attempt.Action == Sinkholed {
		tokens = l.sinkholed
	}
	isRecorded := tokens.AllowN(time.Now(), 1+len(attempt.Detail)/tokenSize) && l.record(attempt)
	if !isRecorded {
		l.suppressAttempt(attempt)
	}
}

func (l *Limiter) suppressAttempt(attempt event.Egress) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.summaries == nil {
		l.summaries = make(map[summaryKey]event.Egress)
		time.AfterFunc(summaryDelay, l.recordSummaries)
	}
	if len(l.summaries) >= summaryLimit {
		attempt.SessionID, attempt.Cause = "", event.Cause{}
	}
	key := summaryKey{sessionID: attempt.SessionID, leg: attempt.Cause.Leg, isSinkholed: attempt.Action == Sinkholed, isReplay: attempt.Replay}
	if earlier, ok := l.summaries[key]; ok {
		attempt.SuppressedCount += 1 + earlier.SuppressedCount
	}
	l.summaries[key] = attempt
}

func (l *Limiter) recordSummaries() {
	l.mutex.Lock()
	summaries := l.summaries
	l.summaries = nil
	l.mutex.Unlock()
	for _, summary := range summaries {
		isRecorded := l.record(summary)
		if !isRecorded {
			l.suppressAttempt(summary)
		}
	}
}
