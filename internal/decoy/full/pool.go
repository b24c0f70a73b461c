package full

import (
	"context"
	"io"
	"log/slog"
	"runtime"
	"slices"
	"sync"
	"time"

	"decoysplice/internal/base/sleep"
)

const (
	// The concurrency of refilling rises with the peak backlog, since a start mostly waits for the
	// kernel. Its maximum bounds the CPU that refilling takes from live sessions.
	minRefillConcurrency, maxRefillConcurrency = 2, 6
	// maxGrowthFactor bounds the size that demand gives a pool, as a multiple of its reserve and spare slots.
	maxGrowthFactor = 3
	// refillDelay lets the handoff that took a slot finish, and another session return
	// one, before a replacement starts.
	refillDelay      = 100 * time.Millisecond
	refillRetryDelay = time.Second
	// shrinkInterval is the time in which a pool loses half of the slots that it did not need.
	shrinkInterval = 30 * time.Second
)

// poolSizes holds the numbers of ready slots of a pool.
type poolSizes struct {
	// reserve is kept for sessions whose attacker waits.
	reserve int
	// spare is kept besides, for speculation.
	spare int
	// limit bounds the growth through demand and through slots that are put back.
	limit int
}

// warmPool keeps slots ready.
type warmPool[Slot io.Closer] struct {
	start   func(context.Context) (Slot, error)
	sizes   poolSizes
	ctx     context.Context
	cancel  context.CancelFunc
	workers sync.WaitGroup

	mutex sync.Mutex
	// ready has the slots that were never used first.
	ready []Slot
	// waiters are the speculative takers that found only the reserve, oldest first.
	waiters []chan startResult[Slot]
	// urgentWaiters are the takers that found no slot while their attacker waits, oldest first.
	// The newest is served first: in an overload, the oldest would time out during its replay.
	urgentWaiters []chan startResult[Slot]
	startingCount int
	// backlogCount counts the slots that were taken and are not yet replaced: the rate of demand
	// times the latency of a refill. peakBacklogCount is its maximum, which each shrink halves.
	backlogCount, peakBacklogCount int
	// refillTimer is not nil while a refill is scheduled.
	refillTimer *time.Timer
	// minReadyCount is the minimum since the last shrink.
	minReadyCount int
}

type startResult[Slot any] struct {
	slot Slot
	err  error
}

// newWarmPool starts the first slot itself, to report a host that cannot.
func newWarmPool[Slot io.Closer](sizes poolSizes, start func(context.Context) (Slot, error)) (*warmPool[Slot], error) {
	first, err := start(context.Background())
	if err != nil {
		return nil, err
	}
	p := &warmPool[Slot]{start: start, sizes: sizes, ready: []Slot{first}}
	p.ctx, p.cancel = context.WithCancel(context.Background())
	p.workers.Go(func() {
		for sleep.For(p.ctx, shrinkInterval) {
			p.closeSlots(p.removeSurplus())
		}
	})
	p.refill()
	return p, nil
}

func (p *warmPool[Slot]) refill() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.refillTimer = nil
	p.refillLocked()
}

func (p *warmPool[Slot]) scheduleRefillLocked(delay time.Duration) {
	if p.refillTimer == nil && p.countMissingLocked() > 0 {
		p.refillTimer = time.AfterFunc(delay, p.refill)
	}
}

// getTargetSizeLocked returns twice the peak backlog, within the bounds of p.sizes.
func (p *warmPool[Slot]) getTargetSizeLocked() int {
	minSize := p.sizes.reserve + p.sizes.spare
	return max(minSize, min(2*p.peakBacklogCount, maxGrowthFactor*minSize, p.sizes.limit))
}

func (p *warmPool[Slot]) addBacklogLocked(delta int) {
	p.backlogCount = min(max(p.backlogCount+delta, 0), p.getTargetSizeLocked())
	p.peakBacklogCount = max(p.peakBacklogCount, p.backlogCount)
}

func (p *warmPool[Slot]) countMissingLocked() int {
	return p.getTargetSizeLocked() + len(p.waiters) + len(p.urgentWaiters) - len(p.ready) - p.startingCount
}

func (p *warmPool[Slot]) refillLocked() {
	concurrency := min(max(p.peakBacklogCount/2, minRefillConcurrency), maxRefillConcurrency) + min(len(p.urgentWaiters), runtime.NumCPU())
	for p.ctx.Err() == nil && p.startingCount < concurrency && p.countMissingLocked() > 0 {
		p.startingCount++
		p.workers.Go(p.addNewSlot)
	}
}

func (p *warmPool[Slot]) addNewSlot() {
	slot, err := p.start(p.ctx)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.startingCount--
	if err == nil {
		p.ready = slices.Insert(p.ready, 0, slot)
		p.addBacklogLocked(-1)
		p.serveWaitersLocked()
		p.refillLocked()
		return
	}
	for _, waiter := range p.waiters {
		waiter <- startResult[Slot]{err: err}
	}
	p.waiters = nil
	if len(p.urgentWaiters) > 0 {
		p.urgentWaiters[0] <- startResult[Slot]{err: err}
		p.urgentWaiters = p.urgentWaiters[1:]
	}
	if p.ctx.Err() == nil {
		slog.Error("cannot start a slot", "error", err)
		p.scheduleRefillLocked(refillRetryDelay)
	}
}

func (p *warmPool[Slot]) serveWaitersLocked() {
	for len(p.urgentWaiters) > 0 && len(p.ready) > 0 {
		newestIndex := len(p.urgentWaiters) - 1
		p.urgentWaiters[newestIndex] <- startResult[Slot]{slot: p.takeLocked(0)}
		p.urgentWaiters = p.urgentWaiters[:newestIndex]
	}
	for len(p.waiters) > 0 && len(p.ready) > p.sizes.reserve {
		waiter := p.waiters[0]
		p.waiters = p.waiters[1:]
		waiter <- startResult[Slot]{slot: p.takeLocked(len(p.ready) - 1)}
	}
}

func (p *warmPool[Slot]) takeLocked(index int) Slot {
	p.addBacklogLocked(1)
	return p.removeLocked(index)
}

func (p *warmPool[Slot]) removeLocked(index int) Slot {
	slot := p.ready[index]
	p.ready = slices.Delete(p.ready, index, index+1)
	p.minReadyCount = min(p.minReadyCount, len(p.ready))
	p.scheduleRefillLocked(refillDelay)
	return slot
}

// take returns a slot for a session whose attacker waits. If none is ready, it starts
// one, and returns the first that any start or reset provides.
func (p *warmPool[Slot]) take(ctx context.Context) (Slot, error) {
	result, _ := p.awaitSlot(ctx, &p.urgentWaiters, nil)
	return result.slot, result.err
}

// takeSpare waits for a slot beyond the reserve. Once claimed is closed, it acts as take.
func (p *warmPool[Slot]) takeSpare(ctx context.Context, claimed <-chan struct{}) (Slot, error) {
	if result, hasResult := p.awaitSlot(ctx, &p.waiters, claimed); hasResult {
		return result.slot, result.err
	}
	return p.take(ctx)
}

// awaitSlot waits in queue, which is a field of p. It has no result if claimed is closed first.
func (p *warmPool[Slot]) awaitSlot(ctx context.Context, queue *[]chan startResult[Slot], claimed <-chan struct{}) (result startResult[Slot], hasResult bool) {
	waiter := make(chan startResult[Slot], 1)
	p.mutex.Lock()
	*queue = append(*queue, waiter)
	p.serveWaitersLocked()
	if len(*queue) > 0 {
		p.refillLocked()
	}
	p.mutex.Unlock()
	select {
	case result = <-waiter:
		return result, true
	case <-claimed:
	case <-ctx.Done():
		result.err = ctx.Err()
	case <-p.ctx.Done():
		result.err = p.ctx.Err()
	}
	p.mutex.Lock()
	*queue = slices.DeleteFunc(*queue, func(other chan startResult[Slot]) bool { return other == waiter })
	p.mutex.Unlock()
	if len(waiter) > 0 {
		return <-waiter, true
	}
	return result, result.err != nil
}

// putBack adds a slot that has been reset, or closes it if the pool is full or closed.
func (p *warmPool[Slot]) putBack(slot Slot) error {
	p.mutex.Lock()
	if p.ctx.Err() != nil || len(p.ready) >= p.sizes.limit {
		p.mutex.Unlock()
		return slot.Close()
	}
	defer p.mutex.Unlock()
	p.ready = append(p.ready, slot)
	p.addBacklogLocked(-1)
	p.serveWaitersLocked()
	return nil
}

func (p *warmPool[Slot]) removeSurplus() (surplus []Slot) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.peakBacklogCount = max(p.peakBacklogCount/2, p.backlogCount)
	for range (p.minReadyCount - p.getTargetSizeLocked() + 1) / 2 {
		surplus = append(surplus, p.removeLocked(len(p.ready)-1))
	}
	p.minReadyCount = len(p.ready)
	return surplus
}

func (p *warmPool[Slot]) closeSlots(slots []Slot) {
	for _, slot := range slots {
		slot.Close()
	}
}

func (p *warmPool[Slot]) close() {
	p.mutex.Lock()
	p.cancel()
	p.mutex.Unlock()
	p.workers.Wait()
	p.mutex.Lock()
	ready := p.ready
	p.ready = nil
	p.mutex.Unlock()
	for _, slot := range ready {
		p.workers.Go(func() { slot.Close() })
	}
	p.workers.Wait()
}
