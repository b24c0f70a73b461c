package micro

import (
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// process is a PID. The measurements of one that has exited are zero, and its
// sessions report the failure.
type process int

// readCPUTime returns the user and system time of all threads.
func (p process) readCPUTime() time.Duration {
	const schedulerClock = 2 // as in clock_getcpuclockid
	var value unix.Timespec
	_ = unix.ClockGettime(^int32(p)<<3|schedulerClock, &value)
	return time.Duration(value.Nano())
}

// readMemory returns the current and the highest resident size, in bytes.
func (p process) readMemory() (current, peak float64) {
	entry, err := procfs.NewProc(int(p))
	if err != nil {
		return 0, 0
	}
	status, _ := entry.NewStatus()
	return float64(status.VmRSS), float64(status.VmHWM)
}

func (p process) setAffinity(cpus *unix.CPUSet) error {
	// The second pass covers threads that started during the first.
	for range 2 {
		threads, err := procfs.AllThreads(int(p))
		if err != nil {
			return err
		}
		for _, thread := range threads {
			if err := unix.SchedSetaffinity(thread.PID, cpus); err != nil && !errors.Is(err, unix.ESRCH) {
				return fmt.Errorf("set the CPU affinity of thread %d: %w", thread.PID, err)
			}
		}
	}
	return nil
}

func (p process) pinToCPU(cpu int) error {
	var cpus unix.CPUSet
	cpus.Set(cpu)
	return p.setAffinity(&cpus)
}

// reserveCPU keeps this process and its future children off the middle CPU. The
// first and the last tend to receive the interrupts of devices.
func reserveCPU() (cpu int, restore func(), err error) {
	var original unix.CPUSet
	if err := unix.SchedGetaffinity(0, &original); err != nil {
		return 0, nil, err
	}
	if original.Count() < 2 {
		return 0, nil, errors.New("the benchmark needs at least 2 CPUs")
	}
	for index, foundCount := 0, 0; foundCount <= original.Count()/2; index++ {
		if original.IsSet(index) {
			cpu, foundCount = index, foundCount+1
		}
	}
	self, remaining := process(os.Getpid()), original
	remaining.Clear(cpu)
	return cpu, func() { _ = self.setAffinity(&original) }, self.setAffinity(&remaining)
}
