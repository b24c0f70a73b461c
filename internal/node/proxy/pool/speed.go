package pool

import (
	"time"

	"decoysplice/internal/link"
	"decoysplice/internal/protocol"
)

const (
	// An ordinary hold, of referenceHold, lasts as long as an ordinary machine takes for
	// holdOpenCount opens and holdCommandCount commands.
	referenceHold                   = 250 * time.Millisecond
	holdOpenCount, holdCommandCount = 2, 40
	maxHoldExtension                = 30 * time.Second
)

// speedTable holds the agents' measurements of virtual machines. It is immutable.
type speedTable struct {
	byDecoy map[string]link.Speed
	// slowestByClass has the keys of listClasses.
	slowestByClass map[class]link.Speed
}

func (p *Pool) updateSpeedsLocked() {
	table := speedTable{byDecoy: map[string]link.Speed{}, slowestByClass: map[class]link.Speed{}}
	for name, target := range p.members {
		if speed := target.load.Speed; speed != (link.Speed{}) {
			table.byDecoy[name] = speed
			for _, key := range listClasses(target.host.DecoyHost, target.Decoy) {
				key.isWhole = false
				table.slowestByClass[key] = selectSlower(table.slowestByClass[key], speed)
			}
		}
	}
	p.speeds.Store(&table)
}

func selectSlower(first, second link.Speed) link.Speed {
	return link.Speed{OpenTime: max(first.OpenTime, second.OpenTime), CommandTime: max(first.CommandTime, second.CommandTime)}
}

// GetSpeed returns the speed of the full machine decoyName or, if that is empty, of the
// slowest that could serve binding. It is zero except for virtual machines. It takes no lock.
func (p *Pool) GetSpeed(binding protocol.Binding, decoyName string) link.Speed {
	table := p.speeds.Load()
	if decoyName != "" {
		return table.byDecoy[decoyName]
	}
	return selectSlower(
		table.slowestByClass[class{tier: protocol.Full, persona: binding.Persona, protocol: binding.Protocol}],
		table.slowestByClass[class{tier: protocol.Full, persona: binding.Persona}])
}

// ComputeHoldExtension returns how much longer than an ordinary machine one of
// speed takes for the work of a hold. Its attacker is used to equally slow replies.
func ComputeHoldExtension(speed link.Speed) time.Duration {
	return min(max(holdOpenCount*speed.OpenTime+holdCommandCount*speed.CommandTime-referenceHold, 0), maxHoldExtension)
}
