package proxy

import (
	"context"
	"maps"
	"net/netip"
	"sync"
	"time"

	"decoysplice/internal/protocol"
)

const (
	// A source may use workAllowance of processor time at once. It returns at
	// 1/workRecoveryFactor of real time.
	workAllowance      = 2 * time.Second
	workRecoveryFactor = 100
	// maxWorkCharge keeps a pause of the process from counting as work.
	maxWorkCharge     = 250 * time.Millisecond
	workSweepInterval = time.Minute
)

// workLimiter runs one operation of each source at a time. Sources without
// allowance take turns on half of one processor.
type workLimiter struct {
	mutex sync.Mutex
	// sources outlive connections, so that reconnecting restores nothing.
	sources      map[netip.Addr]*workSource
	excessPermit permit
	sweepTime    time.Time
}

type workSource struct {
	permit permit
	// requestCount is guarded by the limiter's mutex.
	requestCount int
	// recoveryTime is when the allowance will be complete. Only the holder of permit changes it.
	recoveryTime time.Time
}

// permit has one holder, and is granted in the order of the requests.
type permit chan struct{}

func (p permit) acquire(ctx context.Context) error {
	select {
	case p <- struct{}{}:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (p permit) release() { <-p }

func (l *workLimiter) addRequest(address netip.Addr) *workSource {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.sources == nil {
		l.sources, l.excessPermit = map[netip.Addr]*workSource{}, make(permit, 1)
	}
	if now := time.Now(); now.Sub(l.sweepTime) > workSweepInterval {
		l.sweepTime = now
		maps.DeleteFunc(l.sources, func(_ netip.Addr, source *workSource) bool {
			return source.requestCount == 0 && source.recoveryTime.Before(now)
		})
	}
	if l.sources[address] == nil {
		l.sources[address] = &workSource{permit: make(permit, 1)}
	}
	l.sources[address].requestCount++
	return l.sources[address]
}

func (l *workLimiter) removeRequest(source *workSource) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	source.requestCount--
}

func (l *workLimiter) runWork(ctx context.Context, address netip.Addr, work func() error) error {
	source := l.addRequest(address)
	defer l.removeRequest(source)
	if err := source.permit.acquire(ctx); err != nil {
		return err
	}
	defer source.permit.release()
	debt := max(time.Until(source.recoveryTime), 0)
	isExcess := debt >= workAllowance*workRecoveryFactor
	if isExcess {
		if err := l.excessPermit.acquire(ctx); err != nil {
			return err
		}
	}
	defer func(startTime time.Time) {
		if charge := min(time.Since(startTime), maxWorkCharge); isExcess {
			time.AfterFunc(charge, l.excessPermit.release)
		} else {
			source.recoveryTime = startTime.Add(debt + charge*workRecoveryFactor)
		}
	}(time.Now())
	return work()
}

var _ protocol.WorkLimiter = (*connection)(nil)

// RunLimitedWork implements protocol.WorkLimiter.
func (c *connection) RunLimitedWork(work func() error) (err error) {
	c.ParkDuring(func() { err = c.server.work.runWork(c.socket.ctx, c.getSourceKey(), work) })
	return err
}
