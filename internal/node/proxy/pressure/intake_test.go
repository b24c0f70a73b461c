package pressure

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

type intakeResult struct{ delayedCount, refusedCount, otherRefusedCount int }

func newCPUClock(usedCores float64) func() time.Duration {
	startTime := time.Now()
	return func() time.Duration { return time.Duration(usedCores * float64(time.Since(startTime))) }
}

// offerConnections runs a minute of arrivals on 8 processors. One in a thousand
// is from another source than the rest.
func offerConnections(t *testing.T, rate int, usedCores float64, getLatency func(index int) time.Duration) (result intakeResult) {
	synctest.Test(t, func(t *testing.T) {
		var i Controller
		var mutex sync.Mutex
		var clients sync.WaitGroup
		i.Start(t.Context(), 8, newCPUClock(usedCores))
		i.ObserveOpen("decoy", time.Millisecond)
		for index := range 60 * rate {
			isOther, source := index%1000 == 999, netip.AddrFrom4([4]byte{198, 18, 0, 1})
			if isOther {
				source = source.Next()
			}
			clients.Go(func() {
				startTime := time.Now()
				err := i.WaitForTurn(context.Background(), source, waitTimeout)
				mutex.Lock()
				defer mutex.Unlock()
				if time.Since(startTime) > 0 {
					result.delayedCount++
				}
				switch {
				case err == nil:
					i.ObserveOpen("decoy", getLatency(index))
					time.AfterFunc(10*time.Second, i.ObserveDeparture)
				case isOther:
					result.otherRefusedCount++
				default:
					result.refusedCount++
				}
			})
			time.Sleep(time.Second / time.Duration(rate))
		}
		if level := i.GetLevel(); usedCores < guaranteedCores && level != Normal {
			t.Errorf("the level is %d at %.2f cores", level, usedCores)
		}
		clients.Wait()
	})
	return result
}

func TestIntakeDelaysNothingAtThePeak(t *testing.T) {
	const rate = 175
	result := offerConnections(t, rate, 1, func(index int) time.Duration {
		if isStraggler, isBurst := index%3 == 0, index/rate%10 == 0; isStraggler || isBurst {
			return time.Second
		}
		return 10 * time.Millisecond
	})
	if result != (intakeResult{}) {
		t.Errorf("the result is %+v, expected no delay", result)
	}
}

func TestIntakeFollowsAnyRateWithoutCongestion(t *testing.T) {
	if result := offerConnections(t, 2000, 1, func(int) time.Duration { return time.Millisecond }); result.refusedCount > 0 || result.delayedCount > 5000 {
		t.Errorf("the result is %+v, expected only a short initial delay", result)
	}
}

func TestOverloadRefusesTheHeaviestSource(t *testing.T) {
	result := offerConnections(t, 200, 1, func(int) time.Duration { return 200 * time.Millisecond })
	if result.refusedCount < 10_000 || result.otherRefusedCount > 0 {
		t.Errorf("the result is %+v, expected refusals of the heavy source alone", result)
	}
}

func TestProxyThatUsesLittleCPUDelaysNothingOnABusyMachine(t *testing.T) {
	if result := offerConnections(t, 200, guaranteedCores/2, func(int) time.Duration { return 200 * time.Millisecond }); result != (intakeResult{}) {
		t.Errorf("the result is %+v, expected no delay", result)
	}
}

func TestStarvedProxyLimitsAdmission(t *testing.T) {
	var c Controller
	c.ObserveLogWait(time.Millisecond)
	for range 5 * time.Second / interval {
		for range 10 {
			c.ObserveLogWait(time.Second)
		}
		c.finishInterval(guaranteedCores / 2)
	}
	if c.gain == 0 || c.GetLevel() != Congested {
		t.Errorf("the gain is %.2f at level %d, expected a limit at Congested", c.gain, c.GetLevel())
	}
}

func TestFastLogHidesNoStallOfCheapHosts(t *testing.T) {
	var c Controller
	c.ObserveOpen("decoy", time.Millisecond)
	for range 5 * time.Second / interval {
		c.ObserveOpen("decoy", time.Second)
		for range 20 {
			c.ObserveLogWait(time.Millisecond)
		}
		c.finishInterval(guaranteedCores / 2)
	}
	if c.gain == 0 || c.GetLevel() != Congested {
		t.Errorf("the gain is %.2f at level %d, expected a limit at Congested", c.gain, c.GetLevel())
	}
}

func TestLevelNeedsManySlowSamplesAndFallsByItself(t *testing.T) {
	var g gauge
	observe := func(count int, latency time.Duration, expected Level) {
		t.Helper()
		for range count {
			g.addSample(latency, openDelayLimit)
		}
		if actual := g.computeLevel(); actual != expected {
			t.Fatalf("the level is %d after %d samples of %s, expected %d", actual, count, latency, expected)
		}
	}
	observe(1, time.Second, Normal)
	observe(100, time.Millisecond, Normal)
	observe(5, time.Second, Normal)
	observe(100, openDelayLimit, Elevated)
	observe(200, 2*openDelayLimit, Congested)
	for range 2 * time.Second / interval {
		g.computeLevel()
	}
	observe(1, time.Second, Normal)
}

// The model is an M/M/1 queue whose utilization is the share of capacity that the live sessions take.
func TestTwiceTheCapacityIsServedAtNearlyAllOfIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const capacity, meanDuration, baseLatency = 100, 10 * time.Second, 2 * time.Millisecond
		var c Controller
		var liveCount, admittedCount, slowCount atomic.Int64
		var clients sync.WaitGroup
		defer clients.Wait()
		c.Start(t.Context(), 32, newCPUClock(1))
		c.ObserveOpen("decoy", baseLatency)
		random := rand.New(rand.NewPCG(1, 2))
		offerLoad := func(rate int, duration time.Duration) (admittedRate, slowShare float64) {
			admittedCount.Store(0)
			slowCount.Store(0)
			for range rate * int(duration.Seconds()) {
				source, sessionTime := netip.AddrFrom4([4]byte{198, 18, byte(random.IntN(256)), 1}), time.Duration(random.ExpFloat64()*float64(meanDuration))
				clients.Go(func() {
					if c.WaitForTurn(t.Context(), source, waitTimeout) != nil {
						return
					}
					utilization := float64(liveCount.Add(1)) / (capacity * meanDuration.Seconds())
					latency := time.Duration(float64(baseLatency) / max(1-utilization, 0.002))
					c.ObserveOpen("decoy", latency)
					if admittedCount.Add(1); latency > 150*time.Millisecond {
						slowCount.Add(1)
					}
					time.Sleep(sessionTime)
					liveCount.Add(-1)
					c.ObserveDeparture()
				})
				time.Sleep(time.Second / time.Duration(rate))
			}
			return float64(admittedCount.Load()) / duration.Seconds(), float64(slowCount.Load()) / float64(admittedCount.Load())
		}
		offerLoad(capacity/2, 30*time.Second)
		offerLoad(2*capacity, 20*time.Second)
		// Latencies are ordinary up to four fifths of the utilization.
		const usableRate = 0.8 * capacity
		rate, slowShare := offerLoad(2*capacity, 2*time.Minute)
		if t.Logf("%.0f connections a second are admitted", rate); rate < usableRate || slowShare > 0.05 || !c.IsOverloaded() {
			t.Errorf("%.0f connections a second are admitted, %.2f of them slow, with IsOverloaded %t", rate, slowShare, c.IsOverloaded())
		}
		offerLoad(capacity/2, waitTimeout)
		if rate, _ := offerLoad(capacity/2, 5*time.Second); rate < capacity/2 || c.IsOverloaded() {
			t.Errorf("%.0f connections a second are admitted after the overload, with IsOverloaded %t", rate, c.IsOverloaded())
		}
	})
}

// The model is a queue with a utilization of 55% whose server stops for 30 ms of every 100.
func TestPausesOfAMachineWithIdleTimeDelayNoConnection(t *testing.T) {
	const period, pause, utilization = 100 * time.Millisecond, 30 * time.Millisecond, 0.55
	synctest.Test(t, func(t *testing.T) {
		var c Controller
		c.Start(t.Context(), 32, newCPUClock(3))
		c.ObserveCPULoad(100 * utilization)
		c.ObserveOpen("decoy", time.Millisecond)
		for startTime := time.Now(); time.Since(startTime) < time.Minute; time.Sleep(time.Millisecond) {
			arrivalTime := time.Now()
			if err := c.WaitForTurn(t.Context(), netip.IPv6Loopback(), waitTimeout); err != nil || time.Since(arrivalTime) > 0 {
				t.Fatalf("after %s, a connection waited %s with the error %v", arrivalTime.Sub(startTime), time.Since(arrivalTime), err)
			}
			// An open passes several queues, so it waits for twice the backlog of one.
			backlog := max(pause-time.Duration((1-utilization)*float64(time.Since(startTime)%period)), 0)
			c.ObserveOpen("decoy", time.Millisecond+2*backlog)
		}
	})
}

// The handshakes of new connections wait only for the log, and give most of the samples.
func TestStalledSessionsStopAdmissionOnASmallMachine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rate = 5
		var c Controller
		var admittedCount atomic.Int64
		var clients sync.WaitGroup
		c.Start(t.Context(), 1, newCPUClock(guaranteedCores/2))
		c.ObserveLogWait(time.Millisecond)
		c.ObserveCommitWait(netip.IPv6Loopback(), time.Millisecond)
		for index := range time.Minute / interval {
			for range 5 {
				c.ObserveLogWait(time.Millisecond)
			}
			for number := range byte(2) {
				c.ObserveLogWait(time.Second)
				c.ObserveCommitWait(netip.AddrFrom4([4]byte{198, 18, byte(index % 10), number}), time.Second)
			}
			if index%(time.Second/interval/rate) == 0 {
				clients.Go(func() {
					if c.WaitForTurn(t.Context(), netip.IPv6Loopback(), time.Second) == nil {
						admittedCount.Add(1)
					}
				})
			}
			time.Sleep(interval)
		}
		if clients.Wait(); admittedCount.Load() > guaranteedCount+3*rate {
			t.Errorf("%d of %d connections were admitted, expected at most %d", admittedCount.Load(), 60*rate, guaranteedCount+3*rate)
		}
		time.Sleep(5 * time.Second)
		for range 2 * initialAllowance {
			if err := c.WaitForTurn(t.Context(), netip.IPv6Loopback(), time.Second); err != nil {
				t.Fatalf("5 s after the stall, a connection got the error %v", err)
			}
		}
	})
}

func TestOverloadRefusesAConnectionBeforeItsClientsTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, startTime := Controller{allowance: stalledGain, gain: stalledGain}, time.Now()
		for range guaranteedCount {
			if err := c.WaitForTurn(t.Context(), netip.IPv6Loopback(), time.Second); err != nil {
				t.Fatalf("one of the first %d connections got the error %v", guaranteedCount, err)
			}
		}
		if err := c.WaitForTurn(t.Context(), netip.IPv6Loopback(), time.Second); !errors.Is(err, ErrOverloaded) || time.Since(startTime) != time.Second {
			t.Errorf("the error is %v after %s, expected a refusal after 1 s", err, time.Since(startTime))
		}
	})
}

func TestSlowCommitsOfOneSourceStopNoAdmission(t *testing.T) {
	var c Controller
	c.ObserveCommitWait(netip.IPv6Unspecified(), time.Millisecond)
	for range time.Minute / interval {
		for range 100 {
			c.ObserveCommitWait(netip.IPv6Loopback(), time.Second)
		}
		if c.finishInterval(1); c.gain != 0 {
			t.Fatalf("the gain is %.2f, expected no limit", c.gain)
		}
	}
}
