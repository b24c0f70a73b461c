package host

import (
	"testing"

	"github.com/prometheus/procfs"
)

func TestUtilizationCountsStolenTimeAndIsConstantWhenIdle(t *testing.T) {
	var meter utilizationMeter
	var times procfs.CPUStat
	for _, phase := range []struct {
		user, steal, idle float64
		expected          int
	}{{1, 0, 9, idlePercent}, {5, 3, 2, 80}, {0, 0, 10, idlePercent}} {
		percent := 0
		for range 30 {
			times.User, times.Steal, times.Idle = times.User+phase.user, times.Steal+phase.steal, times.Idle+phase.idle
			percent = meter.addSample(times)
		}
		if percent != phase.expected {
			t.Errorf("%+v gave %d%%", phase, percent)
		}
	}
}
