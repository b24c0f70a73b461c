package pool

import (
	"strconv"
	"testing"

	"decoysplice/internal/cluster/config"
	"decoysplice/internal/link"
	"decoysplice/internal/protocol"
)

func TestFullMachinesAreBusyOnlyIfAllAvailableOnesAre(t *testing.T) {
	newMember := func(tier protocol.Tier, percent int, isAvailable bool) *member {
		return &member{Decoy: config.Decoy{Tier: tier}, host: &host{}, available: isAvailable, load: link.Load{CPUPercent: percent}}
	}
	busy := newMember(protocol.Full, busyPercent, true)
	for index, c := range []struct {
		members  []*member
		expected bool
	}{
		{nil, false},
		{[]*member{busy, newMember(protocol.Full, busyPercent-1, true)}, false},
		{[]*member{busy, newMember(protocol.Full, 0, false), newMember(protocol.Cheap, 0, true)}, true},
	} {
		p := &Pool{members: map[string]*member{}}
		for number, added := range c.members {
			p.members[strconv.Itoa(number)] = added
		}
		if p.updateFullLoadLocked(); p.AreFullMachinesBusy() != c.expected {
			t.Errorf("case %d: AreFullMachinesBusy is %t, expected %t", index, !c.expected, c.expected)
		}
	}
}
