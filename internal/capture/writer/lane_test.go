package writer

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"decoysplice/internal/capture/record"
	"decoysplice/internal/protocol"
)

// newStoppedWriter returns a writer whose lanes have no goroutine.
func newStoppedWriter() *Writer {
	w := &Writer{}
	for id := range record.LaneCount {
		w.lanes[id] = newLane(context.Background(), w, id)
	}
	return w
}

func TestAnExchangeIsOneBatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newStoppedWriter()
		stream, interactive := w.OpenStream(record.NewSessionID()), w.lanes[record.Interactive]
		stream.AppendMessage(protocol.Output, protocol.Message{Data: []byte("$ ")})
		stream.AppendWire([]byte("id\n"))
		sequence := stream.AppendMessage(protocol.Input, protocol.Message{Data: []byte("id\n"), Command: "id"})
		if ready, deadline := interactive.takeReadyBatch(time.Now()); ready != nil || time.Until(deadline) != lazyFlushDelay {
			t.Fatalf("a batch that nobody awaits is due in %s, expected %s", time.Until(deadline), lazyFlushDelay)
		}
		stream.NotifyDurable(sequence, func() {})
		ready, _ := interactive.takeReadyBatch(time.Now())
		records := slices.Collect(ready.data.Records())
		if message, err := records[2].DecodeMessage(); err != nil || message.Command != "id" || string(message.Data) != "id\n" {
			t.Fatalf("the third record is %+v, error %v", message, err)
		}
	})
}

func TestAnUploadInSmallPiecesTakesTheBulkLane(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newStoppedWriter()
		stream := w.OpenStream(record.NewSessionID())
		for range 1000 {
			stream.AppendWire(make([]byte, 1400))
			time.Sleep(time.Millisecond)
		}
		queue := w.lanes[record.Interactive].queue
		if len(queue) != 1 || queue[0].isFull() {
			t.Fatal("the upload filled an interactive batch")
		}
		size := len(queue[0].data)
		if stream.AppendWire([]byte("x")); len(queue[0].data) != size {
			t.Fatal("a record that waits for an open bulk batch did not join it")
		}
		for _, queued := range w.lanes[record.Bulk].queue {
			queued.submitted.Store(true)
		}
		if stream.AppendWire([]byte("x")); len(queue[0].data) == size {
			t.Fatal("a keystroke after the upload took the bulk lane")
		}
	})
}

func TestAppendDoesNotAllocate(t *testing.T) {
	stream := newStoppedWriter().OpenStream(record.NewSessionID())
	message := protocol.Message{Data: []byte("uname -a\n"), Command: "uname -a"}
	// The average is rounded down, which discounts the growth of batch buffers.
	if count := testing.AllocsPerRun(1000, func() {
		stream.AppendWire(message.Data)
		stream.AppendMessage(protocol.Input, message)
	}); count != 0 {
		t.Fatalf("an input costs %.0f allocations, expected 0", count)
	}
}

func TestOnlySharedBatchesGetTheLongerSpacing(t *testing.T) {
	for streamCount, expected := range map[int]time.Duration{1: flushSpacing, 2: sharedFlushSpacing} {
		w, now := newStoppedWriter(), time.Now()
		for flushCount := 0; ; flushCount++ {
			for range streamCount {
				stream := w.OpenStream(record.NewSessionID())
				stream.AppendWire([]byte("x"))
				stream.StartFlush()
			}
			ready, deadline := w.lanes[record.Interactive].takeReadyBatch(now)
			if ready != nil {
				continue
			}
			if flushCount != pipelineDepth+1 || deadline.Sub(now) != expected {
				t.Errorf("%d streams wait %s after %d flushes, expected %s after %d", streamCount, deadline.Sub(now), flushCount, expected, pipelineDepth+1)
			}
			break
		}
	}
}

func TestSpacingFollowsLatencyWithinLimits(t *testing.T) {
	for latency, expected := range map[time.Duration]time.Duration{0: flushSpacing, 4 * flushSpacing: 2 * flushSpacing, time.Minute: maxSpacingFactor * flushSpacing} {
		if actual := computeSpacing(record.Interactive, latency); actual != expected {
			t.Errorf("spacing at a latency of %s is %s, expected %s", latency, actual, expected)
		}
	}
}

func TestAReplyJoinsTheBatchOfAScheduledFlush(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newStoppedWriter()
		stream, interactive := w.OpenStream(record.NewSessionID()), w.lanes[record.Interactive]
		stream.AppendWire([]byte("id\n"))
		stream.ScheduleFlush()
		if ready, deadline := interactive.takeReadyBatch(time.Now()); ready != nil || time.Until(deadline) != scheduledFlushDelay {
			t.Fatalf("the input's batch is due in %s, expected %s", time.Until(deadline), scheduledFlushDelay)
		}
		stream.AppendMessage(protocol.Output, protocol.Message{Data: []byte("uid=0")})
		time.Sleep(scheduledFlushDelay)
		if ready, _ := interactive.takeReadyBatch(time.Now()); ready == nil || len(slices.Collect(ready.data.Records())) != 2 {
			t.Fatal("the input and its reply are not one batch")
		}
	})
}
