package sandbox

import (
	"os"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// Since Linux 6.12, a task with a shorter time slice runs first and preempts one
// with a longer slice, at an unchanged share of the CPU. The default is under 3 ms.
// Unlike a nice value, a slice needs no privilege, is not shown by ps, and applies
// across autogroups.
const yieldingTimeSlice = 100 * time.Millisecond

// SetYielding sets whether the sandbox's processes, present and future, run after
// other tasks. It ignores errors: a process may exit, and a slice is only a hint.
func (s *Sandbox) SetYielding(isYielding bool) {
	if s.process.Signal(unix.Signal(0)) != nil {
		return // its PID may have been reused
	}
	var slice time.Duration // 0 is the default
	if isYielding {
		slice = yieldingTimeSlice
	}
	pids := []string{strconv.Itoa(s.process.Pid)}
	for index := 0; index < min(len(pids), int(s.limits.ProcessCount)); index++ {
		pid, _ := strconv.Atoi(pids[index])
		if attributes, err := unix.SchedGetAttr(pid, 0); err == nil {
			attributes.Runtime = uint64(slice)
			_ = unix.SchedSetAttr(pid, attributes, 0)
		}
		if s.processes.lastID.Load() > 0 {
			children, _ := os.ReadFile("/proc/" + pids[index] + "/task/" + pids[index] + "/children")
			pids = append(pids, strings.Fields(string(children))...)
		}
	}
}
