package decoyhost

import (
	"decoysplice/internal/base/cpuload"
	"decoysplice/internal/link"
)

// Below idlePercent a machine delays no session, and reports that value.
const idlePercent = 25

// newUtilizationReporter returns a function that sends each change, which lets proxies give a slow or busy machine fewer slots.
func (h *Host) newUtilizationReporter(control *link.Control) func(percent int) {
	var reported link.Utilization
	return func(percent int) {
		resourcePercent := readResourcePercent()
		current := link.Utilization{
			CPUPercent:        min(max(percent, idlePercent), 100),
			HasSpareResources: resourcePercent < spareResourcePercent, Pressure: getPressure(resourcePercent, readTaskPercent()),
			CanSuspend: h.store != nil, CanShutDown: h.store != nil, AcceptsReturnTTL: true,
		}
		if current != reported {
			reported = current
			control.SendWithin(cpuload.Interval, link.FrameUtilization, current)
		}
	}
}

func (h *Host) hasFullMachine() bool {
	for _, target := range h.members {
		if target.machine != nil {
			return true
		}
	}
	return false
}
