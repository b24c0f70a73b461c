package audit

import (
	"context"
	"sync"
)

// Group holds the recorders that report to one host. The zero value is empty, and is safe for concurrent use.
type Group struct{ recorders sync.Map }

// Flush returns when each recorder has reported what its sandbox has done so far, or when ctx ends.
func (g *Group) Flush(ctx context.Context) {
	var flushes sync.WaitGroup
	for key := range g.recorders.Range {
		flushes.Go(func() { key.(*Recorder).flush(ctx) })
	}
	flushes.Wait()
}

func (r *Recorder) flush(ctx context.Context) {
	finished := make(chan struct{})
	select {
	case r.flushRequests <- finished:
	case <-r.workerFinished:
		return
	case <-ctx.Done():
	}
	select {
	case <-finished:
	case <-ctx.Done():
	}
}
