package proxy

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"decoysplice/internal/base/sleep"
	"decoysplice/internal/base/snapshot"
	"decoysplice/internal/link"
	"decoysplice/internal/node/proxy/pool"
	"decoysplice/internal/protocol"
	"decoysplice/internal/session"
	"decoysplice/internal/visit"
)

// A successor continues a leg only if its decoy has no input beyond the checkpoint. Other legs fail, and a replay
// replaces them. Where that is impossible or would repeat a write, an input waits for the commit that includes it.

const (
	// withheldInputWindow is the withheld size that the machine counts as sent, so that a commit can be large.
	withheldInputWindow = 2 << 20
	resumeRetryDelay    = 100 * time.Millisecond
)

var (
	errLegLost     = errors.New("the leg was lost with the session's proxy")
	errOtherInputs = errors.New("the decoy does not have the checkpoint's inputs")
)

// withheldInput is an input that waits for a commit.
type withheldInput struct {
	protocol.Message
	// isCounted is set if the machine counts it as sent.
	isCounted bool
}

// savedLeg is a leg in a checkpoint. It has no position if it cannot be resumed.
type savedLeg struct {
	id       session.LegID
	position *legPosition
}

type legPosition struct {
	request pool.Request
	// token has no inputs.
	token                        pool.Token
	awaitsClaim, isIrreplaceable bool
	// retained ends at inputCount, and may not have reached the decoy.
	inputCount int
	retained   []protocol.Message
	change     changePosition
}

func (r *relay) isPrimaryLocked(l *leg) bool {
	id, found := r.machine.GetPrimary()
	return found && id == l.id
}

// isIrreplaceableLocked reports whether the decoy of l, which is open, has state that no replay may restore.
func (r *relay) isIrreplaceableLocked(l *leg) bool {
	return l.request.Slot != (visit.Slot{}) ||
		r.isPrimaryLocked(l) && (l.request.Tier == protocol.Full || r.machine.IsPinned() || r.policy.IsExternal(l.lease.Decoy()))
}

func (r *relay) sendInputLocked(l *leg, input protocol.Message) {
	l.inputCount++
	isProtected := r.commits.hasCheckpoint || r.needsCheckpointLocked()
	isIrreplaceable := isProtected && r.isIrreplaceableLocked(l)
	if isIrreplaceable {
		l.retained = append(l.retained, input)
	} else {
		l.retained = nil
	}
	// A successor would repeat the deltas of an uncommitted write, and need not divide its input in the same way.
	mayAppend := isProtected && r.visit.mayHaveWritten && r.isPrimaryLocked(l) && !input.IsStateMessage()
	if !isIrreplaceable && !mayAppend && len(l.withheld) == 0 {
		r.writeInputLocked(l, input)
		return
	}
	isCounted := l.withheldSize < withheldInputWindow
	if l.withheld, l.withheldSize = append(l.withheld, withheldInput{input, isCounted}), l.withheldSize+input.Size(); isCounted {
		r.sentInputs = append(r.sentInputs, sentInput{l.id, input.Size()})
	}
	r.commits.hasNewInput = true
	r.socket.queue.isCommitDue.Store(true)
}

func (r *relay) writeInputLocked(l *leg, input protocol.Message) {
	if l.changes.slot != (visit.Slot{}) && input.Kind != protocol.KindCredit && r.needsCopyLocked() {
		l.changes.appender.RecordInput()
	}
	if l.outbox.isEmpty() && !needsPayload(input) && l.lease.TryWrite(input) {
		r.sentInputs = append(r.sentInputs, sentInput{l.id, input.Size()})
	} else {
		r.unwrittenInputSize += input.Size()
		r.enqueueLocked(&l.outbox, input)
	}
}

// isResumableLocked reports whether a checkpoint has the position of l. Outside of a transfer, a
// follower is nearly always ahead of it.
func (r *relay) isResumableLocked(l *leg) bool {
	return l.lease != nil && (r.commits.transfer.confirmed != nil || r.isPrimaryLocked(l) || r.isIrreplaceableLocked(l))
}

// isSavedLocked includes a primary that is not open yet, which a successor then replaces.
func (r *relay) isSavedLocked(id session.LegID) bool {
	return r.isResumableLocked(r.legs[id]) || r.isPrimaryLocked(r.legs[id])
}

func (r *relay) listCommittedLegsLocked(next *pendingCommit) {
	for _, l := range r.legs {
		l.discardReadInputs()
		if l.isCommitted = r.isResumableLocked(l); l.isCommitted || len(l.withheld) > 0 {
			next.legs = append(next.legs, committedLeg{leg: l, lease: l.lease, inputCount: l.inputCount, outputCount: l.outputCount})
			next.releasesInputs = next.releasesInputs || len(l.withheld) > 0
		}
	}
}

func (r *relay) releaseInputsLocked(legs []committedLeg) {
	for _, committed := range legs {
		l := committed.leg
		count := len(l.withheld) - (l.inputCount - committed.inputCount)
		if count <= 0 || r.legs[l.id] != l {
			continue
		}
		for _, input := range l.withheld[:count] {
			if l.withheldSize -= input.Size(); input.isCounted {
				r.machine.HandleSent(l.id, -input.Size())
			}
			r.writeInputLocked(l, input.Message)
		}
		l.withheld = slices.Delete(l.withheld, 0, count)
	}
}

// writeLastInputs gives a decoy the inputs that were withheld when their session ended, and closes its lease.
func (r *relay) writeLastInputs(lease *pool.Lease, inputs []withheldInput) {
	defer r.recoverPanic()
	defer r.closeLease(lease)
	if !r.waitForEndOfReplication() {
		r.keepsLeases.Store(true)
		return
	}
	defer time.AfterFunc(finalWriteTimeout, func() { lease.Close() }).Stop()
	for _, input := range inputs {
		if (payloadConn{lease, r.connection}).Write(input.Message) != nil {
			return
		}
	}
}

func (c *connection) closeLease(lease *pool.Lease) {
	if c.keepsLeases.Load() {
		_, _ = lease.Suspend() // It fails if the successor has the lease already.
	}
	lease.Close()
}

// discardReadInputs forgets the retained inputs that the decoy has read.
func (l *leg) discardReadInputs() {
	if len(l.retained) > 0 {
		unreadCount := l.inputCount - l.lease.GetReadInputCount()
		l.retained = slices.Delete(l.retained, 0, max(len(l.retained)-max(unreadCount, 0), 0))
	}
}

func (r *relay) saveLegsLocked() (saved []savedLeg, _ error) {
	for _, l := range r.legs {
		if l.lease == nil && l.id == 0 && r.visit.lease != nil {
			return nil, fmt.Errorf("the lease in the visit's slot is not attached yet: %w", snapshot.ErrBusy)
		}
		next := savedLeg{id: l.id}
		if !r.isSavedLocked(l.id) {
			continue
		}
		if r.isResumableLocked(l) {
			l.discardReadInputs()
			next.position = &legPosition{
				request: l.request, token: pool.Token{Decoy: l.lease.Decoy()}, inputCount: l.inputCount, retained: l.retained,
				awaitsClaim: l.awaitsClaim, isIrreplaceable: r.isIrreplaceableLocked(l), change: l.changes.counted,
			}
			next.position.request.Binding = protocol.Binding{IsReplacement: l.request.Binding.IsReplacement}
			next.position.token.OutputCount, next.position.token.IsClaimed, next.position.token.IsRetained = l.outputCount, l.lease.IsClaimed(), l.isRetained
		}
		saved = append(saved, next)
	}
	slices.SortFunc(saved, func(a, b savedLeg) int { return int(a.id - b.id) })
	return saved, nil
}

// resumedLeg has either a lease or an error.
type resumedLeg struct {
	savedLeg
	lease *pool.Lease
	err   error
}

// resumeLegs fences the earlier owners of legs.
func (r *relay) resumeLegs(legs []savedLeg, hasTranscript bool) []resumedLeg {
	results := make([]resumedLeg, len(legs))
	var calls sync.WaitGroup
	for index, saved := range legs {
		if results[index] = (resumedLeg{savedLeg: saved, err: errLegLost}); saved.position == nil {
			continue
		}
		calls.Go(func() {
			results[index].lease, results[index].err = r.resumeLease(saved, saved.position.isIrreplaceable || !hasTranscript)
		})
	}
	calls.Wait()
	return results
}

// resumeLease waits for a silent agent or host if isNeeded. Otherwise a replay replaces the decoy, which may have been lost with its proxy's machine.
func (r *relay) resumeLease(saved savedLeg, isNeeded bool) (*pool.Lease, error) {
	position := saved.position
	ctx, cancel := context.WithTimeout(r.socket.ctx, r.settings.deployment.Sessions.LeaseGracePeriod)
	defer cancel()
	if !isNeeded {
		defer r.server.decoys.NotifyUnresponsive(position.token.Decoy, cancel)()
	}
	position.request.Binding = r.buildLegBinding(saved.id, position.request.Binding.IsReplacement)
	request := r.addCallbacks(position.request)
	request.Detachable = false
	lease, err := r.server.decoys.Resume(ctx, request, position.token, r.owner.epoch)
	for errors.Is(err, pool.ErrUnreachable) && !errors.Is(err, link.ErrEpochUsed) && isNeeded && sleep.For(ctx, resumeRetryDelay) {
		lease, err = r.server.decoys.Resume(ctx, request, position.token, r.owner.epoch)
	}
	if err != nil {
		return nil, err
	}
	if count, minimum := lease.GetInputCount(), position.inputCount-len(position.retained); count < minimum || count > position.inputCount {
		return nil, errors.Join(fmt.Errorf("%w: it has %d, expected %d to %d", errOtherInputs, count, minimum, position.inputCount), lease.Close())
	}
	return lease, nil
}

// installLegLocked replaces the placeholder of resumed. The inputs that its decoy lacks wait for this proxy's first commit.
func (r *relay) installLegLocked(resumed resumedLeg) {
	if r.legs[resumed.id] == nil { // The session has ended.
		r.closeLease(resumed.lease)
		return
	}
	position := resumed.position
	ctx, cancel := context.WithCancel(context.Background())
	l := &leg{
		id: resumed.id, cancelOpen: cancel, request: position.request, isRetained: position.token.IsRetained, isCommitted: true,
		outputCount: position.token.OutputCount, inputCount: position.inputCount, retained: position.retained, changes: legChanges{counted: position.change},
	}
	r.legs[l.id] = l
	r.installLeaseLocked(l, resumed.lease)
	if position.awaitsClaim {
		(*effects)(r).ClaimLeg(l.id)
	}
	for _, input := range l.retained[len(l.retained)-(l.inputCount-l.lease.GetInputCount()):] {
		l.withheld, l.withheldSize = append(l.withheld, withheldInput{input, true}), l.withheldSize+input.Size()
	}
	go r.startReader(ctx, l)
}
