package sandbox

import (
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// processUsage is what one process of a sandbox consumes.
type processUsage struct {
	pid         string
	memoryBytes uint64
	// cpuTime includes the children that the process has reaped.
	cpuTime time.Duration
	// isRunnable is true if any thread runs or waits for a CPU.
	isRunnable bool
	// isStopped is true after a signal such as SIGSTOP.
	isStopped bool
	name      string
	// descriptorTableSize is at least the number of open descriptors.
	descriptorTableSize uint64
}

func (p procDirectory) listUsages() (usages []processUsage) {
	for _, pid := range p.listPIDs() {
		if stat := p.readStat(pid); stat != "" {
			status := p.readFile(pid + "/status")
			usages = append(usages, processUsage{
				pid: pid, memoryBytes: p.measureMemory(pid, status), cpuTime: p.measureCPUTime(pid, stat), isRunnable: p.hasRunnableThread(pid, stat),
				isStopped: strings.HasPrefix(trimCommandName(stat), " T"), name: parseCommandName(stat), descriptorTableSize: sumValues(status, "FDSize"),
			})
		}
	}
	return usages
}

// Program describes a process of a sandbox.
type Program struct {
	Name                  string
	IsRunnable, IsStopped bool
}

// FindProgram returns the oldest process that has titlePart in its command line.
func (s *Sandbox) FindProgram(titlePart string) (_ Program, isFound bool) {
	for _, usage := range s.procDirectory.listUsages() {
		if strings.Contains(s.procDirectory.readFile(usage.pid+"/cmdline"), titlePart) {
			return Program{usage.name, usage.isRunnable, usage.isStopped}, true
		}
	}
	return Program{}, false
}

// ListPrograms returns each process but the guest.
func (s *Sandbox) ListPrograms() (programs []Program) {
	for _, usage := range s.procDirectory.listUsages() {
		programs = append(programs, Program{usage.name, usage.isRunnable, usage.isStopped})
	}
	return programs
}

func (p procDirectory) hasRunnableThread(pid, stat string) bool {
	isRunnable := func(stat string) bool { return strings.HasPrefix(trimCommandName(stat), " R") }
	if !hasSeveralThreads(stat) {
		return isRunnable(stat)
	}
	return slices.ContainsFunc(p.listNames(pid+"/task"), func(thread string) bool { return isRunnable(p.readFile(pid + "/task/" + thread + "/stat")) })
}

func hasSeveralThreads(stat string) bool {
	const threadCountIndex = 17
	fields := strings.Fields(trimCommandName(stat))
	return len(fields) > threadCountIndex && fields[threadCountIndex] != "1"
}

// measureCPUTime takes the result of readStat, which for a covered process has the time of one thread.
// The unlisted directory of each other thread has that of all.
func (p procDirectory) measureCPUTime(pid, stat string) time.Duration {
	if hasSeveralThreads(stat) && p.readFile(pid+"/stat") == "" {
		for _, thread := range p.listNames(pid + "/task") {
			if wholeStat := p.readFile(thread + "/stat"); wholeStat != "" {
				return parseCPUTime(wholeStat)
			}
		}
	}
	return parseCPUTime(stat)
}

func trimCommandName(stat string) string { return stat[strings.LastIndexByte(stat, ')')+1:] }

func parseCommandName(stat string) string {
	_, name, _ := strings.Cut(strings.TrimSuffix(stat, ")"+trimCommandName(stat)), "(")
	return name
}

func (p procDirectory) killProcess(pid string) {
	p.useDescriptor(pid, func(directory int) {
		_ = unix.PidfdSendSignal(directory, unix.SIGKILL, nil, 0) // it may have exited
	})
}

// parseCPUTime sums utime, stime, cutime and cstime.
func parseCPUTime(stat string) (total time.Duration) {
	const firstIndex, endIndex = 11, 15 // after the command name
	fields := strings.Fields(trimCommandName(stat))
	for index := firstIndex; index < min(endIndex, len(fields)); index++ {
		tickCount, _ := strconv.Atoi(fields[index])
		total += time.Duration(tickCount) * clockTick
	}
	return total
}

// measureMemory returns the bytes of a process that the kernel cannot reclaim.
// It asks the first live thread, because the main thread may have exited.
func (p procDirectory) measureMemory(pid, status string) uint64 {
	if size := parseMemorySize(status); size > 0 {
		return size
	}
	for _, thread := range p.listNames(pid + "/task") {
		if size := parseMemorySize(p.readFile(pid + "/task/" + thread + "/status")); size > 0 {
			return size
		}
	}
	return 0
}

func parseMemorySize(status string) uint64 {
	return sumValues(status, "RssAnon", "RssShmem", "VmPTE") << 10
}

// divideSharedPages counts a page that several processes map only once, if usages
// otherwise exceed limitBytes. That walks page tables, so it has a limit of its own.
func (p procDirectory) divideSharedPages(usages []processUsage, limitBytes uint64) {
	const maxMappedRatio = 16
	var mappedBytes uint64
	for _, usage := range usages {
		mappedBytes += usage.memoryBytes
	}
	if mappedBytes <= limitBytes || mappedBytes > maxMappedRatio*limitBytes {
		return
	}
	for index, usage := range usages {
		if size := p.sumSizes(usage.pid+"/smaps_rollup", "Pss_Anon", "Pss_Shmem"); size > 0 {
			usages[index].memoryBytes = size + p.sumSizes(usage.pid+"/status", "VmPTE")
		} else { // the process, or its main thread, has exited
			usages[index].memoryBytes = p.measureMemory(usage.pid, p.readFile(usage.pid+"/status"))
		}
	}
}

// sumSizes returns the bytes that the lines called names have in the file at path.
func (p procDirectory) sumSizes(path string, names ...string) uint64 {
	return sumValues(p.readFile(path), names...) << 10
}

func sumValues(text string, names ...string) (total uint64) {
	for line := range strings.Lines(text) {
		if name, value, _ := strings.Cut(line, ":"); slices.Contains(names, name) {
			total += sumNumbers(10, strings.Trim(value, " \t\nkB"))
		}
	}
	return total
}
