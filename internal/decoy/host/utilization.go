package host

import (
	"context"

	"decoysplice/internal/agent/link"
	"decoysplice/internal/base/cpuload"
)

// Below idlePercent a machine delays no session, and reports that value.
const idlePercent = 25

// sendUtilization lets proxies give a slow or busy machine fewer slots.
func sendUtilization(ctx context.Context, control *link.Control) {
	reported := 0
	cpuload.Watch(ctx, func(percent int) {
		percent = min(max(percent, idlePercent), 100)
		if percent != reported {
			reported = percent
			control.SendWithin(cpuload.Interval, link.FrameUtilization, percent)
		}
	})
}

func (h *Host) hasFullMachine() bool {
	for _, target := range h.members {
		if target.machine != nil {
			return true
		}
	}
	return false
}
