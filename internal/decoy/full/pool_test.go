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

func TestPoolRefillsAfterFailuresAndNeverReuses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size = 3
		var liveCount atomic.Int32
		var failing atomic.Bool
		pool, err := newWarmPool(size, size, func(context.Context, bool) (*countedSlot, error) {
			if time.Sleep(time.Millisecond); failing.Load() {
				return nil, errors.New("injected failure")
			}
			liveCount.Add(1)
			return &countedSlot{liveCount: &liveCount}, nil
		})
		testenv.RequireNoError(t, err)
		takeSlots := func(count int, expectedLiveCount int32) {
			var takers sync.WaitGroup
			for range count {
				takers.Go(func() {
					slot, err := pool.take(t.Context())
					if err != nil || slot.taken.Swap(true) {
						t.Errorf("take returned a used slot or the error %v", err)
						return
					}
					slot.Close()
				})
			}
			takers.Wait()
			if time.Sleep(3 * refillRetryDelay); liveCount.Load() != expectedLiveCount {
				t.Errorf("%d slots are live, expected %d", liveCount.Load(), expectedLiveCount)
			}
		}
		takeSlots(20, size)
		failing.Store(true)
		takeSlots(size, 0)
		failing.Store(false)
		takeSlots(1, size)
		pool.close()
		takeSlots(0, 0)
	})
}

func TestPoolGrowsWithBurstsAndShrinksAfterwards(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const minSize, maxSize, burstSize = 2, 16, 12
		var liveCount, missCount atomic.Int32
		pool, err := newWarmPool(minSize, maxSize, func(ctx context.Context, _ bool) (*countedSlot, error) {
			if isRefill := ctx != t.Context(); isRefill {
				time.Sleep(10 * time.Millisecond)
			} else {
				missCount.Add(1)
			}
			liveCount.Add(1)
			return &countedSlot{liveCount: &liveCount}, nil
		})
		testenv.RequireNoError(t, err)
		defer pool.close()
		takeBurst := func(count int) {
			missCount.Store(0)
			for range count {
				slot, err := pool.take(t.Context())
				testenv.RequireNoError(t, err)
				slot.Close()
			}
			time.Sleep(time.Second)
		}
		takeBurst(burstSize)
		if takeBurst(burstSize); missCount.Load() != 0 {
			t.Errorf("%d takes of a repeated burst found no slot", missCount.Load())
		}
		if takeBurst(10 * maxSize); liveCount.Load() != maxSize {
			t.Errorf("%d slots are live after a large burst, expected %d", liveCount.Load(), maxSize)
		}
		for range maxSize * shrinkInterval / time.Second {
			takeBurst(1)
		}
		if liveCount.Load() != minSize {
			t.Errorf("%d slots are live at low demand, expected %d", liveCount.Load(), minSize)
		}
	})
}
