package node

import (
	"testing"
	"time"
)

func TestCopyWindowUsesAnIdleDiskAndYieldsToLoad(t *testing.T) {
	const diskBytesPerSecond, syncDuration = 500 << 20, time.Millisecond
	window := newCopyWindow()
	simulateRate := func(queueDelay time.Duration) float64 {
		var totalBytes int
		var elapsed time.Duration
		for range 1000 {
			duration := syncDuration + queueDelay + time.Duration(window.size)*time.Second/diskBytesPerSecond
			totalBytes += window.size
			elapsed += duration + window.completeRound(window.size, duration)
		}
		return float64(totalBytes) / elapsed.Seconds()
	}
	for range 2 {
		if rate := simulateRate(0); rate < 0.7*diskBytesPerSecond {
			t.Errorf("the rate on an idle disk is %.0f bytes/s, expected 70%% of %d", rate, diskBytesPerSecond)
		}
		if rate := simulateRate(2 * targetQueueDelay); rate > 0.2*diskBytesPerSecond || rate < 0.1*diskBytesPerSecond {
			t.Errorf("the rate on a congested disk is %.0f bytes/s, expected 10%% to 20%% of %d", rate, diskBytesPerSecond)
		}
	}
}
