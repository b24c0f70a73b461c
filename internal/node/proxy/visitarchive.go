package proxy

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"decoysplice/internal/base/sleep"
	"decoysplice/internal/link"
	"decoysplice/internal/node/proxy/pool"
	"decoysplice/internal/node/proxy/slotarchive"
	"decoysplice/internal/protocol/event"
	"decoysplice/internal/visit"
)

// maxLoginWait bounds the extensions that an untrusted host's reports of progress give a login.
const maxLoginWait = 10 * time.Minute

// loginWait is a login's wait for its visit's slot. It implements slotarchive.Targets.
type loginWait struct {
	*connection
	// ctx ends after the visit timeout without progress.
	ctx            context.Context
	reportProgress func()
}

func (c *connection) startLoginWait() (_ loginWait, stop func()) {
	ctx, stop := context.WithTimeout(c.socket.ctx, maxLoginWait)
	ctx, cancel := context.WithCancelCause(ctx)
	timer := time.AfterFunc(c.getVisitTimeout(), func() { cancel(context.DeadlineExceeded) })
	context.AfterFunc(ctx, func() { timer.Stop() })
	return loginWait{connection: c, ctx: ctx, reportProgress: func() { timer.Reset(c.getVisitTimeout()) }}, stop
}

// openInSlot returns errSlotRemoved if the visit can continue without state.Slot.
func (c *connection) openInSlot(state visit.State, request pool.Request, legNumber int) (*pool.Lease, error) {
	wait, stop := c.startLoginWait()
	defer stop()
	member := c.visit.member
	request.Binding, request.Slot = c.binding, state.Slot
	request.GetMinGeneration = func() uint64 {
		return max(state.GetSlotGeneration(state.Slot), member.GetStatus().GetSlotGeneration(state.Slot))
	}
	request.Binding.Leg, request.HasWrites = legNumber, state.IsWritten()
	for isRetry := false; ; isRetry = true {
		lease, err := wait.openUnlessReplaced(request)
		if err == nil {
			member.RaiseSlotGeneration(state.Slot, lease.GetSlotGeneration())
		}
		// Any other refusal comes from a running slot, whose copy would give it too.
		isDestroyed := errors.Is(err, visit.ErrSlotGone) || link.IsRefusal(err, link.ErrResumptionFailed) && slotarchive.CanRestore(member.GetStatus())
		if !isDestroyed && !errors.Is(err, pool.ErrSlotUnreachable) {
			return lease, err
		}
		if !isRetry {
			c.Record(event.Refusal{Request: "visit", Detail: fmt.Sprintf("session %s on decoy %s: %v", state.Slot.SessionID, state.Slot.Decoy, err)})
		}
		switch current := member.GetStatus(); {
		case current.Slot != state.Slot:
			return nil, errSlotRemoved
		case slotarchive.CanRestore(current):
			if isDestroyed {
				return nil, cmp.Or(c.restoreArchive(current.State), errSlotRemoved)
			}
		case member.RemoveSlot(state.Slot, isDestroyed):
			return nil, errSlotRemoved
		}
		// After an agent's restart, a writer that can replace the slot may not have joined it
		// yet, and a host that has saved the slot may not have connected.
		if isRetry || !isDestroyed || !sleep.For(wait.ctx, slotListDelay) {
			if isDestroyed {
				err = fmt.Errorf("decoy %s does not list the slot", state.Slot.Decoy)
			}
			return nil, c.refuseLostVisit(err)
		}
	}
}

func (c *connection) refuseLostVisit(cause error) error {
	err := fmt.Errorf("%w: %w", visit.ErrLost, cause)
	c.reportVisitRefusal(err)
	return err
}

// openUnlessReplaced is pool.Pool.OpenInSlot. It returns errSlotRemoved once the visit has another slot.
func (w loginWait) openUnlessReplaced(request pool.Request) (*pool.Lease, error) {
	ctx, cancel := context.WithCancel(w.ctx)
	var isReplaced bool
	var restoreErr error
	var replacement sync.WaitGroup
	replacement.Go(func() {
		if isReplaced, restoreErr = slotarchive.ReplaceSilentSlot(ctx, w.visit.member, w, request.Slot); isReplaced {
			cancel()
		}
	})
	lease, err := w.server.decoys.OpenInSlot(ctx, request)
	for link.IsRefusal(err, link.ErrRestoreQueued) {
		w.reportProgress()
		lease, err = w.server.decoys.OpenInSlot(ctx, request)
	}
	cancel()
	replacement.Wait()
	switch {
	case !isReplaced && err != nil:
		return nil, errors.Join(err, restoreErr)
	case !isReplaced:
		return lease, nil
	case err == nil:
		lease.Close()
	}
	return nil, errSlotRemoved
}

// restoreArchive gives a clean visit without a slot a new one. The caller then reads the visit's state again.
func (c *connection) restoreArchive(state visit.State) error {
	wait, stop := c.startLoginWait()
	defer stop()
	if err := slotarchive.Restore(wait.ctx, c.visit.member, wait, state); err != nil {
		return c.refuseLostVisit(err)
	}
	return nil
}

func (w loginWait) IsSilent(decoyName string) bool { return w.server.decoys.IsSilent(decoyName) }

func (w loginWait) GetGracePeriod() time.Duration {
	return w.settings.deployment.Sessions.LeaseGracePeriod
}

func (w loginWait) RestoreSlot(ctx context.Context, openSnapshot func() io.ReadCloser) (slotarchive.Candidate, error) {
	// The agent of a silent host has often failed with it, and may hold a copy of the archive.
	w.visit.member.AvoidHolder(w.server.decoys.GetAgentName(w.visit.member.GetStatus().Slot.Decoy))
	w.visit.queryCount++
	binding := w.binding
	binding.Leg = -w.visit.queryCount
	lease, isComplete, err := w.server.decoys.RestoreSlot(ctx, binding, openSnapshot, w.reportProgress)
	if errors.Is(err, pool.ErrUnavailable) {
		return nil, fmt.Errorf("%w: %w", slotarchive.ErrNoHost, err)
	}
	if err != nil {
		return nil, err
	}
	return restoredSlot{lease, w.connection, visit.Slot{Decoy: lease.Decoy(), SessionID: binding.SessionID, Leg: binding.Leg}, isComplete}, nil
}

// restoredSlot implements slotarchive.Candidate.
type restoredSlot struct {
	*pool.Lease
	connection *connection
	name       visit.Slot
	isComplete bool
}

func (s restoredSlot) IsComplete() bool { return s.isComplete }

func (s restoredSlot) Retain() visit.Slot {
	s.Lease.Retain()
	s.connection.server.metrics.archives.Increment("restored")
	return s.name
}

func (s restoredSlot) Promote() {
	s.connection.Record(event.Restore{Decoy: s.name.Decoy, Leg: s.name.Leg})
}

func (s restoredSlot) Discard() {
	go func() { _ = s.connection.changeSlot(s.connection.visit.member, s.name, link.SlotDiscard) }() // Otherwise it expires.
}
