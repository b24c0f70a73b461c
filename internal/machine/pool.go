package machine

import (
	"context"
	"io"
	"log/slog"
	"sync"
	"time"
)

const (
	// refillConcurrency bounds the CPU that refilling takes from live sessions.
	refillConcurrency = 2
	refillRetryDelay  = time.Second
)

// warmPool keeps unused slots ready. A slot never returns to it.
type warmPool[Slot io.Closer] struct {
	start func(context.Context) (Slot, error)
	ready chan Slot
	// vacancies holds one value for each slot that is neither ready nor starting.
	vacancies chan struct{}
	cancel    context.CancelFunc
	workers   sync.WaitGroup
}

// newWarmPool starts the first slot itself, to report a host that cannot.
func newWarmPool[Slot io.Closer](size int, start func(context.Context) (Slot, error)) (*warmPool[Slot], error) {
	first, err := start(context.Background())
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	p := &warmPool[Slot]{start: start, ready: make(chan Slot, size), vacancies: make(chan struct{}, size), cancel: cancel}
	p.ready <- first
	for range size - 1 {
		p.vacancies <- struct{}{}
	}
	for range refillConcurrency {
		p.workers.Go(func() { p.refill(ctx) })
	}
	return p, nil
}

func (p *warmPool[Slot]) refill(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-p.vacancies:
		}
		slot, err := p.start(ctx)
		if err == nil {
			p.ready <- slot
			continue
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(refillRetryDelay):
			slog.Error("cannot start a slot", "error", err)
			p.vacancies <- struct{}{}
		}
	}
}

// take returns a ready slot, or else starts one.
func (p *warmPool[Slot]) take(ctx context.Context) (Slot, error) {
	select {
	case slot := <-p.ready:
		p.vacancies <- struct{}{}
		return slot, nil
	default:
		return p.start(ctx)
	}
}

func (p *warmPool[Slot]) close() {
	p.cancel()
	p.workers.Wait()
	for {
		select {
		case slot := <-p.ready:
			slot.Close()
		default:
			return
		}
	}
}
