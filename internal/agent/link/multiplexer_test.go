package link

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/protocol"
)

// newUnconnectedChannel returns channel 1 of a multiplexer that sends nothing.
func newUnconnectedChannel(t testing.TB) *channel {
	m := newMultiplexer(&Control{ctx: context.Background()}, nil)
	for index := range laneCount {
		testenv.RequireNoError(t, m.attachLane(index, newStream(newBufferConn(nil, 0))))
	}
	added, err := m.addChannel(1)
	testenv.RequireNoError(t, err)
	return added
}

func TestMessagesKeepTheirOrderAcrossLanes(t *testing.T) { runOnBothPaths(t, checkMessageOrder) }

func checkMessageOrder(t *testing.T, client *Client) {
	for _, isDetachable := range []bool{false, true} {
		leg, err := client.Open(t.Context(), OpenRequest{Detachable: isDetachable})
		testenv.RequireNoError(t, err)
		random, inputs := rand.New(rand.NewPCG(1, 2)), make([]protocol.Message, 300)
		for index := range inputs {
			inputs[index].Data = bytes.Repeat([]byte{byte(index)}, 1<<random.IntN(21))
		}
		var writer sync.WaitGroup
		writer.Go(func() { _ = leg.Write(inputs...) })
		for index, input := range inputs {
			if output, err := leg.Read(); err != nil || !bytes.Equal(output.Data, input.Data) {
				t.Fatalf("output %d differs from its input, error %v", index, err)
			}
		}
		writer.Wait()
	}
}

func TestABlockedSessionDoesNotStallAnother(t *testing.T) { runOnBothPaths(t, checkSessionIsolation) }

func checkSessionIsolation(t *testing.T, client *Client) {
	blocked, healthy := openLeg(t, client, "block"), openLeg(t, client, "")
	bulk := protocol.Message{Data: make([]byte, windowSize)}
	for sentSize := 0; blocked.TryWrite(bulk); sentSize += len(bulk.Data) {
		if sentSize > receiveLimit {
			t.Fatalf("a blocked session accepted %d bytes", sentSize)
		}
		testenv.RequireNoError(t, checkEcho(healthy, strings.Repeat("x", minBulkSize)))
	}
	testenv.RequireNoError(t, checkEcho(healthy, "id"))
	testenv.RequireNoError(t, checkEcho(healthy, strings.Repeat("x", windowSize)))
}

func TestAResetFollowsEarlierFrames(t *testing.T) {
	c := newUnconnectedChannel(t)
	c.receiveFrame(1, Frame{Type: frameReset})
	c.receiveFrame(0, Frame{Type: frameMessage})
	_, err := c.readFrame()
	testenv.RequireNoError(t, err)
	if _, err := c.readFrame(); !errors.Is(err, errReset) {
		t.Fatalf("error is %v, expected %v", err, errReset)
	}
}

func TestReadableCallbackRunsOnceForAFrameOrAClose(t *testing.T) {
	c, callCount := newUnconnectedChannel(t), 0
	requireState := func(expectedCallCount int, expectsRegistration bool) {
		t.Helper()
		if isRegistered := c.notifyReadable(func() { callCount++ }); callCount != expectedCallCount || isRegistered != expectsRegistration {
			t.Fatalf("%d calls and registration %t, expected %d and %t", callCount, isRegistered, expectedCallCount, expectsRegistration)
		}
	}
	requireState(0, true)
	for sequence := range uint32(2) {
		c.receiveFrame(sequence, Frame{Type: frameMessage})
	}
	for range 2 {
		requireState(1, false)
		_, err := c.readFrame()
		testenv.RequireNoError(t, err)
	}
	requireState(1, true)
	testenv.RequireNoError(t, c.Close())
	requireState(2, false)
}

func TestAPeerThatIgnoresTheWindowLosesItsChannel(t *testing.T) {
	for firstSequence := range uint32(2) {
		c := newUnconnectedChannel(t)
		for index := range uint32(receiveLimit/frameOverhead + 1) {
			c.receiveFrame(firstSequence+index, Frame{Type: frameMessage})
		}
		_, err := c.readFrame()
		requireErrorText(t, err, "unread link frames exceed")
	}
}

func FuzzReceiveFrames(f *testing.F) {
	sender := newUnconnectedChannel(f)
	testenv.RequireNoError(f, errors.Join(sender.Write(sampleMessages...), sender.Close()))
	f.Add(*sender.multiplexer.lanes[interactiveLane].stream.Load().queued, uint64(1))
	f.Fuzz(func(t *testing.T, encoded []byte, seed uint64) {
		c := newUnconnectedChannel(t)
		if err := c.multiplexer.receiveFrames(newStream(newBufferConn(encoded, seed))); errors.Is(err, io.EOF) && c.credit > windowSize {
			t.Fatalf("credit %d exceeds the window", c.credit)
		}
	})
}

func TestClosingSendsNoPacketOfItsOwn(t *testing.T) {
	ended, refused := newUnconnectedChannel(t), newUnconnectedChannel(t)
	refused.receiveFrame(0, Frame{Type: frameRefuse})
	if refused.Close(); refused.sendSequence != 0 {
		t.Error("a refused channel sent a reset")
	}
	l := &ended.multiplexer.lanes[interactiveLane]
	if ended.postFrame(frameEnd); l.flushTimer == nil {
		t.Error("the end frame was not deferred")
	}
	<-l.wakeup // It is sent although no other frame follows.
}

func TestAServerAnswersOnTheLaneOfTheInput(t *testing.T) {
	c := newUnconnectedChannel(t)
	c.multiplexer.serveChannel = func(*channel) {}
	for sequence, expected := range []int{bulkLane, interactiveLane} {
		c.receiveFrame(uint32(sequence), Frame{Type: frameMessage, Payload: make([]byte, expected*minBulkSize)})
		_, err := c.readFrame()
		testenv.RequireNoError(t, err)
		if c.tryQueueEncoded(nil) != &c.multiplexer.lanes[expected] {
			t.Errorf("the reply did not take lane %d", expected)
		}
	}
}
