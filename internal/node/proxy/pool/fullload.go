package pool

import "decoysplice/internal/protocol"

// busyPercent is the CPU load from which a machine's commands queue.
const busyPercent = 70

func (p *Pool) updateFullLoadLocked() {
	hasMachine := false
	for _, target := range p.members {
		if target.Tier != protocol.Full || !target.available || target.host.IsSingleSlot() {
			continue
		}
		if hasMachine = true; target.load.CPUPercent < busyPercent {
			p.areFullMachinesBusy.Store(false)
			return
		}
	}
	p.areFullMachinesBusy.Store(hasMachine)
}

// AreFullMachinesBusy reports whether each available full machine with slots has busyPercent. It takes no lock.
func (p *Pool) AreFullMachinesBusy() bool { return p.areFullMachinesBusy.Load() }
