package decoyhost

import (
	"cmp"
	"context"
	"time"

	"decoysplice/internal/base/atomicfile"
	"decoysplice/internal/base/cpuload"
	"decoysplice/internal/base/sleep"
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
		if failure := h.diskFailure.Load(); failure != nil {
			current.DiskFailure = *failure
		}
		if current != reported {
			reported = current
			control.SendWithin(cpuload.Interval, link.FrameUtilization, current)
		}
	}
}

// probeDisk maintains diskFailure until ctx ends.
func (h *Host) probeDisk(ctx context.Context) {
	const probeInterval, minimumBytes = 5 * time.Second, 4 << 20
	for h.store != nil && sleep.For(ctx, probeInterval) {
		if err := cmp.Or(atomicfile.CheckSpace(h.store.directory, minimumBytes), atomicfile.ProbeDirectory(h.store.directory)); err != nil {
			h.diskFailure.Store(new(err.Error()))
		} else {
			h.diskFailure.Store(nil)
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
