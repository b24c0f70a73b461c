package proxy

import (
	"context"
	"net/netip"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

type intakeResult struct{ delayedCount, refusedCount, otherRefusedCount int }

// offerConnections runs a minute of arrivals on 8 processors. One in a thousand
// is from another source than the rest.
func offerConnections(t *testing.T, rate, connectionCount int, getLatency func(index int) time.Duration) (result intakeResult) {
	synctest.Test(t, func(t *testing.T) {
		var i intake
		var mutex sync.Mutex
		var clients sync.WaitGroup
		i.start(t.Context(), 8, func() int { return connectionCount })
		i.observeOpen(time.Millisecond)
		for index := range 60 * rate {
			isOther, source := index%1000 == 999, netip.AddrFrom4([4]byte{198, 18, 0, 1})
			if isOther {
				source = source.Next()
			}
			clients.Go(func() {
				startTime := time.Now()
				err := i.waitForTurn(context.Background(), source)
				mutex.Lock()
				defer mutex.Unlock()
				if time.Since(startTime) > 0 {
					result.delayedCount++
				}
				switch {
				case err == nil:
					i.observeOpen(getLatency(index))
				case isOther:
					result.otherRefusedCount++
				default:
					result.refusedCount++
				}
			})
			time.Sleep(time.Second / time.Duration(rate))
		}
		clients.Wait()
	})
	return result
}

func TestIntakeDelaysNothingAtThePeak(t *testing.T) {
	const rate = 175
	result := offerConnections(t, rate, 2500, func(index int) time.Duration {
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
	if result := offerConnections(t, 2000, 2500, func(int) time.Duration { return time.Millisecond }); result.refusedCount > 0 || result.delayedCount > 5000 {
		t.Errorf("the result is %+v, expected only a short initial delay", result)
	}
}

func TestOverloadRefusesTheHeaviestSource(t *testing.T) {
	result := offerConnections(t, 200, 2500, func(int) time.Duration { return 200 * time.Millisecond })
	if result.refusedCount < 10_000 || result.otherRefusedCount > 0 {
		t.Errorf("the result is %+v, expected refusals of the heavy source alone", result)
	}
}
