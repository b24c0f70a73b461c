package decoyhost

import (
	"context"
	"net"
	"sync"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/link"
	"decoysplice/internal/protocol"
)

// clientObserver passes on the client of each incarnation.
type clientObserver chan *link.Client

func (o clientObserver) HandleConnect(client *link.Client) { o <- client }
func (clientObserver) HandleFrame(link.Frame) error        { return nil }
func (clientObserver) HandleOutage(error)                  {}
func (clientObserver) HandleDisconnect(error)              {}

func TestRestartedAgentEndsTheSessionsOfItsEarlierProcess(t *testing.T) {
	h, err := New(&config.Deployment{}, config.DecoyHost{Decoys: []config.Decoy{{Name: "full", Tier: protocol.Full, Protocols: []string{"modbus"}}}})
	testenv.RequireNoError(t, err)
	defer h.Close()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testenv.RequireNoError(t, err)
	var workers sync.WaitGroup
	defer workers.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	workers.Go(func() { h.Serve(ctx, listener) })
	connectAgent := func() *link.Client {
		clients := make(clientObserver, 2) // An incarnation that the host has ended is followed by another.
		dial := func(ctx context.Context, _ bool) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", listener.Addr().String())
		}
		workers.Go(func() { link.Maintain(ctx, dial, time.Hour, clients) })
		return <-clients
	}
	request := link.OpenRequest{Decoy: "full", SlotID: 1, Binding: protocol.Binding{SessionID: "first", Protocol: "modbus"}}
	earlier := connectAgent()
	leg, err := earlier.Open(ctx, request)
	testenv.RequireNoError(t, err)

	later := connectAgent()
	request.Returning, request.Binding.SessionID = true, "second"
	if _, err := earlier.Open(ctx, request); err != nil {
		t.Fatalf("a connection without a frame has ended the earlier incarnation: %v", err)
	}
	later.Send(link.FrameReturnTTL, time.Minute)
	timeout := time.AfterFunc(time.Minute, cancel)
	for err == nil {
		_, err = leg.Read()
	}
	if !timeout.Stop() {
		t.Error("the session of the earlier incarnation has not ended")
	}
}
