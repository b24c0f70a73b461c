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

// frameOrderObserver ends its link at the list of slots.
type frameOrderObserver struct {
	cancel                      context.CancelFunc
	hasUtilization, isListEarly bool
}

func (*frameOrderObserver) HandleConnect(*link.Client) {}
func (*frameOrderObserver) HandleOutage(error)         {}
func (*frameOrderObserver) HandleDisconnect(error)     {}

func (o *frameOrderObserver) HandleFrame(frame link.Frame) error {
	o.hasUtilization = o.hasUtilization || frame.Type == link.FrameUtilization
	if frame.Type == link.FrameRetainedSlots {
		o.isListEarly = !o.hasUtilization
		o.cancel()
	}
	return nil
}

func TestCapabilitiesPrecedeTheListOfSlots(t *testing.T) {
	h, err := New(&config.Deployment{}, config.DecoyHost{Decoys: []config.Decoy{{Name: "full", Tier: protocol.Full, Protocols: []string{"modbus"}}}})
	testenv.RequireNoError(t, err)
	t.Cleanup(func() { h.Close() })
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testenv.RequireNoError(t, err)
	var server sync.WaitGroup
	t.Cleanup(server.Wait)
	server.Go(func() { h.Serve(t.Context(), listener) })
	for index := range 20 {
		ctx, cancel := context.WithCancel(t.Context())
		observer := &frameOrderObserver{cancel: cancel}
		link.Maintain(ctx, func(context.Context, bool) (net.Conn, error) { return net.Dial("tcp", listener.Addr().String()) }, time.Minute, observer)
		if observer.isListEarly {
			t.Fatalf("incarnation %d got FrameRetainedSlots before FrameUtilization", index)
		}
	}
}
