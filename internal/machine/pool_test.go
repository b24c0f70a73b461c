package machine

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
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
		pool, err := newWarmPool(size, func(context.Context) (*countedSlot, error) {
			if time.Sleep(time.Millisecond); failing.Load() {
				return nil, errors.New("injected failure")
			}
			liveCount.Add(1)
			return &countedSlot{liveCount: &liveCount}, nil
		})
		requireNoError(t, err)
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
