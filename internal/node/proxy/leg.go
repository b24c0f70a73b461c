package proxy

import (
	"context"
	"errors"
	"time"

	"decoysplice/internal/link"
	"decoysplice/internal/node/proxy/pool"
	"decoysplice/internal/protocol"
	"decoysplice/internal/session"
)

// outputBatchLimit bounds the outputs that one step of the machine takes. changeBatchLimit replaces it for those that share a commit.
const outputBatchLimit, changeBatchLimit = 8, 256

// leg is one decoy connection. It is guarded by the relay's mutex.
type leg struct {
	id         session.LegID
	request    pool.Request
	cancelOpen context.CancelFunc
	// excerptVersion, unless it is 0, ends the part of a pinned visit's log that the leg's slot must replay first.
	excerptVersion uint64
	lease          *pool.Lease // nil until the leg is open
	outbox         outbox
	// scheduleRead starts a reader. It is immutable once the first has started.
	scheduleRead func()
	// The counts include the messages of earlier owners, and inputs in the outbox.
	inputCount, outputCount int
	awaitsClaim, isRetained bool
	// isCommitted is set if the decoy keeps the output that follows the latest commit.
	isCommitted bool
	// retained holds the last inputs, for a successor. withheld holds those that wait for a commit.
	retained     []protocol.Message
	withheld     []withheldInput
	withheldSize int
	// lastOutput is the latest output with data. Only the packet splice needs it.
	lastOutput protocol.Message
	changes    legChanges
}

// openLeg opens l and starts to read from it.
func (r *relay) openLeg(ctx context.Context, l *leg) {
	defer r.recoverPanic()
	lease, err := r.openLease(ctx, r.addCallbacks(l.request))
	if err == nil && l.request.Binding.NeedsEarlierWrites {
		r.visit.member.KeepVisit()
	}
	if err == nil && l.excerptVersion > 0 {
		if err = r.replayEarlierConnections(ctx, lease, l.request.Binding, l.excerptVersion); err != nil {
			lease.Close()
		}
	}
	switch {
	case err != nil:
		r.reportLegClosed(l, err)
	case r.attachLease(l, lease):
		r.startReader(ctx, l)
	default:
		lease.Close()
	}
}

func (c *connection) openLease(ctx context.Context, request pool.Request) (*pool.Lease, error) {
	isFirst, startTime := request.Binding.Leg == 0, time.Now()
	if isFirst && c.visit.lease != nil {
		return c.visit.lease, nil
	}
	lease, err := c.server.decoys.Open(ctx, request)
	if isFirst && err == nil {
		c.server.pressure.ObserveOpen(lease.Decoy(), time.Since(startTime))
	}
	return lease, err
}

// addCallbacks completes a request, which is stored as plain data.
func (r *relay) addCallbacks(request pool.Request) pool.Request {
	request.EncodeHostKeys, request.GetRole, request.ListPasswords = r.encodeHostKeys, r.getRole, r.listDatabasePasswords
	request.HandleSuspicion = r.wakeMachine
	return request
}

func (r *relay) startReader(ctx context.Context, l *leg) {
	read := func() { r.readLeg(ctx, l) }
	l.scheduleRead = func() { r.server.workers.Go(read) }
	isEmpty := l.lease.NotifyReadable(l.scheduleRead)
	if !isEmpty {
		read()
	}
}

// readLeg reports the output of l until it has none left. It then writes the
// reply itself, which saves a goroutine switch.
func (r *relay) readLeg(ctx context.Context, l *leg) {
	defer r.recoverPanic()
	var buffer [outputBatchLimit]protocol.Message
	for {
		outputs, err := r.readOutputs(ctx, l, buffer[:0])
		if changeErr := r.commitChanges(ctx, l, outputs); changeErr != nil {
			outputs, err = nil, changeErr
		}
		isDrained, mustWrite := r.submitOutputs(l, outputs, err == nil)
		if mustWrite {
			r.writeOutbox(&r.outbox)
		}
		if err != nil {
			r.reportLegClosed(l, err)
		}
		if err != nil || isDrained {
			return
		}
	}
}

// readOutputs appends the outputs that have arrived, up to a limit.
func (r *relay) readOutputs(ctx context.Context, l *leg, outputs []protocol.Message) ([]protocol.Message, error) {
	err := r.socket.log.WaitOutputCapacity(ctx)
	if err != nil {
		return nil, err
	}
	for limit, size := outputBatchLimit, 0; len(outputs) == 0 || len(outputs) < limit && l.lease.HasBufferedMessage(); {
		output, err := l.lease.Read()
		if err != nil {
			return outputs, err
		}
		if outputs, size = append(outputs, output), size+output.Size(); size >= 2*protocol.MaxDataSize {
			break
		}
		if link.IsChangeMessage(output) {
			limit = changeBatchLimit
		}
	}
	return outputs, nil
}

func (r *relay) reportLegClosed(l *leg, err error) {
	switch {
	case errors.Is(err, link.ErrDetached):
	case errors.Is(err, link.ErrFenced):
		r.dropSession()
	default:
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
	r.installLeaseLocked(l, lease)
	r.stepLocked(func(time.Duration) { r.machine.HandleLegOpened(l.id, lease.Decoy()) })
	return true
}

func (r *relay) installLeaseLocked(l *leg, lease *pool.Lease) {
	l.lease = lease
	lease.KeepOutputFrom(l.outputCount)
	r.initializeChangesLocked(l)
	// A failed write is reported by Read, after the output that preceded it.
	r.initializeOutbox(&l.outbox, payloadConn{lease, r.connection}, func(size int, _ error) {
		r.unwrittenInputSize -= size
		r.stepLocked(func(time.Duration) { r.machine.HandleSent(l.id, size) })
	})
}

// submitOutputs reports outputs, and blocks while the leg's queue is full. If
// isDrained, the next output schedules a new reader. Only then can mustWrite be
// set, which makes the caller the writer of the attacker's outbox.
func (r *relay) submitOutputs(l *leg, outputs []protocol.Message, isOpen bool) (isDrained, mustWrite bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.waitUntilRunningLocked()
	hadWriter := r.outbox.hasWriter
	r.outbox.hasWriter = true
	r.stepLocked(func(now time.Duration) {
		for _, output := range outputs {
			r.handleOutputLocked(now, l, output)
		}
		if !l.isCommitted {
			l.lease.KeepOutputFrom(l.outputCount)
		}
	})
	isDrained = isOpen && !r.isOutputQueueFullLocked(l) && l.lease.NotifyReadable(l.scheduleRead)
	switch {
	case hadWriter:
	case r.outbox.isEmpty():
		r.outbox.hasWriter = false
	case isDrained:
		mustWrite = true
	default:
		r.server.workers.Go(r.outbox.writeAll)
	}
	for !isDrained && r.isOutputQueueFullLocked(l) {
		r.progress.Wait()
	}
	return isDrained, mustWrite
}

func (r *relay) handleOutputLocked(now time.Duration, l *leg, output protocol.Message) {
	if l.outputCount++; l.isCommitted {
		if r.commits.outputSize += output.Size(); r.commits.outputSize > uncommittedOutputLimit {
			r.socket.queue.isCommitDue.Store(true)
		}
	}
	if link.IsChangeMessage(output) {
		l.countChangeLocked(output)
		return
	}
	if l.changes.awaitsFirstChange() {
		l.changes.earlySize += output.Size()
	}
	if r.server.splicer != nil && len(output.Data) > 0 {
		l.lastOutput = output
	}
	r.machine.HandleOutput(now, l.id, output)
}

func (r *relay) isOutputQueueFullLocked(l *leg) bool {
	return r.closeReason == "" && r.machine.IsOutputQueueFull(l.id) && !l.changes.awaitsFirstChange()
}
