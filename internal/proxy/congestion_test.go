package proxy

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestOverloadEndsAfterFastOpensOrTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var detector congestion
		for index, step := range []struct {
			idleDuration, latency time.Duration
			openCount             int
			expected              bool
		}{
			{latency: time.Second, openCount: 3},
			{latency: time.Second, openCount: 20, expected: true},
			{latency: slowOpenLatency, openCount: 20},
			{latency: time.Second, openCount: 20, expected: true},
			{idleDuration: congestionTimeout + 1},
			{latency: time.Second, openCount: 1},
		} {
			time.Sleep(step.idleDuration)
			for range step.openCount {
				detector.observeOpen(step.latency)
			}
			if actual := detector.isOverloaded(); actual != step.expected {
				t.Errorf("step %d: isOverloaded is %t, expected %t", index, actual, step.expected)
			}
		}
	})
}
