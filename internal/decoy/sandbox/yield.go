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

// SetYielding sets whether the sandbox's threads, present and future, run after
// other tasks.
func (s *Sandbox) SetYielding(isYielding bool) {
	s.schedulingMutex.Lock()
	defer s.schedulingMutex.Unlock()
	wasYielding := s.isYielding.Swap(isYielding)
	if wasYielding == isYielding {
		return
	}
	var slice time.Duration // 0 is the default
	if isYielding {
		slice = yieldingTimeSlice
	}
	s.updateScheduling(func(_ int, attributes *unix.SchedAttr) { attributes.Runtime = uint64(slice) })
}

// setNice gives the present threads of the sandbox's programs only CPU time that
// other tasks leave, shared by nice, unless nice is 0. Without root it cannot be
// undone, and has no effect across autogroups.
func (s *Sandbox) setNice(nice int) {
	s.group.SetNice(nice)
	s.updateScheduling(func(threadID int, attributes *unix.SchedAttr) {
		if threadID != s.process.Pid {
			attributes.Policy, attributes.Runtime = unix.SCHED_NORMAL, 0
			if nice != 0 {
				// Across autogroups, only the slice lets others preempt, and SCHED_IDLE keeps the one that it finds.
				attributes.Runtime = uint64(yieldingTimeSlice)
				_ = unix.SchedSetAttr(threadID, attributes, 0)
				attributes.Policy = unix.SCHED_IDLE
			}
			_ = os.WriteFile("/proc/"+strconv.Itoa(threadID)+"/autogroup", []byte(strconv.Itoa(nice)), 0) // the kernel may lack autogroups
		}
	})
}

// updateScheduling visits the guest's main thread and each thread of its programs,
// parents first. It ignores errors, because any of them may exit.
func (s *Sandbox) updateScheduling(update func(threadID int, attributes *unix.SchedAttr)) {
	if s.process.Signal(unix.Signal(0)) != nil {
		return // its PID may have been reused
	}
	threadIDs := []string{strconv.Itoa(s.process.Pid)}
	for index := 0; index < min(len(threadIDs), int(s.options.Limits.ProcessCount)+syntheticProcessLimit); index++ {
		threadID := threadIDs[index]
		number, _ := strconv.Atoi(threadID)
		if attributes, err := unix.SchedGetAttr(number, 0); err == nil {
			update(number, attributes)
			_ = unix.SchedSetAttr(number, attributes, 0)
		}
		if !s.hasStartedProcess.Load() {
			return
		}
		text, _ := os.ReadFile("/proc/" + threadID + "/task/" + threadID + "/children")
		for pid := range strings.FieldsSeq(string(text)) {
			threads, _ := os.ReadDir("/proc/" + pid + "/task")
			for _, thread := range threads {
				threadIDs = append(threadIDs, thread.Name())
			}
		}
	}
}
