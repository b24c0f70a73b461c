package guest

import (
	"cmp"
	"errors"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// A memory cgroup needs a delegation that an unprivileged machine lacks, so the
// guest enforces the memory limit by polling. Each tick costs one system call;
// processes are scanned only if the host has lost memory, or a scan is overdue.
const (
	memoryPollInterval = 250 * time.Millisecond
	memoryScanInterval = 5 * time.Second
)

// hasChildren ignores the daemons' zombies. Every other process of the sandbox
// descends from a child of the guest.
func hasChildren() bool {
	var info unix.Siginfo
	return !errors.Is(unix.Waitid(unix.P_ALL, 0, &info, unix.WEXITED|unix.WNOHANG|unix.WNOWAIT, nil), unix.ECHILD)
}

func getFreeBytes() uint64 {
	var host unix.Sysinfo_t
	_ = unix.Sysinfo(&host) // fails only for an invalid address
	return host.Freeram * uint64(host.Unit)
}

// enforceMemoryLimit never returns. While no program runs, it waits for started.
func enforceMemoryLimit(limitBytes uint64, started <-chan struct{}) {
	peakFreeBytes := getFreeBytes() // since lastScan
	lastScan := time.Now()
	for {
		if time.Sleep(memoryPollInterval); !hasChildren() {
			<-started
			peakFreeBytes, lastScan = getFreeBytes(), time.Now()
			continue
		}
		now, freeBytes := time.Now(), getFreeBytes()
		peakFreeBytes = max(peakFreeBytes, freeBytes)
		if peakFreeBytes-freeBytes >= limitBytes/2 || now.Sub(lastScan) >= memoryScanInterval {
			killLargestProcesses(limitBytes)
			peakFreeBytes, lastScan = freeBytes, now
		}
	}
}

// killLargestProcesses spares the smallest processes that fit in limitBytes.
func killLargestProcesses(limitBytes uint64) {
	type usage struct {
		pid   int
		bytes uint64
	}
	var usages []usage
	entries, _ := os.ReadDir("/proc") // the next scan retries
	for _, entry := range entries {
		if pid, err := strconv.Atoi(entry.Name()); err == nil {
			usages = append(usages, usage{pid, measureMemory("/proc/" + entry.Name())})
		}
	}
	slices.SortFunc(usages, func(a, b usage) int { return cmp.Compare(a.bytes, b.bytes) })
	var totalBytes uint64
	for _, process := range usages {
		if totalBytes += process.bytes; totalBytes > limitBytes {
			_ = unix.Kill(process.pid, unix.SIGKILL) // it may have exited
		}
	}
}

// measureMemory returns the bytes of a process that the kernel cannot reclaim.
// It asks the first live thread, because the main thread may have exited.
func measureMemory(processDirectory string) uint64 {
	var totalKiB uint64
	threads, _ := os.ReadDir(processDirectory + "/task")
	for _, thread := range threads {
		status, _ := os.ReadFile(processDirectory + "/task/" + thread.Name() + "/status")
		for line := range strings.Lines(string(status)) {
			if name, value, _ := strings.Cut(line, ":"); name == "RssAnon" || name == "RssShmem" || name == "VmPTE" {
				sizeKiB, _ := strconv.ParseUint(strings.Trim(value, " \t\nkB"), 10, 64)
				totalKiB += sizeKiB
			}
		}
		if totalKiB > 0 {
			break
		}
	}
	return totalKiB << 10
}
