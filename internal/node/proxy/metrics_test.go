package proxy

import (
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"decoysplice/internal/base/processtime"
	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/rules"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
)

func TestHoldTimeoutsShowALackOfFullMachines(t *testing.T) {
	p := startTestProxy(t)
	p.settings.Load().deployment.Sessions.FollowerDebt = time.Hour
	for range 12 {
		p.relays.Clear()
		a := p.startSession()
		a.runCommand("id", "1")
		r := p.getOnlyRelay()
		r.step(func(now time.Duration) {
			r.machine.Escalate(now-time.Second, &rules.Trigger{HoldTimeout: time.Nanosecond})
		})
		a.endSession()
	}
	p.pressure.Start(t.Context(), 1, processtime.ReadCPUTime)
	testenv.WaitUntil(t, "the lack is reported", p.pressure.LacksFullMachines)
}

func TestStallOfAHandoffIncludesTheWaitOfItsReply(t *testing.T) {
	p := startTestProxy(t)
	stalls := make(chan float64, 1)
	p.metrics.handoffStall = prometheus.ObserverFunc(func(seconds float64) { stalls <- seconds })
	a := p.startSession()
	a.runCommand("id", "1")
	r := p.getOnlyRelay()
	r.step(func(now time.Duration) { r.machine.Escalate(now, &rules.Trigger{HoldTimeout: time.Minute}) })
	waitForRelay := func(description string, condition func() bool) {
		testenv.WaitUntil(t, description, func() bool {
			r.mutex.Lock()
			defer r.mutex.Unlock()
			return condition()
		})
	}
	waitForRelay("the handoff is durable", func() bool { return r.machine.GetTier() == protocol.Full && r.promotionEpoch == 0 })
	p.captures.Nodes[1].Stop()
	a.sendCommand("id")
	const delay = 2 * event.MaxUnnoticedStall
	waitForRelay("the reply has waited for the log", func() bool { return r.handoffStall.hasReply && time.Since(r.handoffStall.readyTime) > delay })
	p.captures.Nodes[1].Start()
	a.expectReply("2")
	if stall := <-stalls; stall < delay.Seconds() {
		t.Errorf("the stall is %f s, expected at least %s", stall, delay)
	}
	a.endSession()
}
