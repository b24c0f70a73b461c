package cpuload

import (
	"testing"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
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

func TestIdleTimeOutsideTheAffinityMaskIsIgnored(t *testing.T) {
	var usable unix.CPUSet
	if err := unix.SchedGetaffinity(0, &usable); err != nil {
		t.Fatal(err)
	}
	statistics := procfs.Stat{CPU: map[int64]procfs.CPUStat{}}
	for index := range 1024 {
		if statistics.CPU[int64(index)] = (procfs.CPUStat{Idle: 1}); usable.IsSet(index) {
			statistics.CPU[int64(index)] = procfs.CPUStat{System: 1}
		}
	}
	if sum := sumUsableTimes(statistics); sum.Idle != 0 || sumUsedTime(sum) != float64(usable.Count()) {
		t.Errorf("the sum is %+v, expected %d busy CPUs and no idle one", sum, usable.Count())
	}
}
