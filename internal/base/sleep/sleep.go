// Package sleep provides a delay that a context can cancel.
package sleep

import (
	"context"
	"time"
)

// For blocks for duration, or until ctx ends. It reports whether ctx is still active.
func For(ctx context.Context, duration time.Duration) bool {
	if duration > 0 {
		select {
		case <-time.After(duration):
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}
