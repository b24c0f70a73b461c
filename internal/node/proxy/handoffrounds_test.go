package proxy

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/rules"
	"decoysplice/internal/protocol"
	"decoysplice/internal/visit"
)

// limitedOwner drops the requests of a member that follow the permitted count. An owner syncs at most once for each request.
type limitedOwner struct {
	protocol.Conn
	permittedCount *atomic.Int64
}

func (o limitedOwner) Write(requests ...protocol.Message) error {
	if o.permittedCount.Add(-1) < 0 {
		return nil
	}
	return o.Conn.Write(requests...)
}

// startVisitOwner gives the sessions of p a visit with one owner.
func (p *testProxy) startVisitOwner(permittedCount *atomic.Int64) {
	directory := visit.NewDirectory(time.Hour)
	p.settings.Load().deployment.ReturnTTL = time.Hour
	p.visits = visit.NewClient(func(_ context.Context, _ string, binding protocol.Binding) (protocol.Conn, error) {
		return limitedOwner{directory.Join(binding), permittedCount}, nil
	})
	p.visits.SetOwners(visit.Owners{Agents: []string{"agent"}}, time.Hour)
}

func (p *testProxy) getOnlyRelay() (found *relay) {
	for _, r := range p.relays.Range {
		found = r.(*relay)
	}
	return found
}

func TestHandoffWaitsForOneRoundOfItsVisitsOwners(t *testing.T) {
	var permittedCount atomic.Int64
	permittedCount.Store(1000)
	p := startTestProxy(t)
	p.startVisitOwner(&permittedCount)
	a := p.startSession()
	a.runCommand("id", "1")
	r := p.getOnlyRelay()
	testenv.WaitUntil(t, "the session has a target", func() bool {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		return r.machine.HasTarget()
	})
	r.visit.member.RefreshViews()
	testenv.WaitUntil(t, "the owner has answered all requests", func() bool { return r.visit.member.GetStatus().HasQuorum })

	permittedCount.Store(1)
	a.sendCommand("trigger")
	testenv.WaitUntil(t, "the trigger is answered", func() bool { return len(a.outputs) > 0 })
	a.expectReply("2 full")
	if status := r.visit.member.GetStatus(); status.IsPending || !status.HasSlot() || !status.HasArchive() || status.IsDirty() {
		t.Errorf("the visit has the status %+v after the reply, expected a committed slot with its base", status)
	}
	a.endSession()
}

func TestOutputThatPrecedesTheBaseCannotBlockIt(t *testing.T) {
	const floodSize = 8 << 20
	var permittedCount atomic.Int64
	permittedCount.Store(1000)
	p := startTestProxy(t)
	p.startVisitOwner(&permittedCount)
	p.host.earlySize.Store(floodSize)
	a := p.startSession()
	a.runCommand("id", "1")
	a.sendCommand("trigger flood")
	testenv.WaitUntil(t, "the reply is delivered", func() bool { return len(a.outputs) == floodSize/floodPieceSize })
	if status := p.getOnlyRelay().visit.member.GetStatus(); !status.HasArchive() {
		t.Errorf("the visit has the status %+v after the reply, expected a base", status)
	}
	a.endSession()
}

// The handoff has no trigger and no reply, so only its commit can hold back the write.
func TestOutputWaitsForTheCommitOfAHandoff(t *testing.T) {
	p := startTestProxy(t)
	a := p.startSession()
	a.runCommand("id", "1")
	r := p.getOnlyRelay()
	p.captures.Nodes[1].Stop()
	r.step(func(now time.Duration) { r.machine.Escalate(now, &rules.Trigger{HoldTimeout: time.Minute}) })
	testenv.WaitUntil(t, "the session is handed off", func() bool {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		return r.machine.GetTier() == protocol.Full
	})
	go func() { _ = a.Write(protocol.Message{Data: []byte("notice")}) }() // expectReply reports a failure.
	select {
	case output := <-a.outputs:
		t.Fatalf("the output %q left with one copy of the commit", output.Data)
	case <-time.After(200 * time.Millisecond):
	}
	p.captures.Nodes[1].Start()
	a.expectReply("notice")
	a.endSession()
}
