package sandbox

import (
	"cmp"
	"context"
	"io"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"decoysplice/internal/sleep"
)

// A memory cgroup needs a delegation that an unprivileged machine lacks, so the
// machine enforces the memory limit by polling. Each tick costs one system call;
// processes are scanned only if the host has lost memory, or a scan is overdue.
const (
	memoryPollInterval = 250 * time.Millisecond
	memoryScanInterval = 5 * time.Second
)

func getFreeBytes() uint64 {
	var host unix.Sysinfo_t
	_ = unix.Sysinfo(&host) // fails only for an invalid address
	return host.Freeram * uint64(host.Unit)
}

// enforceMemoryLimit returns when ctx ends. All sandboxes tick at the same times,
// so that they share one wakeup.
func enforceMemoryLimit(ctx context.Context, proc procDirectory, limitBytes uint64) {
	peakFreeBytes := getFreeBytes() // since lastScan
	lastScan := time.Now()
	for sleep.For(ctx, memoryPollInterval-time.Duration(time.Now().UnixNano())%memoryPollInterval) {
		now, freeBytes := time.Now(), getFreeBytes()
		peakFreeBytes = max(peakFreeBytes, freeBytes)
		if peakFreeBytes-freeBytes >= limitBytes/2 || now.Sub(lastScan) >= memoryScanInterval {
			proc.killLargestProcesses(limitBytes)
			peakFreeBytes, lastScan = freeBytes, now
		}
	}
}

// procDirectory is the /proc of a sandbox.
type procDirectory struct{ file *os.File }

// useEntry calls use if path can be opened. It never enters the mounts of the
// synthetic daemons, whose files the attacker can replace.
func (p procDirectory) useEntry(path string, use func(entry *os.File)) {
	var entry *os.File
	useDescriptor(p.file, func(directory int) {
		how := unix.OpenHow{Flags: unix.O_RDONLY | unix.O_CLOEXEC, Resolve: unix.RESOLVE_NO_XDEV | unix.RESOLVE_NO_SYMLINKS}
		if descriptor, err := unix.Openat2(directory, path, &how); err == nil {
			entry = os.NewFile(uintptr(descriptor), path)
		}
	})
	if entry != nil {
		defer entry.Close()
		use(entry)
	}
}

func (p procDirectory) listNames(path string) (names []string) {
	p.useEntry(path, func(directory *os.File) { names, _ = directory.Readdirnames(0) }) // the next scan retries
	return names
}

// killLargestProcesses spares the smallest processes that fit in limitBytes.
func (p procDirectory) killLargestProcesses(limitBytes uint64) {
	type usage struct {
		pid   string
		bytes uint64
	}
	var usages []usage
	for _, name := range p.listNames(".") {
		if '0' <= name[0] && name[0] <= '9' {
			usages = append(usages, usage{name, p.measureMemory(name)})
		}
	}
	slices.SortFunc(usages, func(a, b usage) int { return cmp.Compare(a.bytes, b.bytes) })
	var totalBytes uint64
	for _, process := range usages {
		if totalBytes += process.bytes; totalBytes > limitBytes {
			p.useEntry(process.pid, func(directory *os.File) {
				_ = unix.PidfdSendSignal(int(directory.Fd()), unix.SIGKILL, nil, 0) // it may have exited
			})
		}
	}
}

// measureMemory returns the bytes of a process that the kernel cannot reclaim.
// It asks the first live thread, because the main thread may have exited.
func (p procDirectory) measureMemory(pid string) uint64 {
	if size := p.readMemorySize(pid); size > 0 {
		return size
	}
	for _, thread := range p.listNames(pid + "/task") {
		if size := p.readMemorySize(pid + "/task/" + thread); size > 0 {
			return size
		}
	}
	return 0
}

func (p procDirectory) readMemorySize(threadDirectory string) uint64 {
	var status []byte
	p.useEntry(threadDirectory+"/status", func(file *os.File) { status, _ = io.ReadAll(file) })
	var totalKiB uint64
	for line := range strings.Lines(string(status)) {
		if name, value, _ := strings.Cut(line, ":"); name == "RssAnon" || name == "RssShmem" || name == "VmPTE" {
			sizeKiB, _ := strconv.ParseUint(strings.Trim(value, " \t\nkB"), 10, 64)
			totalKiB += sizeKiB
		}
	}
	return totalKiB << 10
}
