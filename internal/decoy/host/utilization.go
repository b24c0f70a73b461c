package host

import (
	"context"

	"decoysplice/internal/agent/link"
	"decoysplice/internal/base/cpuload"
)

// Below idlePercent a machine delays no session, and reports that value.
const idlePercent = 25

// sendUtilization lets proxies give a slow or busy machine fewer slots.
func (h *Host) sendUtilization(ctx context.Context, control *link.Control) {
	var reported link.Utilization
	report := func(percent int) {
		current := link.Utilization{
			CPUPercent: min(max(percent, idlePercent), 100), HasSpareResources: hasSpareResources(),
			CanSuspend: h.store != nil, CanShutDown: h.store != nil, AcceptsReturnTTL: true,
		}
		if current != reported {
			reported = current
			control.SendWithin(cpuload.Interval, link.FrameUtilization, current)
		}
	}
	report(0)
	cpuload.Watch(ctx, report)
}

func (h *Host) hasFullMachine() bool {
	for _, target := range h.members {
		if target.machine != nil {
			return true
		}
	}
	return false
}
