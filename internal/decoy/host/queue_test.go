package host

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"decoysplice/internal/agent/link"
	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/protocol/event"
)

// eventCounter is a link.Observer that counts egress events.
type eventCounter struct{ atomic.Int64 }

func (*eventCounter) HandleConnect(*link.Client) {}
func (*eventCounter) HandleOutage(error)         {}
func (*eventCounter) HandleDisconnect(error)     {}

func (c *eventCounter) HandleFrame(frame link.Frame) error {
	if frame.Type == link.FrameEgress {
		c.Add(1)
	}
	return nil
}

func TestRestartedAgentGetsEveryEvent(t *testing.T) {
	h, err := New(&config.Deployment{}, config.DecoyHost{})
	testenv.RequireNoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testenv.RequireNoError(t, err)
	var workers sync.WaitGroup
	t.Cleanup(workers.Wait)
	workers.Go(func() { h.Serve(t.Context(), listener) })
	startAgent := func(alive context.Context) *eventCounter {
		counter := new(eventCounter)
		dial := func(context.Context, bool) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(alive, "tcp", listener.Addr().String())
			if err == nil {
				context.AfterFunc(alive, func() { conn.Close() })
			}
			return conn, err
		}
		workers.Go(func() { link.Maintain(t.Context(), dial, time.Hour, counter) })
		testenv.WaitUntil(t, "the agent receives events", func() bool { return h.offerEvent(event.Egress{}) && counter.Load() >= 50 })
		return counter
	}
	alive, crash := context.WithCancel(t.Context())
	startAgent(alive)
	crash()
	counter := startAgent(t.Context())
	const eventCount = 1000
	expected := counter.Load() + eventCount
	for range eventCount {
		h.offerEvent(event.Egress{})
	}
	testenv.WaitUntil(t, "the agent has every event", func() bool { return counter.Load() >= expected })
}
