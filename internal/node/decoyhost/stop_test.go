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
	"decoysplice/internal/protocol/event"
)

func TestRestartedHostSendsTheReportsThatNoAgentHasStored(t *testing.T) {
	const eventCount, storedCount = 1000, 300
	settings := config.DecoyHost{SlotDirectory: t.TempDir(), Decoys: []config.Decoy{{Name: "full", Tier: protocol.Full, Protocols: []string{"modbus"}}}}
	// runHost returns when the host has stopped, which it does once its agent has expectedCount reports.
	runHost := func(offeredCount int, storedID uint64, expectedCount int64) *reportCounter {
		h, err := New(&config.Deployment{}, settings)
		testenv.RequireNoError(t, err)
		defer h.Close()
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		testenv.RequireNoError(t, err)
		var workers sync.WaitGroup
		defer workers.Wait()
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		counter := &reportCounter{eventCounter{storedID: storedID}}
		dial := func(ctx context.Context, _ bool) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", listener.Addr().String())
		}
		workers.Go(func() { h.Serve(ctx, listener) })
		workers.Go(func() { link.Maintain(ctx, dial, time.Hour, counter) })
		for range offeredCount {
			h.offerEvent(event.Egress{})
		}
		testenv.WaitUntil(t, "the agent has every report", func() bool { return counter.Load() == expectedCount })
		return counter
	}
	storedID := runHost(eventCount, 0, eventCount).firstID.Load() + storedCount - 1
	if id := runHost(1, storedID, eventCount-storedCount+1).firstID.Load(); id != storedID+1 {
		t.Errorf("the first report has the ID %d, expected %d", id, storedID+1)
	}
}

// reportCounter ignores the other frames of a full host.
type reportCounter struct{ eventCounter }

func (c *reportCounter) HandleFrame(frame link.Frame) error {
	if frame.Type != link.FrameReport && frame.Type != link.FrameReportAck {
		return nil
	}
	return c.eventCounter.HandleFrame(frame)
}
