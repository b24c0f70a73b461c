package proxy

import (
	"testing"
	"time"

	"decoysplice/internal/base/processtime"
	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/rules"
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
