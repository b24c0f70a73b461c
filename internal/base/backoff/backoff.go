// Package backoff spaces the attempts of an operation that keeps failing.
package backoff

import "time"

// Backoff yields delays that double from Minimum to Maximum. It uses no clock
// and no random numbers, so a simulated state machine can use it.
type Backoff struct {
	Minimum, Maximum time.Duration
	delay            time.Duration
}

// RecordFailure returns the delay before the next attempt.
func (b *Backoff) RecordFailure() time.Duration {
	b.delay = min(max(2*b.delay, b.Minimum), b.Maximum)
	return b.delay
}

// RecordSuccess makes the next delay Minimum again.
func (b *Backoff) RecordSuccess() { b.delay = 0 }
