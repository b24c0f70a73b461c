package decoyhost

import (
	"decoysplice/internal/base/cpuload"
	"decoysplice/internal/link"
)

// Below idlePercent a machine delays no session, and reports that value.
const idlePercent = 25

// pressureStep is the resolution of the reported pressure, which spares an idle host its reports.
const pressureStep = 5

// newUtilizationReporter returns a function that sends each change, which lets proxies give a slow or busy machine fewer slots.
func (h *Host) newUtilizationReporter(control *link.Control) func(percent int) {
	var reported link.Utilization
	var pressure cpuload.PressureMeter
	return func(percent int) {
		resourcePercent := readResourcePercent()
		current := link.Utilization{
			CPUPercent:        min(max(percent, idlePercent), 100),
			PressurePercent:   pressure.ReadPercent() / pressureStep * pressureStep,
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
