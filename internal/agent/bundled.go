package agent

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/netip"
	"sync/atomic"

	"decoysplice/internal/decoy"
	"decoysplice/internal/event"
	"decoysplice/internal/link"
	"decoysplice/internal/protocol"
)

// bundledBackend reaches a "decoysplice decoy" process over the link protocol.
// It implements link.Observer.
type bundledBackend struct {
	ledger *ledger
	host   *hostState
	egress *egressReporter
	client atomic.Pointer[link.Client] // nil between incarnations
}

func (b *bundledBackend) monitorHost(ctx context.Context) {
	var dialer net.Dialer
	address := netip.AddrPortFrom(b.host.Address, b.host.Port).String()
	link.Maintain(ctx, func(ctx context.Context) (net.Conn, error) { return dialer.DialContext(ctx, "tcp", address) }, b)
}

func (b *bundledBackend) HandleConnect(client *link.Client) {
	slog.Info("decoy host connected", "host", b.host.Name)
	b.client.Store(client)
	b.ledger.setReady(b.host, true)
}

func (b *bundledBackend) HandleFrame(frame link.Frame) error {
	var attempt event.Egress
	if err := frame.Decode(link.FrameEgress, &attempt); err != nil {
		return err
	}
	return b.egress.reportSlotAttempt(attempt)
}

// HandleDisconnect forgets the host's slots, which end with the incarnation.
func (b *bundledBackend) HandleDisconnect(cause error) {
	if b.client.Swap(nil) == nil {
		return
	}
	if !errors.Is(cause, context.Canceled) {
		slog.Warn("decoy host disconnected", "host", b.host.Name, "cause", cause)
	}
	b.ledger.setReady(b.host, false)
	b.ledger.revokeSlots(b.host)
}

func (b *bundledBackend) openSession(held *lease, request link.OpenRequest) (protocol.Conn, error) {
	client := b.client.Load()
	if client == nil {
		return nil, errRevoked
	}
	request.SlotID = held.slot.id
	// The end of the lease does not cancel the open. The release could then
	// arrive before it, and the slot would leak.
	leg, err := client.Open(context.Background(), request)
	if held.slot.decoy.Tier == decoy.Full && !request.Returning {
		context.AfterFunc(held.slot.ctx, func() { client.Send(link.FrameRelease, request.SlotID) })
	}
	if err != nil {
		return nil, err
	}
	return leg, nil
}
