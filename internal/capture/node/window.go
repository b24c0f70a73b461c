package node

import (
	"math"
	"time"
)

const (
	minWindowSize = 1 << 20
	maxWindowSize = 4 << 20
	// targetQueueDelay is how much longer than the fastest round a round may take.
	targetQueueDelay = 5 * time.Millisecond
	// minRepairBytesPerSecond is the rate below which repair does not pause.
	minRepairBytesPerSecond = 64 << 20
)

// copyWindow is the congestion control of repair. A round reads and sends size
// bytes, and waits until the target has synced them. Load on either disk or on
// the network lengthens the round, and repair then yields to it.
type copyWindow struct {
	size         int
	fastestRound time.Duration
}

func newCopyWindow() *copyWindow {
	return &copyWindow{size: minWindowSize, fastestRound: math.MaxInt64}
}

// completeRound adjusts size, and returns the pause before the next round.
func (w *copyWindow) completeRound(byteCount int, duration time.Duration) time.Duration {
	w.fastestRound = min(w.fastestRound, duration)
	excess := duration - w.fastestRound - targetQueueDelay
	if excess <= 0 {
		w.size = min(w.size+minWindowSize/8, maxWindowSize)
		return 0
	}
	w.size = max(w.size/2, minWindowSize)
	longestRound := time.Duration(byteCount) * time.Second / minRepairBytesPerSecond
	return max(min(excess, longestRound-duration), 0)
}
