package pool

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"decoysplice/internal/protocol"
)

// countingHealth has probes that take a fixed virtual time.
type countingHealth struct {
	*hostHealth
	probeCount, suspicionCount atomic.Int64
}

func newCountingHealth(probeLatency time.Duration, leaseCount int) *countingHealth {
	d := &countingHealth{}
	d.hostHealth = newHostHealth(func() bool {
		d.probeCount.Add(1)
		time.Sleep(probeLatency)
		return true
	})
	d.roundTrip.addSample(time.Now(), 0, 1)
	for range leaseCount {
		d.addWatcher(&Lease{tier: protocol.Full}, func() {
			if d.isSilent.Load() {
				d.suspicionCount.Add(1)
			}
		})
	}
	return d
}

func TestOnlyAHostThatAnswersNothingIsSilent(t *testing.T) {
	const requestCount, leaseCount = 5, 100
	cases := map[string]struct {
		replyLatency, probeLatency                 time.Duration
		expectedProbeCount, expectedSuspicionCount int64
	}{
		"a prompt host is only measured":   {probeDelay / 2, 0, 2, 0},
		"a distant host is rarely probed":  {probeDelay * 4 / 3, probeDelay * 5 / 4, 3, 0},
		"a slow command is not silence":    {time.Second, time.Millisecond, requestCount, 0},
		"a reply overrides a late probe":   {probeDelay + time.Millisecond, 3 * minimumProbeTimeout / 2, 3, 0},
		"each outage notifies every lease": {3 * time.Second, 2 * time.Second, requestCount, requestCount * leaseCount},
		"a slow host is suspect once, for few leases": {
			100 * time.Millisecond, minimumProbeTimeout + 5*notificationInterval/2, requestCount, 3,
		},
	}
	for name, c := range cases {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				d := newCountingHealth(c.probeLatency, leaseCount)
				for range requestCount {
					d.observeRequest()
					time.Sleep(c.replyLatency)
					d.observeResponse()
					time.Sleep(roundTripInterval / 2)
				}
				if d.probeCount.Load() != c.expectedProbeCount || d.suspicionCount.Load() != c.expectedSuspicionCount || d.isSilent.Load() {
					t.Errorf("%d probes, %d suspicions and isSilent %t, expected %d, %d and false",
						d.probeCount.Load(), d.suspicionCount.Load(), d.isSilent.Load(), c.expectedProbeCount, c.expectedSuspicionCount)
				}
			})
		})
	}
}

func TestLatestRequesterIsNotifiedFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, notified := newCountingHealth(2*time.Second, 100), make(chan int64, 2)
		active := &Lease{tier: protocol.Full, health: d.hostHealth}
		d.addWatcher(active, func() { notified <- d.suspicionCount.Load() })
		active.observeRequest()
		if earlierCount := <-notified; earlierCount != 0 {
			t.Errorf("%d idle leases were notified first, expected 0", earlierCount)
		}
		time.Sleep(time.Minute)
	})
}

func TestHostIsUnresponsiveFromTheFailoverTimeoutUntilItsAnswer(t *testing.T) {
	const failoverTimeout, linkTimeout, outage = 300 * time.Millisecond, 2 * time.Second, 5 * time.Second
	synctest.Test(t, func(t *testing.T) {
		startTime, states := time.Now(), make(chan bool, 2)
		health := newHostHealth(func() bool {
			time.Sleep(linkTimeout - time.Since(startTime))
			return time.Since(startTime) >= outage
		})
		health.failoverTimeout = failoverTimeout
		health.roundTrip.addSample(startTime, 0, 1)
		health.addWatcher(&Lease{tier: protocol.Cheap}, func() { states <- health.isUnresponsive.Load() })
		health.observeRequest()
		for _, expectedTime := range []time.Duration{failoverTimeout, outage} {
			isUnresponsive := <-states
			if delay := time.Since(startTime) - expectedTime; isUnresponsive != (expectedTime < outage) || delay < 0 || delay > reprobeInterval {
				t.Errorf("isUnresponsive becomes %t after %v, expected a change after %v", isUnresponsive, time.Since(startTime), expectedTime)
			}
		}
	})
}

// A busy host answers probes, however long its resumes take.
func TestOnlyAnUnresponsiveHostEndsAWait(t *testing.T) {
	for probeLatency, expected := range map[time.Duration]bool{time.Millisecond: false, 200 * time.Millisecond: false, time.Second: true} {
		synctest.Test(t, func(t *testing.T) {
			var p Pool
			var isNotified atomic.Bool
			health := newCountingHealth(probeLatency, 0)
			health.failoverTimeout = 300 * time.Millisecond
			p.healthByDecoy.Store(&map[string]*hostHealth{"cheap": health.hostHealth})
			stop := p.NotifyUnresponsive("cheap", func() { isNotified.Store(true) })
			time.Sleep(time.Minute)
			if stop(); isNotified.Load() != expected || health.hasWatchers() {
				t.Errorf("with probes of %s, the callback has run: %t, expected %t and no watcher", probeLatency, isNotified.Load(), expected)
			}
		})
	}
}
