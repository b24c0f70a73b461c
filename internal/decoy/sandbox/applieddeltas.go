package sandbox

import (
	"context"
	"slices"
	"sync"
	"time"

	"decoysplice/internal/decoy/sandbox/audit"
)

// appliedIntervalLimit bounds the intervals that are remembered.
const appliedIntervalLimit = 4096

// appliedDeltas remembers when the guest has applied deltas, whose files the recording omits: their
// own connection has reported them. It is safe for concurrent use.
type appliedDeltas struct {
	mutex     sync.Mutex
	intervals []*[2]time.Time
}

// beginInterval returns the function that ends the interval.
func (a *appliedDeltas) beginInterval() (end func()) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	interval := &[2]time.Time{audit.GetFileClock()}
	if len(a.intervals) < appliedIntervalLimit {
		a.intervals = append(a.intervals, interval)
	}
	return func() {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		interval[1] = time.Now()
	}
}

// hasChangeTime reports whether changeTime, that of a file, is within an interval.
func (a *appliedDeltas) hasChangeTime(changeTime time.Time) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return slices.ContainsFunc(a.intervals, func(interval *[2]time.Time) bool {
		return !changeTime.Before(interval[0]) && (interval[1].IsZero() || !changeTime.After(interval[1]))
	})
}

// RunUnrecorded is Run for a command whose writes to the files of servers and to /etc/shadow are not the visit's.
func (s *Sandbox) RunUnrecorded(ctx context.Context, command Command) error {
	defer s.appliedDeltas.beginInterval()()
	return s.Run(ctx, command, nil)
}
