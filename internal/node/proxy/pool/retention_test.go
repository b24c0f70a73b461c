package pool

import (
	"testing"
	"time"

	"decoysplice/internal/cluster/config"
	"decoysplice/internal/link"
	"decoysplice/internal/protocol"
)

func TestDepartedVisitsOutweighTheSpeedOfAHost(t *testing.T) {
	p, now := New(Options{}), time.Now()
	newCandidate := func(load link.Load) candidate {
		parent := &host{agent: newAgentLink(p, config.Agent{}), health: newHostHealth(nil)}
		return candidate{member: &member{Decoy: config.Decoy{Tier: protocol.Full, SessionLimit: 100}, host: parent, load: load}}
	}
	for _, c := range []struct {
		fast, slow  link.Load
		expectsFast bool
	}{
		{link.Load{SessionCount: 74, IdleCount: 25}, link.Load{SessionCount: 58, IdleCount: 25}, true},
		{link.Load{SessionCount: 75, IdleCount: 25}, link.Load{SessionCount: 58, IdleCount: 25}, false},
		{link.Load{SessionCount: 93, IdleCount: 7}, link.Load{SessionCount: 80, IdleCount: 19}, false},
		{link.Load{IdleCount: 100}, link.Load{IdleCount: 100, HasExpendableSlot: true}, false},
		{link.Load{IdleCount: 100}, link.Load{SessionCount: 99}, false},
		{link.Load{IdleCount: 100, ExtraSlotCount: 900}, link.Load{SessionCount: 58}, true},
		{link.Load{SessionCount: 100}, link.Load{SessionCount: 80, IdleCount: 20}, false},
		{link.Load{SessionCount: 93}, link.Load{SessionCount: 58}, true},
	} {
		fast, slow := newCandidate(c.fast), newCandidate(c.slow)
		slow.load.CPUPercent = 100
		slow.host.health.tail.addSample(now, time.Second)
		slow.host.health.slowEndTime.Store(new(now.Add(time.Hour)))
		if isFast := fast.computeCost(now, &Request{}, nil) < slow.computeCost(now, &Request{}, nil); isFast != c.expectsFast {
			t.Errorf("%+v: the selection of the fast decoy is %t", c, isFast)
		}
	}
}
