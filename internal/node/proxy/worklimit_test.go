package proxy

import (
	"context"
	"errors"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

const testWorkDuration = 10 * time.Millisecond

func getTestSource(index int) netip.Addr { return netip.AddrFrom4([4]byte{192, 0, 2, byte(index)}) }

func simulateWork() error {
	time.Sleep(testWorkDuration)
	return nil
}

func TestRepeatedWorkSharesHalfAProcessor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const duration = time.Minute
		ctx, cancel := context.WithTimeout(t.Context(), duration)
		defer cancel()
		var limiter workLimiter
		var connections sync.WaitGroup
		var workCounts [2]atomic.Int64
		for index, connectionCount := range []int{1, 50} {
			for range connectionCount {
				connections.Go(func() {
					for ctx.Err() == nil && limiter.runWork(ctx, getTestSource(index), simulateWork) == nil {
						workCounts[index].Add(1)
					}
				})
			}
		}
		time.Sleep(duration / 2)
		startTime := time.Now()
		if err := limiter.runWork(ctx, getTestSource(2), simulateWork); err != nil || time.Since(startTime) != testWorkDuration {
			t.Errorf("the work of another source took %v, expected %v; error %v", time.Since(startTime), testWorkDuration, err)
		}
		connections.Wait()
		expected := workAllowance + duration/workRecoveryFactor + (duration-workAllowance)/4
		for index := range workCounts {
			if used := time.Duration(workCounts[index].Load()) * testWorkDuration; (used - expected).Abs() > time.Second {
				t.Errorf("source %d used %v, expected %v", index, used, expected)
			}
		}
		time.Sleep(2 * workAllowance * workRecoveryFactor)
		if limiter.addRequest(getTestSource(3)); len(limiter.sources) != 1 {
			t.Errorf("the limiter has %d sources after their recovery, expected only the new one", len(limiter.sources))
		}
	})
}

func TestClosedConnectionStopsWaitingForWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var limiter workLimiter
		finish := make(chan error)
		go func() { _ = limiter.runWork(t.Context(), getTestSource(0), func() error { return <-finish }) }()
		synctest.Wait()
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		if err := limiter.runWork(ctx, getTestSource(0), simulateWork); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("the error is %v, expected that of the context", err)
		}
		close(finish)
		synctest.Wait()
		if debt := time.Until(limiter.sources[getTestSource(0)].recoveryTime); debt > 0 {
			t.Errorf("a pause of one hour left a debt of %v", debt)
		}
	})
}
