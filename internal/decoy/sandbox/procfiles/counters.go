package procfiles

import (
	"fmt"
	"os"
	"path"
	"time"

	"decoysplice/internal/decoy/sandbox/control"
)

// readCounterFiles returns the real contents of control.CounterPaths, by name. Those that the kernel lacks are empty.
func readCounterFiles() map[string]string {
	contents := map[string]string{}
	for _, counterPath := range control.CounterPaths {
		content, _ := os.ReadFile("/proc/" + counterPath)
		contents[path.Base(counterPath)] = string(content)
	}
	return contents
}

func listCounterNames() (names []string) {
	for _, counterPath := range control.CounterPaths {
		names = append(names, path.Base(counterPath))
	}
	return names
}

// formatCounters returns a file of control.CounterPaths. One without a model stays as it was before the first sandbox.
func (f *fileSystem) formatCounters(name string, v *view, pid int, now time.Time) string {
	switch name {
	case "vmstat":
		return v.host.FormatVMStat(f.initialCounters[name], v.host.ComputeMemory(v.host.DeriveMeanMemory(f.machineMemory), now), now)
	case "diskstats":
		return v.host.FormatDiskStats(now)
	case "interrupts":
		return v.host.FormatInterrupts(v.host.DeriveHardware().CPUCount, now)
	case "softirqs":
		return v.host.FormatSoftInterrupts(v.host.DeriveHardware().CPUCount, now)
	case "cpu", "io", "memory":
		return v.host.FormatPressure(name, now)
	case "file-nr":
		const batchSize = 32 // Each processor adds to the count in such steps.
		return fmt.Sprintf("%d\t0\t9223372036854775807\n", batchSize*int(v.host.DeriveNumber("open files", 28, 44)+2*v.host.ComputeDrift(now, time.Minute)))
	case "nr":
		entries, _ := os.ReadDir(fmt.Sprint("/proc/", pid, "/root/dev/pts")) // fails only if the reader was killed
		return fmt.Sprintln(max(len(entries)-1, 0))                          // One is ptmx.
	}
	return f.initialCounters[name]
}
