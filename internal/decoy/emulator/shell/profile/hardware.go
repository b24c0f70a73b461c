package profile

import (
	"fmt"
	"regexp"
	"slices"

	"decoysplice/internal/decoy/hostmodel"
	"decoysplice/internal/decoy/sandbox/hardware"
)

// A persona records hardware.Default. These functions give an address with variety its own machine.

// hardwareValues converts the recorded value of each key.
var hardwareValues = map[string]func(machine hardware.Machine, recorded string) string{
	PrefixFile + "/proc/cpuinfo":    func(machine hardware.Machine, _ string) string { return machine.FormatCPUInfo() },
	PrefixFile + "/proc/partitions": func(machine hardware.Machine, _ string) string { return machine.FormatPartitions() },
	PrefixOutput + "nproc":          replaceCPUCount, PrefixOutput + "nproc --all": replaceCPUCount,
	PrefixReply + "getconf _NPROCESSORS_ONLN": replaceCPUCount,
	PrefixOutput + "lscpu":                    replaceCPUSummary, PrefixTerminalOutput + "lscpu": replaceCPUSummary,
}

var (
	lastNumber  = regexp.MustCompile(`\d+\n$`)
	summaryLine = regexp.MustCompile(`(?m)^( *)([^:\n]+)(: +)\S.*$`)
)

func replaceCPUCount(machine hardware.Machine, recorded string) string {
	return lastNumber.ReplaceAllString(recorded, fmt.Sprintln(machine.CPUCount))
}

func replaceCPUSummary(machine hardware.Machine, recorded string) string {
	const firstCacheKiB, secondCacheKiB = 32, 512
	count, allCPUs := machine.CPUCount, fmt.Sprint("0-", machine.CPUCount-1)
	if count == 2 {
		allCPUs = "0,1"
	}
	firstCache, secondCache := fmt.Sprintf("%d KiB (%d instances)", count*firstCacheKiB, count), fmt.Sprintf("%d MiB (%d instances)", count*secondCacheKiB>>10, count)
	values := map[string]any{
		"CPU(s)": count, "Core(s) per socket": count, "On-line CPU(s) list": allCPUs, "NUMA node0 CPU(s)": allCPUs,
		"Model name": machine.CPU.Name, "BogoMIPS": machine.CPU.GetBogoMIPS(),
		"L1d cache": firstCache, "L1i cache": firstCache, "L2 cache": secondCache, "L1d": firstCache, "L1i": firstCache, "L2": secondCache,
	}
	return summaryLine.ReplaceAllStringFunc(recorded, func(line string) string {
		parts := summaryLine.FindStringSubmatch(line)
		if value, isReplaced := values[parts[2]]; isReplaced {
			return fmt.Sprint(parts[1], parts[2], parts[3], value)
		}
		return line
	})
}

// ListMounts returns the lines of df on host.
func (p *Profile) ListMounts(host hostmodel.Host) []Mount {
	index := slices.IndexFunc(p.mounts, func(mount Mount) bool { return mount.Path == "/" })
	if !host.IsVaried || index < 0 {
		return p.mounts
	}
	mounts, machine := slices.Clone(p.mounts), host.DeriveHardware()
	root := &mounts[index]
	root.SizeKiB = int64(machine.CountBlocks()) * hardware.BlockKiB
	root.UsedKiB += int64(machine.UsedBlockCount-hardware.Default.UsedBlockCount) * hardware.BlockKiB
	root.AvailableKiB = root.SizeKiB - root.UsedKiB - int64(machine.CountReservedBlocks())*hardware.BlockKiB
	return mounts
}

// replaceKernelThreads modifies daemons, which begin with process 1 and the threads.
func replaceKernelThreads(daemons []Daemon, machine hardware.Machine) []Daemon {
	endIndex := slices.IndexFunc(daemons, func(daemon Daemon) bool { return daemon.PID >= hostmodel.FirstDaemonPID })
	if endIndex < 2 {
		return daemons
	}
	var threads []Daemon
	for _, thread := range machine.ListKernelThreads() {
		daemon := daemons[1]
		daemon.PID, daemon.ParentPID, daemon.State, daemon.Name, daemon.CommandLine = thread.PID, thread.ParentPID, thread.State, thread.Name, "["+thread.Name+"]"
		threads = append(threads, daemon)
	}
	return slices.Replace(daemons, 1, endIndex, threads...)
}

// AllowsVariety reports whether values, those of Persona.Services["ssh"], are absent or stem from a slot that ran as root.
func AllowsVariety(values map[string]string) bool {
	return values[KeyTree] == "" || values[KeyModelCPUCount] != ""
}
