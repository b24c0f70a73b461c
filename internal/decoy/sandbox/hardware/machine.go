package hardware

import (
	"fmt"
	"strings"
)

// CPU is a model of the Rome generation. All have the same flags, caches and vulnerabilities.
type CPU struct {
	Name string
	MHz  float64
}

// GetBogoMIPS returns the value as the kernel prints it.
func (c CPU) GetBogoMIPS() string { return fmt.Sprintf("%.2f", 2*c.MHz) }

// The choices for a Machine. The image has the files of /sys for each of CPUCounts.
var (
	CPUCounts = []int{2, 4, 8}
	CPUs      = []CPU{
		{"AMD EPYC-Rome Processor", 2445.406}, {"AMD EPYC 7282 16-Core Processor", 2794.748}, {"AMD EPYC 7302P 16-Core Processor", 2994.374},
		{"AMD EPYC 7402P 24-Core Processor", 2794.75}, {"AMD EPYC 7542 32-Core Processor", 2894.562}, {"AMD EPYC 7702P 64-Core Processor", 1996.25},
		{"AMD EPYC 7B12", 2249.998}, {"AMD EPYC 7R32", 2799.998},
	}
)

// Machine is the virtual machine of one public address.
type Machine struct {
	// CPUCount is the number of CPUs, each a core of one socket.
	CPUCount int
	CPU      CPU
	// MemoryKiB is MemTotal.
	MemoryKiB int64
	DiskGiB   uint64
	// UsedBlockCount excludes the files of a visit.
	UsedBlockCount uint64
}

// Default is the machine of a persona without variety, and the one that a learner records.
var Default = Machine{CPUCount: 4, CPU: CPUs[0], MemoryKiB: ComputeMemoryKiB(8), DiskGiB: 40, UsedBlockCount: 562_117}

// ComputeMemoryKiB returns what the kernel leaves of installedGiB.
func ComputeMemoryKiB(installedGiB int) int64 {
	const usableKiBPerGiB, fixedKiB = 1_028_204, 87_368
	return int64(installedGiB)*usableKiBPerGiB - fixedKiB
}

// BlockKiB is the block size of the root file system.
const BlockKiB = 4

// CountBlocks returns the size of the root file system.
func (m Machine) CountBlocks() uint64 { return 10_263_104 * m.DiskGiB / 40 }

// CountReservedBlocks returns the number of blocks that only root can use.
func (m Machine) CountReservedBlocks() uint64 { return 526_342 * m.DiskGiB / 40 }

// CountInodes returns the number of inodes of the root file system.
func (m Machine) CountInodes() uint64 { return m.DiskGiB << 16 }

// CountSectors returns the size of the disk for the minor number 0, and of its partition for 1.
func (m Machine) CountSectors(minor int) uint64 { return m.DiskGiB<<21 - 4096*uint64(minor) }

// FormatPartitions returns the contents of /proc/partitions.
func (m Machine) FormatPartitions() string {
	const lineFormat = " 254 %8d %10d %s\n"
	return fmt.Sprintf("major minor  #blocks  name\n\n"+lineFormat+lineFormat, 0, m.CountSectors(0)/2, "vda", 1, m.CountSectors(1)/2, "vda1")
}

// GetSystemDirectory returns the entry of the image's /sys that has the result of ListSystemFiles.
func (m Machine) GetSystemDirectory() string {
	if m.CPUCount == Default.CPUCount {
		return "system"
	}
	return fmt.Sprint("system-", m.CPUCount)
}

// The names of kernel threads, in the order of their PIDs. "-" is a PID that is no
// longer used. A workqueue's thread has the suffix "!" at normal and "<" at high priority.
const (
	earlyThreads = `kthreadd rcu_gp< rcu_par_gp< slub_flushwq< netns< - kworker/0:0H< - mm_percpu_wq< rcu_tasks_kthre! rcu_tasks_rude_!
		rcu_tasks_trace! ksoftirqd/0 rcu_preempt! migration/0 - cpuhp/0`
	threadsOfCPU = " cpuhp/%[1]d migration/%[1]d ksoftirqd/%[1]d - kworker/%[1]d:0H<"
	lateThreads  = ` - kdevtmpfs inet_frag_wq< kauditd khungtaskd oom_reaper writeback< kcompactd0 ksmd khugepaged kintegrityd< kblockd<
		blkcg_punt_bio< - kswapd0 - - kthrotld< - mld< ipv6_addrconf< - - kstrp< - - jbd2/vda1-8 ext4-rsv-conver< kworker/0:2! kworker/u%d:1!`
)

// KernelThread is a line of ps.
type KernelThread struct {
	PID, ParentPID int
	// State is "S", "I" or "I<".
	Name, State string
}

// ListKernelThreads returns the threads in the order of their PIDs.
func (m Machine) ListKernelThreads() (threads []KernelThread) {
	const firstPID = 2
	names := earlyThreads
	for cpu := 1; cpu < m.CPUCount; cpu++ {
		names += fmt.Sprintf(threadsOfCPU, cpu)
	}
	for index, entry := range strings.Fields(names + fmt.Sprintf(lateThreads, 2*m.CPUCount)) {
		if name := strings.TrimRight(entry, "!<"); name != "-" {
			state := map[string]string{"": "S", "!": "I", "<": "I<"}[entry[len(name):]]
			threads = append(threads, KernelThread{PID: firstPID + index, ParentPID: min(index, 1) * firstPID, Name: name, State: state})
		}
	}
	return threads
}
