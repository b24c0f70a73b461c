package store

import (
	"io/fs"
	"sync"
	"time"

	"decoysplice/internal/capture/segment"
)

const (
	clockFileName     = "clock"
	clockSaveInterval = time.Minute
	// catchUpDivisor lets the clock run 5% fast while it is behind, as after downtime.
	catchUpDivisor = 20
)

// retentionClock follows the wall clock without its forward jumps, also across restarts.
type retentionClock struct {
	mutex sync.Mutex
	// current and saved have no monotonic reading, and readTime has one.
	current, saved, readTime time.Time
}

// readRetentionClock returns a valid time even with an error.
func (s *Store) readRetentionClock(policy Policy) (time.Time, error) {
	c, volume := &s.clock, s.options.Volume
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	wallTime := now.Round(0)
	if policy.IsRetentionUnknown {
		return now, nil
	}
	if policy.Retention == 0 { // A later retention starts from the wall clock, as the first does.
		c.readTime, c.saved = time.Time{}, time.Time{}
		_ = volume.Remove(clockFileName) // The next call tries again.
		return now, nil
	}
	if c.readTime.IsZero() {
		c.current, c.readTime = loadClock(volume, wallTime), now
	}
	elapsed := now.Sub(c.readTime)
	c.current, c.readTime = c.current.Add(min(elapsed+elapsed/catchUpDivisor, wallTime.Sub(c.current))), now
	if c.current.Sub(c.saved).Abs() < clockSaveInterval {
		return c.current, nil
	}
	c.saved = c.current
	return c.current, replaceFile(volume, clockFileName, segment.EncodeChecksummed(c.current))
}

// loadClock returns wallTime unless the volume has a valid clock file.
func loadClock(volume Volume, wallTime time.Time) (saved time.Time) {
	encoded, err := fs.ReadFile(volume, clockFileName)
	if err == nil {
		err = segment.DecodeChecksummed(encoded, &saved)
	}
	if err != nil {
		return wallTime
	}
	return saved
}
