package writer

import (
	"context"
	"maps"
	"math"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"decoysplice/internal/base/fairshare"
)

const (
	// The limit on a source's rate, in bytes per second, falls geometrically
	// from maxSourceRate to minSourceRate as disk pressure rises.
	maxSourceRate = 8 << 20
	minSourceRate = 8 << 10
	// sourceBurst is how far a source may run ahead of its rate.
	sourceBurst = 2 * time.Second
	// maxAdmissionDelay is the delay from which a source gets no new stream. Each connection can
	// add a receive buffer to the log before its first wait.
	maxAdmissionDelay = 10 * time.Second
	// sourceSweepInterval is the period at which sources without streams and debt are removed.
	sourceSweepInterval = time.Minute
)

// throttle gives all source addresses the same rate limit while the capture
// nodes are short of space, so the heaviest sources are slowed first.
type throttle struct {
	// pressure is as in transport.Ack. At 0 there is no limit.
	pressure  atomic.Uint32
	mutex     sync.Mutex
	sources   map[netip.Addr]*source
	sweepTime time.Time
}

// source is shared by the open streams of one address, and outlives them until its paidTime.
// throttle.mutex guards it.
type source struct {
	address     netip.Addr
	streamCount int
	// paidTime is when the rate limit will have covered all charged bytes.
	paidTime time.Time
}

func (t *throttle) acquireSource(address netip.Addr) *source {
	address = fairshare.GetSourceKey(address)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.sources == nil {
		t.sources = make(map[netip.Addr]*source)
	}
	if t.sources[address] == nil {
		t.sources[address] = &source{address: address}
	}
	t.sources[address].streamCount++
	return t.sources[address]
}

func (t *throttle) releaseSource(released *source) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := time.Now()
	isUnused := func(_ netip.Addr, other *source) bool { return other.streamCount == 0 && !other.paidTime.After(now) }
	if released.streamCount--; isUnused(released.address, released) {
		delete(t.sources, released.address)
	}
	if now.Sub(t.sweepTime) >= sourceSweepInterval {
		t.sweepTime = now
		maps.DeleteFunc(t.sources, isUnused)
	}
}

// AdmitsSource is false while space is low and address is far ahead of its rate limit.
func (w *Writer) AdmitsSource(address netip.Addr) bool {
	if w.throttle.pressure.Load() == 0 {
		return true
	}
	limited := w.throttle.acquireSource(address)
	defer w.throttle.releaseSource(limited)
	return w.throttle.computeDelay(limited) < maxAdmissionDelay
}

func (t *throttle) addUsage(charged *source, byteCount int, now time.Time) {
	pressure := t.pressure.Load()
	if pressure == 0 || charged == nil {
		return
	}
	rate := maxSourceRate * math.Pow(float64(minSourceRate)/maxSourceRate, float64(pressure)/math.MaxUint8)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if charged.paidTime.Before(now) {
		charged.paidTime = now
	}
	charged.paidTime = charged.paidTime.Add(time.Duration(float64(byteCount) / rate * float64(time.Second)))
}

// computeDelay returns how long limited must wait, if the result is positive.
func (t *throttle) computeDelay(limited *source) time.Duration {
	if t.pressure.Load() == 0 || limited == nil {
		return 0
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return time.Until(limited.paidTime.Add(-sourceBurst))
}

func (w *Writer) waitForSource(ctx context.Context, limited *source) error {
	// Short waits let a source resume soon after the pressure ends.
	const maxWait = 250 * time.Millisecond
	for delay := w.throttle.computeDelay(limited); delay > 0; delay = w.throttle.computeDelay(limited) {
		select {
		case <-time.After(min(delay, maxWait)):
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-w.done:
			return ErrClosed
		}
	}
	return nil
}
