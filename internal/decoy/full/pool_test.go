package full

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"decoysplice/internal/base/testenv"
)

type countedSlot struct {
	liveCount *atomic.Int32
	taken     atomic.Bool
}

func (s *countedSlot) Close() error {
	s.liveCount.Add(-1)
	return nil
}

// startCountedPool returns a full pool whose starts take a second, and fail while failing is set.
func startCountedPool(t *testing.T, sizes poolSizes) (pool *warmPool[*countedSlot], liveCount *atomic.Int32, failing *atomic.Bool) {
	liveCount, failing = new(atomic.Int32), new(atomic.Bool)
	pool, err := newWarmPool(sizes, func(context.Context) (*countedSlot, error) {
		time.Sleep(time.Second)
		if failing.Load() {
			return nil, errors.New("injected failure")
		}
		liveCount.Add(1)
		return &countedSlot{liveCount: liveCount}, nil
	})
	testenv.RequireNoError(t, err)
	t.Cleanup(pool.close)
	time.Sleep(time.Minute)
	return pool, liveCount, failing
}

func expectLiveCount(t *testing.T, liveCount *atomic.Int32, expected int32) {
	t.Helper()
	if actual := liveCount.Load(); actual != expected {
		t.Errorf("%d slots are live, expected %d", actual, expected)
	}
}

func TestPoolRefillsAfterFailures(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool, liveCount, failing := startCountedPool(t, poolSizes{reserve: 3})
		failing.Store(true)
		for range 3 {
			slot, err := pool.take(t.Context())
			testenv.RequireNoError(t, err)
			slot.Close()
		}
		_, takeErr := pool.take(t.Context())
		_, spareErr := pool.takeSpare(t.Context(), nil)
		if takeErr == nil || spareErr == nil {
			t.Errorf("the errors are %v and %v, expected the injected failure", takeErr, spareErr)
		}
		failing.Store(false)
		time.Sleep(time.Minute)
		expectLiveCount(t, liveCount, 3)
		pool.close()
		expectLiveCount(t, liveCount, 0)
	})
}

func TestSpeculationLeavesTheReserve(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool, _, _ := startCountedPool(t, poolSizes{reserve: 2, spare: 1})
		var takers sync.WaitGroup
		expectUnused := func(slot *countedSlot, err error) {
			if err != nil {
				t.Error(err)
				return
			}
			wasTaken := slot.taken.Swap(true)
			if wasTaken {
				t.Error("the pool returned a slot twice")
			}
		}
		for range 20 {
			takers.Go(func() { expectUnused(pool.takeSpare(t.Context(), nil)) })
		}
		synctest.Wait()
		claimed, startTime := make(chan struct{}), time.Now()
		close(claimed)
		expectUnused(pool.take(t.Context()))
		expectUnused(pool.takeSpare(t.Context(), claimed))
		if delay := time.Since(startTime); delay != 0 {
			t.Errorf("an escalated and a claimed session waited %s behind speculation", delay)
		}
		takers.Wait()
	})
}

func TestPoolKeepsResetSlotsUpToItsLimitAndShrinks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool, liveCount, _ := startCountedPool(t, poolSizes{reserve: 2, spare: 1, limit: 10})
		for range 20 {
			liveCount.Add(1)
			testenv.RequireNoError(t, pool.putBack(&countedSlot{liveCount: liveCount}))
		}
		expectLiveCount(t, liveCount, 10)
		time.Sleep(10 * shrinkInterval)
		expectLiveCount(t, liveCount, 3)
	})
}

func TestPoolFollowsDemand(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool, liveCount, _ := startCountedPool(t, poolSizes{reserve: 8, spare: 4, limit: shellPoolLimit})
		takeSlots := func(count int, interval time.Duration) (waitTime time.Duration) {
			for range count {
				startTime := time.Now()
				slot, err := pool.take(t.Context())
				testenv.RequireNoError(t, err)
				waitTime += time.Since(startTime)
				slot.Close()
				time.Sleep(interval)
			}
			return waitTime
		}
		if waitTime := takeSlots(200, time.Second/4); waitTime != 0 {
			t.Errorf("4 takes a second waited %s in all, expected 0", waitTime)
		}
		takeSlots(20, 0)
		time.Sleep(shrinkInterval / 4)
		if waitTime := takeSlots(20, 0); waitTime != 0 {
			t.Errorf("a repeated burst waited %s in all, expected 0", waitTime)
		}
		time.Sleep(10 * shrinkInterval)
		expectLiveCount(t, liveCount, 12)
	})
}

func TestEmptyPoolServesTheFirstSlotThatStarts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool, _, _ := startCountedPool(t, poolSizes{reserve: 1})
		_, err := pool.take(t.Context())
		testenv.RequireNoError(t, err)
		const remainingTime = 10 * time.Millisecond
		time.Sleep(refillDelay + time.Second - remainingTime)
		startTime := time.Now()
		_, err = pool.take(t.Context())
		testenv.RequireNoError(t, err)
		if waitTime := time.Since(startTime); waitTime != remainingTime {
			t.Errorf("the take waited %s, expected %s", waitTime, remainingTime)
		}
	})
}

func TestOverloadedPoolServesTakersLongBeforeTheirTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const startTime, timeout, takerCount = 100 * time.Millisecond, 5 * time.Second, 1200
		processor := make(chan struct{}, 1)
		pool, err := newWarmPool(poolSizes{reserve: 1}, func(context.Context) (*countedSlot, error) {
			processor <- struct{}{}
			time.Sleep(startTime)
			<-processor
			return &countedSlot{liveCount: new(atomic.Int32)}, nil
		})
		testenv.RequireNoError(t, err)
		defer pool.close()
		var promptCount atomic.Int32
		var takers sync.WaitGroup
		for range takerCount { // twice the capacity
			takers.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), timeout)
				defer cancel()
				takeTime := time.Now()
				if _, err := pool.take(ctx); err == nil && time.Since(takeTime) < timeout/5 {
					promptCount.Add(1)
				}
			})
			time.Sleep(startTime / 2)
		}
		takers.Wait()
		if count, expected := promptCount.Load(), int32(takerCount/2*9/10); count < expected {
			t.Errorf("%d takers got a slot within %s, expected at least %d", count, timeout/5, expected)
		}
	})
}
