package proxy

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
)

func (p *testProxy) waitForClosedLegs() {
	testenv.WaitUntil(p.t, "every leg is closed", func() bool { return p.host.openCount.Load() == 0 })
}

func TestConcurrentSessionsUploadVoteAndHandOff(t *testing.T) {
	const sessionCount, writeCount = 12, 24
	p := startTestProxy(t)
	var sessions sync.WaitGroup
	for range sessionCount {
		sessions.Go(func() {
			a := p.startSession()
			a.runCommand("risky", "1")
			for range writeCount { // more than the windows and the transcript's memory hold
				a.inputs <- protocol.Message{Kind: shell.KindData, Flags: protocol.Opaque, Data: make([]byte, 32<<10)}
			}
			for index := range writeCount {
				a.expectReply(fmt.Sprint(index + 2))
			}
			a.runCommand("trigger", fmt.Sprint(writeCount+2, " full"))
			a.runCommand("id", fmt.Sprint(writeCount+3))
			a.endSession()
		})
	}
	sessions.Wait()
	p.waitForClosedLegs()
}

func TestReplyWaitsForSecondCopy(t *testing.T) {
	p := startTestProxy(t)
	a := p.startSession()
	a.runCommand("id", "1")
	p.captures.Nodes[1].Stop()
	a.sendCommand("id")
	select {
	case output := <-a.outputs:
		t.Fatalf("the reply %q left with one copy of its input", output.Data)
	case <-time.After(200 * time.Millisecond):
	}
	p.captures.Nodes[1].Start()
	a.expectReply("2")
	a.endSession()
}

// windowedAttacker has the long input queue of SSH. Like a line editor that yanks,
// it produces inputs without reading the socket.
type windowedAttacker struct{ *testAttacker }

func (windowedAttacker) HasBacklog(uint32) bool   { return false }
func (windowedAttacker) Consume(protocol.Message) {}

func TestDecodedInputWaitsForTheLog(t *testing.T) {
	const inputCount, backlogLimit = 64, 8 << 20
	p := startTestProxy(t)
	a := p.startWrappedSession(func(a *testAttacker) protocol.Conn { return windowedAttacker{a} })
	a.runCommand("id", "1")
	p.captures.Nodes[1].Stop()
	var sentCount atomic.Int64
	go func() {
		for range inputCount {
			a.inputs <- protocol.Message{Kind: shell.KindData, Flags: protocol.Opaque, Data: make([]byte, 256<<10)}
			sentCount.Add(1)
		}
	}()
	testenv.WaitUntil(t, "the reader waits or has read everything", func() bool {
		return a.socket.capacityWait.addTick() > 0 || sentCount.Load() == inputCount
	})
	if size := p.capture.GetStatistics().BacklogBytes; size > backlogLimit {
		t.Errorf("the backlog has %d bytes, expected at most %d", size, backlogLimit)
	}
	p.captures.Nodes[1].Start()
	for index := range inputCount {
		a.expectReply(fmt.Sprint(index + 2))
	}
	a.endSession()
}

func TestCrashedCheapPrimaryIsReplaced(t *testing.T) {
	p := startTestProxy(t)
	a := p.startSession()
	a.runCommand("id", "1")
	a.runCommand("crash", "2")
	a.endSession()
	p.waitForClosedLegs()
}

func TestLostSlotWithUnknownStateEndsSession(t *testing.T) {
	p := startTestProxy(t)
	a := p.startSession()
	a.runCommand("trigger", "1 full")
	a.runCommand("crash", "")
	close(a.inputs)
	if reason := <-a.closeReason; !strings.HasSuffix(reason, "no replay can restore the slot") {
		t.Errorf("the session ended with %q", reason)
	}
	p.waitForClosedLegs()
}
