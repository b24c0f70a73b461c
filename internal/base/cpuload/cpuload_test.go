package cpuload

import (
	"testing"

	"github.com/prometheus/procfs"
)

func TestStolenTimeOutweighsUsedTime(t *testing.T) {
	var load meter
	var times procfs.CPUStat
	for _, phase := range []struct {
		user, steal, idle float64
		expected          int
	}{{1, 0, 9, 10}, {5, 3, 2, 136}, {1, 1, 8, 95}, {0, 0, 10, 0}} {
		percent := 0
		for range 100 {
			times.User, times.Steal, times.Idle = times.User+phase.user, times.Steal+phase.steal, times.Idle+phase.idle
			percent = load.addSample(times)
		}
		if percent != phase.expected {
			t.Errorf("%+v gave %d%%", phase, percent)
		}
	}
}
