package full

import (
	"context"
	"io"
	"log/slog"
	"sync"
	"time"

	"decoysplice/internal/base/sleep"
)

const (
	// refillConcurrency bounds the CPU that refilling takes from live sessions.
	refillConcurrency = 2
	// refillDelay lets the handoff that took a slot finish before its replacement
	// starts.
	refillDelay      = 20 * time.Millisecond
	refillRetryDelay = time.Second
	// shrinkInterval is the time in which a pool that has grown loses one slot.
	shrinkInterval = 15 * time.Second
)

// startFunc starts a slot. isBackground means that it may run at low priority.
type startFunc[Slot any] func(ctx context.Context, isBackground bool) (Slot, error)

// warmPool keeps unused slots ready. A slot never returns to it. It grows by one
// slot for each take that finds it at most half full, and shrinks by not
// replacing a taken slot.
type warmPool[Slot io.Closer] struct {
	start   startFunc[Slot]
	minSize int
	ready   chan Slot // its capacity is the maximum size
	// vacancies holds the start time of each slot that is neither ready nor starting.
	vacancies chan time.Time
	cancel    context.CancelFunc
	workers   sync.WaitGroup

	mutex      sync.Mutex
	size       int
	shrinkTime time.Time
}

// newWarmPool starts the first slot itself, to report a host that cannot.
func newWarmPool[Slot io.Closer](minSize, maxSize int, start startFunc[Slot]) (*warmPool[Slot], error) {
	first, err := start(context.Background(), false)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	p := &warmPool[Slot]{
		start: start, minSize: minSize, size: minSize, cancel: cancel,
		ready: make(chan Slot, maxSize), vacancies: make(chan time.Time, maxSize),
	}
	p.ready <- first
	for range minSize - 1 {
		p.vacancies <- time.Now()
	}
	for range refillConcurrency {
		p.workers.Go(func() { p.refill(ctx) })
	}
	return p, nil
}

func (p *warmPool[Slot]) refill(ctx context.Context) {
	for {
		var startTime time.Time
		select {
		case <-ctx.Done():
			return
		case startTime = <-p.vacancies:
		}
		if !sleep.For(ctx, time.Until(startTime)) {
			return
		}
		// On a saturated host a background start is so slow that the pool would
		// drain, so only a pool that has not had to grow uses one.
		if slot, err := p.start(ctx, p.hasSpareSlots()); err == nil {
			p.ready <- slot
		} else if ctx.Err() == nil {
			slog.Error("cannot start a slot", "error", err)
			p.vacancies <- time.Now().Add(refillRetryDelay)
		}
	}
}

// take returns a ready slot, or else starts one.
func (p *warmPool[Slot]) take(ctx context.Context) (Slot, error) {
	p.growIfLow()
	select {
	case slot := <-p.ready:
		if !p.shrinkIfDue() {
			p.vacancies <- time.Now().Add(refillDelay)
		}
		return slot, nil
	default:
		return p.start(ctx, false)
	}
}

func (p *warmPool[Slot]) hasSpareSlots() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.size == p.minSize && 2*len(p.ready) >= p.size
}

func (p *warmPool[Slot]) growIfLow() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if 2*len(p.ready) > p.size {
		return
	}
	p.shrinkTime = time.Now().Add(shrinkInterval)
	if p.size < cap(p.ready) {
		p.size++
		p.vacancies <- time.Now()
	}
}

func (p *warmPool[Slot]) shrinkIfDue() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.size == p.minSize || time.Now().Before(p.shrinkTime) {
		return false
	}
	p.size, p.shrinkTime = p.size-1, p.shrinkTime.Add(shrinkInterval)
	return true
}

func (p *warmPool[Slot]) close() {
	p.cancel()
	p.workers.Wait()
	for {
		select {
		case slot := <-p.ready:
			p.workers.Go(func() { slot.Close() })
		default:
			p.workers.Wait()
			return
		}
	}
}
