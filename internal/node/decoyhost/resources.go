package decoyhost

import (
	"fmt"
	"os"
	"path"

	"github.com/prometheus/procfs"

	"decoysplice/internal/link"
)

// The thresholds of readResourcePercent.
const (
	// From pressurePercent, departed visits move to disk.
	pressurePercent = 60
	// From spareResourcePercent, they also count toward the session limits.
	spareResourcePercent = 70
	// From criticalTaskPercent of the process ids, slots only replace others. Without
	// a free id, every Go process on the machine would crash at its next thread.
	criticalTaskPercent = 85
	unknownPercent      = 100
)

func getPressure(resourcePercent, taskPercent int) link.Pressure {
	switch {
	case taskPercent >= criticalTaskPercent && taskPercent != unknownPercent:
		return link.PressureCritical
	case resourcePercent >= pressurePercent:
		return link.PressureHigh
	default:
		return link.PressureNone
	}
}

// readResourcePercent returns the highest use among memory, process ids and descriptors.
func readResourcePercent() int {
	return max(readMemoryPercent(), readCgroupPercent(), readTaskPercent(), readDescriptorPercent())
}

// readMemoryPercent, like the other readers, returns unknownPercent if the value is unknown.
func readMemoryPercent() int {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return unknownPercent
	}
	memory, err := proc.Meminfo()
	if err != nil || memory.MemAvailable == nil {
		return unknownPercent
	}
	return 100 - int(*memory.MemAvailable*100 / *memory.MemTotal)
}

// readTaskPercent returns the share of the kernel's process ids in use. An idle shell slot has about 60.
func readTaskPercent() int {
	var load float64
	var runningCount, taskCount, idLimit, taskLimit int
	scanFile("/proc/loadavg", "%f %f %f %d/%d", &load, &load, &load, &runningCount, &taskCount)
	scanFile("/proc/sys/kernel/pid_max", "%d", &idLimit)
	scanFile("/proc/sys/kernel/threads-max", "%d", &taskLimit)
	if min(idLimit, taskLimit) == 0 {
		return unknownPercent
	}
	return 100 * taskCount / min(idLimit, taskLimit)
}

func readDescriptorPercent() int {
	self, _ := procfs.Self() // Limits then fails too.
	count, _ := self.FileDescriptorsLen()
	limits, err := self.Limits()
	if err != nil {
		return unknownPercent
	}
	return int(100 * uint64(count) / limits.OpenFiles)
}

// readCgroupPercent covers the limits of a container or a service, and returns 0 if there are none.
func readCgroupPercent() (percent int) {
	const root = "/sys/fs/cgroup"
	var group string
	scanFile("/proc/self/cgroup", "0::%s", &group)
	for directory := path.Join(root, group); len(directory) >= len(root); directory = path.Dir(directory) {
		for _, controller := range []string{"/memory", "/pids"} {
			var current, limit int
			scanFile(directory+controller+".current", "%d", &current)
			if scanFile(directory+controller+".max", "%d", &limit); limit > 0 {
				percent = max(percent, 100*current/limit)
			}
		}
	}
	return percent
}

func scanFile(name, format string, values ...any) {
	content, _ := os.ReadFile(name)
	_, _ = fmt.Sscanf(string(content), format, values...) // An error leaves the values at 0.
}
