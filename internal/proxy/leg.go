package proxy

import (
	"context"
	"errors"
	"time"

	"decoysplice/internal/decoy"
	"decoysplice/internal/link"
	"decoysplice/internal/pool"
	"decoysplice/internal/protocol"
	"decoysplice/internal/session"
)

// leg is one decoy connection. It is guarded by the relay's mutex.
type leg struct {
	id          session.LegID
	cancelOpen  context.CancelFunc
	lease       *pool.Lease // nil until the leg is open
	outbox      outbox
	outputCount int
	// lastOutput is the latest output with data. Only the packet splice needs it.
	lastOutput protocol.Message
}

// runLeg opens l and reports its output until it closes.
func (r *relay) runLeg(ctx context.Context, l *leg, request pool.Request) {
	defer r.recoverPanic()
	if request.Tier == decoy.Full {
		request.HandleSuspicion = func() {
			defer r.recoverPanic()
			r.step(func(time.Duration) {})
		}
	}
	startTime := time.Now()
	lease, err := r.server.decoys.Open(ctx, request)
	if err == nil && request.Tier == decoy.Cheap {
		r.server.congestion.observeOpen(time.Since(startTime))
	}
	if err == nil && !r.attachLease(l, lease) {
		lease.Close()
		return
	}
	for err == nil {
		var output protocol.Message
		if output, err = lease.Read(); err == nil {
			r.submitOutput(l, output)
			err = r.socket.log.WaitCapacity(ctx)
		}
	}
	if !errors.Is(err, link.ErrDetached) {
		r.step(func(now time.Duration) { r.machine.HandleLegClosed(now, l.id, err) })
	}
}

// attachLease reports false if l was closed while it was being opened.
func (r *relay) attachLease(l *leg, lease *pool.Lease) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.legs[l.id] == nil {
		return false
	}
	l.lease = lease
	// A failed write is reported by Read, after the output that preceded it.
	l.outbox = outbox{conn: lease, handleWritten: func(size int, _ error) {
		r.stepLocked(func(time.Duration) { r.machine.HandleSent(l.id, size) })
	}}
	r.stepLocked(func(time.Duration) { r.machine.HandleLegOpened(l.id, lease.Decoy()) })
	return true
}

// submitOutput reports output, and blocks while the leg's queue is full.
func (r *relay) submitOutput(l *leg, output protocol.Message) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if l.outputCount++; r.server.splicer != nil && len(output.Data) > 0 {
		l.lastOutput = output
	}
	r.stepLocked(func(now time.Duration) { r.machine.HandleOutput(now, l.id, output) })
	for r.closeReason == "" && r.machine.IsOutputQueueFull(l.id) {
		r.progress.Wait()
	}
}
