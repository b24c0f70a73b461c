package decoyhost

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"decoysplice/internal/decoy"
	"decoysplice/internal/decoy/full"
	"decoysplice/internal/link"
	"decoysplice/internal/protocol"
	"decoysplice/internal/visit"
)

// openTimeout limits the start of a slot and of its session.
const openTimeout = 30 * time.Second

// agentHandler serves one incarnation of the agent. It implements link.Handler.
type agentHandler struct {
	ctx     context.Context // ends with the incarnation
	host    *Host
	control *link.Control
	workers *sync.WaitGroup
	slots   sync.Map // slot id to *leasedSlot
	// acquisitions maps the id of a slot that is being acquired to the context.CancelFunc of that.
	acquisitions    sync.Map
	reportStart     sync.Once
	generationStart sync.Once
}

func (a *agentHandler) Open(ctx context.Context, request link.OpenRequest) (conn protocol.Conn, err error) {
	target, binding := a.host.members[request.Decoy], request.Binding
	var slot decoy.Slot
	defer func() { err = a.checkFailedSlot(ctx, request, err) }()
	switch {
	case target == nil:
		err = fmt.Errorf("unknown decoy %q", request.Decoy)
	case a.isOutdated(request):
		err = errOutdatedSlot
	case request.Transfer == link.TransferSnapshot:
		return a.openSnapshot(ctx, request)
	case request.Transfer == link.TransferRestore && target.machine != nil:
		return a.openRestore(request)
	case request.Speculative && target.machine != nil && a.host.restores.hasWaiters():
		err = errRestoresWaiting
	case request.AccountQuery != nil:
		return a.answerAccountQuery(ctx, request)
	case target.machine != nil:
		openContext, cancel := context.WithTimeout(ctx, openTimeout)
		defer cancel()
		if slot, err = a.resolveSlot(openContext, target.machine, request); err == nil {
			conn, err = slot.Open(openContext, binding)
		}
		if err == nil {
			conn = a.attributeEgress(conn, request)
		}
	case target.emulators[binding.Protocol] != nil:
		conn, err = a.host.openEmulator(request.Decoy, target.emulators[binding.Protocol], binding)
	default:
		err = fmt.Errorf("protocol %q has no emulator", binding.Protocol)
	}
	if err != nil {
		return nil, err
	}
	subject := cmp.Or[any](slot, conn)
	conn = a.host.standIn.Wrap(conn, target.Decoy, binding, a.host.adapters[binding.Protocol])
	conn = a.host.watchdog.watchSession(conn, target.Tier, subject, func(cause error) { a.abortHungSession(ctx, request, cause) })
	leased := a.findSlot(request.SlotID)
	if leased == nil {
		return conn, nil
	}
	recorded := leased.recordSession(conn, request, a.host.store != nil && !a.host.isWhole)
	if request.Returning {
		return returningConn{Session: recorded, generation: leased.advanceGeneration()}, nil
	}
	return leasedConn{Conn: recorded, host: a.host, slot: leased}, nil
}

// leasedConn is the first session of a slot. It implements link.LeasedConn and link.RecordingConn.
type leasedConn struct {
	protocol.Conn
	host *Host
	slot *leasedSlot
}

func (c leasedConn) RecordChanges() {
	if recording, ok := c.Conn.(link.RecordingConn); ok {
		recording.RecordChanges()
	}
}

func (c leasedConn) Claim() bool {
	speculative, ok := c.slot.getResident().(decoy.SpeculativeSlot)
	if ok && speculative.Claim() != nil {
		c.Close()
		return false
	}
	return true
}

func (c leasedConn) Retain() { c.host.retainSlot(c.slot) }

// resolveSlot returns the existing slot of a returning session, or else a new one.
func (a *agentHandler) resolveSlot(ctx context.Context, machine *full.Machine, request link.OpenRequest) (decoy.Slot, error) {
	if request.Returning {
		slot := a.findSlot(request.SlotID)
		if slot == nil {
			return nil, fmt.Errorf("slot %d does not exist", request.SlotID)
		}
		return slot, nil
	}
	if request.Refresh != nil {
		if err := applyRefresh(*request.Refresh); err != nil {
			slog.Warn("slots may show a stale time", "error", err)
		}
	}
	acquire := machine.Acquire
	if request.Speculative {
		acquire = machine.AcquireSpeculative
	}
	slot, err := a.acquireUntilRelease(ctx, request, acquire)
	if err != nil {
		return nil, err
	}
	return a.registerSlot(slot, request), nil
}

// acquireUntilRelease spares a server's start for a session that has left while it waited for one.
func (a *agentHandler) acquireUntilRelease(ctx context.Context, request link.OpenRequest, acquire func(context.Context, protocol.Binding) (decoy.Slot, error)) (decoy.Slot, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	a.acquisitions.Store(request.SlotID, cancel)
	defer a.acquisitions.Delete(request.SlotID)
	return acquire(ctx, request.Binding)
}

func (a *agentHandler) registerSlot(resident decoy.Slot, request link.OpenRequest) *leasedSlot {
	description := link.RetainedSlot{ID: request.SlotID, Name: request.GetNewSlotName(), Key: visit.NewKey(request.Binding)}
	slot := a.host.newLeasedSlot(archiveHeader{Description: description, Binding: request.Binding, ReturnTTL: request.ReturnTTL}, a.workers)
	slot.resident = resident
	a.addSlot(slot)
	return slot
}

func (a *agentHandler) findSlot(id uint64) *leasedSlot {
	value, _ := a.slots.Load(id)
	slot, _ := value.(*leasedSlot)
	return slot
}

func (a *agentHandler) HandleFrame(frame link.Frame) error {
	a.host.incarnations.endEarlierIncarnations(a.control)
	if frame.Type == link.FrameReportAck {
		return a.handleReportAck(frame)
	}
	if frame.Type == link.FrameReturnTTL {
		var returnTTL time.Duration
		err := frame.Decode(link.FrameReturnTTL, &returnTTL)
		if err == nil {
			a.host.setReturnTTL(returnTTL)
			a.generationStart.Do(func() { a.workers.Go(func() { a.host.generations.sendGenerations(a.ctx, a.control) }) })
		}
		return err
	}
	var id uint64
	if frame.Type == link.FrameSuspend || frame.Type == link.FrameForceSuspend {
		err := frame.Decode(frame.Type, &id)
		if slot := a.findSlot(id); err == nil && slot != nil {
			a.workers.Go(func() { a.suspendSlot(slot, frame.Type == link.FrameForceSuspend) })
		}
		return err
	}
	if err := frame.Decode(link.FrameRelease, &id); err != nil {
		return err
	}
	if cancel, isAcquiring := a.acquisitions.Load(id); isAcquiring {
		cancel.(context.CancelFunc)()
	}
	if slot := a.findSlot(id); slot != nil {
		slot.release()
	} else {
		a.host.confirmRelease(id)
	}
	return nil
}

func (h *Host) confirmRelease(slotID uint64) {
	if h.isWhole {
		h.activities.addFrame(link.FrameRelease, fmt.Append(nil, slotID))
	}
}
