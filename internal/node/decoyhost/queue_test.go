package decoyhost

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/link"
	"decoysplice/internal/protocol/event"
)

// eventCounter is a link.Observer that counts reports, and acknowledges only storedID.
type eventCounter struct {
	atomic.Int64
	client   *link.Client
	storedID uint64
	firstID  atomic.Uint64
}

func (c *eventCounter) HandleConnect(client *link.Client) { c.client = client }
func (*eventCounter) HandleOutage(error)                  {}
func (*eventCounter) HandleDisconnect(error)              {}

func (c *eventCounter) HandleFrame(frame link.Frame) error {
	if frame.Type == link.FrameReportAck {
		c.client.Send(link.FrameReportAck, c.storedID)
		return nil
	}
	if frame.Type == link.FrameDecoys {
		return nil
	}
	report, err := link.DecodeReport(frame.Payload)
	c.firstID.CompareAndSwap(0, report.ID)
	c.Add(1)
	return err
}

func TestRestartedAgentGetsEveryEvent(t *testing.T) {
	h, err := New(&config.Deployment{}, config.DecoyHost{})
	testenv.RequireNoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testenv.RequireNoError(t, err)
	var workers sync.WaitGroup
	t.Cleanup(workers.Wait)
	workers.Go(func() { h.Serve(t.Context(), listener) })
	startAgent := func(alive context.Context, storedID uint64) *eventCounter {
		counter := &eventCounter{storedID: storedID}
		dial := func(context.Context, bool) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(alive, "tcp", listener.Addr().String())
			if err == nil {
				context.AfterFunc(alive, func() { conn.Close() })
			}
			return conn, err
		}
		workers.Go(func() { link.Maintain(t.Context(), dial, time.Hour, counter) })
		return counter
	}
	const eventCount, storedCount = 1000, 300
	offerEvents := func(counter *eventCounter, expected int64) {
		for range eventCount {
			h.offerEvent(event.Egress{})
		}
		testenv.WaitUntil(t, "the agent has every event", func() bool { return counter.Load() == expected })
	}
	alive, crash := context.WithCancel(t.Context())
	crashed := startAgent(alive, 0)
	offerEvents(crashed, eventCount)
	crash()
	restarted := startAgent(t.Context(), crashed.firstID.Load()+storedCount-1)
	offerEvents(restarted, 2*eventCount-storedCount)
	if id := restarted.firstID.Load(); id != restarted.storedID+1 {
		t.Fatalf("the first report has the ID %d, expected %d", id, restarted.storedID+1)
	}
}
