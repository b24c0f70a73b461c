package proxy

import (
	"fmt"
	"strings"
	"sync"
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
