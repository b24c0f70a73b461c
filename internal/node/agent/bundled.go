package agent

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"decoysplice/internal/base/netio"
	"decoysplice/internal/link"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
)

const (
	// bundledOpenTimeout exceeds the limit that a working host applies itself.
	bundledOpenTimeout = 35 * time.Second
	// abandonedOpenLimit is the number of unanswered opens past their timeout at
	// which a host is sent no more.
	abandonedOpenLimit = 64
)

var errOpenTimeout = errors.New("the decoy host does not answer opens")

// bundledBackend reaches a "decoysplice decoy" process over the link protocol.
// It implements link.Observer.
type bundledBackend struct {
	table   *leaseTable
	host    *hostState
	dialer  HostDialer
	reports *reportReceiver
	client  atomic.Pointer[link.Client] // nil between incarnations
	// returnTTLClient is the latest client whose host accepts link.FrameReturnTTL.
	returnTTLClient atomic.Pointer[link.Client]
	returnTTLMutex  sync.Mutex

	gracePeriod    time.Duration
	openTimeout    time.Duration
	abandonedCount atomic.Int64
}

func (b *bundledBackend) monitorHost(ctx context.Context) {
	address := netip.AddrPortFrom(b.host.Address, b.host.Port)
	link.Maintain(ctx, func(ctx context.Context, _ bool) (net.Conn, error) {
		return b.dialer.dialHost(ctx, netio.NewDialer(), address)
	}, b.gracePeriod, b)
}

func (b *bundledBackend) HandleConnect(client *link.Client) {
	slog.Info("decoy host connected", "host", b.host.Name)
	b.client.Store(client)
	b.table.updateHosts(func() { b.host.ready, b.host.owesSlotList = true, b.host.keepsSlots() })
}

func (b *bundledBackend) HandleFrame(frame link.Frame) error {
	switch frame.Type {
	case link.FrameReport:
		defer b.reports.acknowledgeReports(b.client.Load)
		return b.reports.receiveReport(frame.Payload, b.HandleFrame)
	case link.FrameReportAck:
		b.reports.acknowledgeReports(b.client.Load)
		return nil
	case link.FrameActivity:
		return b.host.activity.reportActivity(frame.Payload)
	case link.FrameRelease:
		b.table.updateHosts(func() { b.host.owesReports = b.host.owesReports && b.host.phase != phaseResetting })
		return nil
	case link.FrameUtilization:
		var reported link.Utilization
		err := frame.Decode(link.FrameUtilization, &reported)
		b.table.setUtilization(b.host, reported)
		if client := b.client.Load(); reported.AcceptsReturnTTL && b.returnTTLClient.Swap(client) != client {
			go b.sendReturnTTL()
		}
		return err
	case link.FrameDecoys:
		var reported link.RunningDecoys
		err := frame.Decode(link.FrameDecoys, &reported)
		b.table.updateHosts(func() { b.host.runningDecoys = reported })
		return err
	case link.FrameRetainedSlots:
		return b.adoptSlots(frame)
	case link.FrameGeneration:
		var reported link.RetainedSlot
		err := frame.Decode(link.FrameGeneration, &reported)
		b.table.recordGeneration(b.host, reported)
		return err
	case link.FrameSuspend:
		var slotID uint64
		err := frame.Decode(link.FrameSuspend, &slotID)
		b.table.undoSuspension(b.host, slotID)
		return err
	default:
		return b.reportEgress(frame)
	}
}

func (b *bundledBackend) adoptSlots(frame link.Frame) error {
	var reported []link.RetainedSlot
	if err := frame.Decode(link.FrameRetainedSlots, &reported); err != nil {
		return err
	}
	client := b.client.Load()
	for index, adopted := range b.table.adoptSlots(b.host, reported) {
		release := func() { client.Send(link.FrameRelease, reported[index].ID) }
		if adopted == nil {
			release()
		} else {
			context.AfterFunc(adopted.ctx, release)
		}
	}
	return nil
}

// sendReturnTTL reads the value under a mutex, so that the host's last frame has the latest.
func (b *bundledBackend) sendReturnTTL() {
	b.returnTTLMutex.Lock()
	defer b.returnTTLMutex.Unlock()
	if client := b.returnTTLClient.Load(); client != nil {
		client.Send(link.FrameReturnTTL, b.table.getReturnTTL())
	}
}

func (b *bundledBackend) requestSuspension(frameType link.FrameType, slotID uint64) {
	if client := b.client.Load(); client != nil {
		client.Send(frameType, slotID)
	}
}

func (b *bundledBackend) reportEgress(frame link.Frame) error {
	var attempt event.Egress
	if err := frame.Decode(link.FrameEgress, &attempt); err != nil {
		return err
	}
	return b.host.egress.reportSlotAttempt(attempt)
}

// HandleOutage keeps the host's slots, but gives it no new session meanwhile.
func (b *bundledBackend) HandleOutage(cause error) {
	if cause != nil {
		slog.Warn("decoy host link is interrupted", "host", b.host.Name, "cause", cause)
	} else {
		slog.Info("decoy host link has resumed", "host", b.host.Name)
	}
	b.table.setReady(b.host, cause == nil)
}

// HandleDisconnect forgets the host's slots. It lists the retained ones to the next
// incarnation, which is not awaited for long if its process has exited.
func (b *bundledBackend) HandleDisconnect(cause error) {
	b.table.updateHosts(func() { b.host.owesSlotList = b.host.keepsSlots() && !errors.Is(cause, syscall.ECONNREFUSED) })
	if b.client.Swap(nil) == nil {
		return
	}
	if !errors.Is(cause, context.Canceled) {
		slog.Warn("decoy host disconnected", "host", b.host.Name, "cause", cause)
	}
	b.table.setReady(b.host, false)
	b.table.awaitSavedSlots(b.host)
	b.table.revokeOpenedSlots(b.host)
}

// openSession leaves an open that has timed out pending, and closes its result.
func (b *bundledBackend) openSession(held *lease, request link.OpenRequest) (protocol.Conn, error) {
	if count := b.abandonedCount.Load(); count >= abandonedOpenLimit {
		return nil, fmt.Errorf("%w: %d are pending", errOpenTimeout, count)
	}
	var conn protocol.Conn
	result := make(chan error, 1)
	go func() {
		var err error
		conn, err = b.openLeg(held, request)
		result <- err
	}()
	select {
	case err := <-result:
		return conn, err
	case <-time.After(b.openTimeout):
	}
	b.abandonedCount.Add(1)
	go func() {
		defer b.abandonedCount.Add(-1)
		if <-result == nil {
			conn.Close()
		}
	}()
	return nil, fmt.Errorf("%w within %s", errOpenTimeout, b.openTimeout)
}

// describeLinkFailure makes a returning login wait for the host, or restore its archive. Any other refusal would close it.
func describeLinkFailure(request link.OpenRequest, err error) error {
	if request.Returning {
		return fmt.Errorf("%w: %w", link.ErrHostNotReady, err)
	}
	return err
}

func (b *bundledBackend) openLeg(held *lease, request link.OpenRequest) (protocol.Conn, error) {
	client := b.client.Load()
	if client == nil {
		return nil, describeLinkFailure(request, errRevoked)
	}
	request.SlotID, request.ReturnTTL = held.slot.id, b.table.getReturnTTL()
	if b.host.IsVM() {
		request.Refresh = &link.Refresh{Time: time.Now(), Entropy: rand.Text()}
	}
	// A release during a speculative open ends its wait for a slot. It can arrive before the open,
	// so that is not canceled, and another release follows it.
	createsSlot, sendRelease := held.slot.decoy.Tier == protocol.Full && !request.Returning, func() { client.Send(link.FrameRelease, request.SlotID) }
	if createsSlot && request.Speculative && !b.host.IsSingleSlot() { // A whole machine confirms each release.
		defer context.AfterFunc(held.slot.ctx, sendRelease)()
	}
	leg, err := client.Open(context.Background(), request)
	if createsSlot {
		context.AfterFunc(held.slot.ctx, sendRelease)
	}
	if errors.Is(err, link.ErrRefused) {
		return nil, err
	}
	if err != nil {
		return nil, describeLinkFailure(request, err)
	}
	if b.host.IsSingleSlot() && !request.Returning {
		b.table.updateHosts(func() { b.host.owesReports = b.host.isServingLocked() })
	}
	return leg, nil
}
