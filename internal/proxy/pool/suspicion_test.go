package pool

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// countingDetector has probes that take a fixed virtual time.
type countingDetector struct {
	silenceDetector
	probeCount, suspicionCount atomic.Int64
}

func newCountingDetector(probeLatency time.Duration, leaseCount int) *countingDetector {
	d := &countingDetector{}
	d.probeHost = func() {
		d.probeCount.Add(1)
		time.Sleep(probeLatency)
	}
	for range leaseCount {
		d.addWatcher(&Lease{}, func() {
			if d.isSuspect.Load() {
				d.suspicionCount.Add(1)
			}
		})
	}
	return d
}

func TestSilenceDetector(t *testing.T) {
	const requestCount, leaseCount = 5, 100
	cases := map[string]struct {
		replyLatency, probeLatency                 time.Duration
		expectedProbeCount, expectedSuspicionCount int64
	}{
		"prompt replies need no probe":     {probeDelay / 2, 0, 0, 0},
		"a distant host is rarely probed":  {probeDelay * 4 / 3, probeDelay * 5 / 4, 2, 0},
		"a slow command is not silence":    {time.Second, time.Millisecond, requestCount, 0},
		"a reply overrides a late probe":   {probeDelay + time.Millisecond, 3 * minimumProbeTimeout / 2, 2, 0},
		"each outage notifies every lease": {3 * time.Second, 2 * time.Second, requestCount, requestCount * leaseCount},
		"a slow host is suspect once, for few leases": {
			100 * time.Millisecond, minimumProbeTimeout + 5*notificationInterval/2, requestCount, 3,
		},
	}
	for name, c := range cases {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				d := newCountingDetector(c.probeLatency, leaseCount)
				for range requestCount {
					d.observeRequest()
					time.Sleep(c.replyLatency)
					d.observeResponse()
					time.Sleep(time.Second)
				}
				if d.probeCount.Load() != c.expectedProbeCount || d.suspicionCount.Load() != c.expectedSuspicionCount || d.isSuspect.Load() {
					t.Errorf("%d probes, %d suspicions and isSuspect %t, expected %d, %d and false",
						d.probeCount.Load(), d.suspicionCount.Load(), d.isSuspect.Load(), c.expectedProbeCount, c.expectedSuspicionCount)
				}
			})
		})
	}
}

func TestLatestRequesterIsNotifiedFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, notified := newCountingDetector(2*time.Second, 100), make(chan int64, 2)
		active := &Lease{detector: &d.silenceDetector}
		d.addWatcher(active, func() { notified <- d.suspicionCount.Load() })
		active.observeRequest()
		if earlierCount := <-notified; earlierCount != 0 {
			t.Errorf("%d idle leases were notified first, expected 0", earlierCount)
		}
		time.Sleep(time.Minute)
	})
}
