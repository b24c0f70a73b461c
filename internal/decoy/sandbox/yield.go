package sandbox

import (
	"os"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"decoysplice/internal/decoy/sandbox/image"
)

// Since Linux 6.12, a task with a shorter time slice runs first and preempts one
// with a longer slice, at an unchanged share of the CPU. The default is under 3 ms.
// Unlike a nice value, a slice needs no privilege, is not shown by ps, and applies
// across autogroups.
const yieldingTimeSlice = 100 * time.Millisecond

// SetYielding sets whether the sandbox's threads, present and future, run after
// other tasks.
func (s *Sandbox) SetYielding(isYielding bool) {
	var slice time.Duration // 0 is the default
	if isYielding {
		slice = yieldingTimeSlice
	}
	s.updateScheduling(func(_ string, attributes *unix.SchedAttr) { attributes.Runtime = uint64(slice) })
}

// setIdleOnly sets whether the present threads of the sandbox's programs get only
// CPU time that no other task needs. Without root it cannot be undone, and has no
// effect across autogroups.
func (s *Sandbox) setIdleOnly(isIdleOnly bool) {
	policy, nice := uint32(unix.SCHED_NORMAL), "0"
	if isIdleOnly {
		policy, nice = unix.SCHED_IDLE, "19"
	}
	s.updateScheduling(func(threadID string, attributes *unix.SchedAttr) {
		if threadID != strconv.Itoa(s.process.Pid) {
			attributes.Policy, attributes.Runtime = policy, 0
			_ = os.WriteFile("/proc/"+threadID+"/autogroup", []byte(nice), 0) // the kernel may lack autogroups
		}
	})
}

// updateScheduling visits the guest's main thread and each thread of its programs,
// parents first. It ignores errors, because any of them may exit.
func (s *Sandbox) updateScheduling(update func(threadID string, attributes *unix.SchedAttr)) {
	if s.process.Signal(unix.Signal(0)) != nil {
		return // its PID may have been reused
	}
	threadIDs := []string{strconv.Itoa(s.process.Pid)}
	for index := 0; index < min(len(threadIDs), int(s.limits.ProcessCount)); index++ {
		threadID := threadIDs[index]
		number, _ := strconv.Atoi(threadID)
		if attributes, err := unix.SchedGetAttr(number, 0); err == nil {
			update(threadID, attributes)
			_ = unix.SchedSetAttr(number, attributes, 0)
		}
		if s.processes.lastID.Load() == 0 {
			return
		}
		text, _ := os.ReadFile("/proc/" + threadID + "/task/" + threadID + "/children")
		children := strings.Fields(string(text))
		if index == 0 {
			children = children[min(image.MinimumZombieCount, len(children)):] // the oldest come first
		}
		for _, pid := range children {
			threads, _ := os.ReadDir("/proc/" + pid + "/task")
			for _, thread := range threads {
				threadIDs = append(threadIDs, thread.Name())
			}
		}
	}
}
