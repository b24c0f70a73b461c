package testenv

import (
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// idleSampleDuration also spaces the admissions, so that each sample includes the previous lab's start.
const idleSampleDuration = 400 * time.Millisecond

// measureIdleShare returns the idle fraction of this process's cores. Time that a
// hypervisor has stolen is not idle. The result is 0 if /proc/stat is unreadable.
func measureIdleShare() float64 {
	var cores unix.CPUSet
	if err := unix.SchedGetaffinity(0, &cores); err != nil {
		return 0
	}
	startTime, idleSeconds := time.Now(), readIdleSeconds(cores)
	time.Sleep(idleSampleDuration)
	return (readIdleSeconds(cores) - idleSeconds) / time.Since(startTime).Seconds() / float64(cores.Count())
}

func readIdleSeconds(cores unix.CPUSet) (seconds float64) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return 0
	}
	status, _ := proc.Stat() // It has no cores after an error.
	for index, core := range status.CPU {
		if cores.IsSet(int(index)) {
			seconds += core.Idle + core.Iowait
		}
	}
	return seconds
}
