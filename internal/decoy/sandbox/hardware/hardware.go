// Package hardware describes the virtual machine that every sandbox shows in place of
// its host, so that one persona fits full hosts of any size.
package hardware

import (
	"fmt"
	"runtime"
	"strings"
)

const x86InfoFormat = `processor	: %[1]d
vendor_id	: AuthenticAMD
cpu family	: 23
model		: 49
model name	: %[3]s
stepping	: 0
microcode	: 0x1000065
cpu MHz		: %.3[4]f
cache size	: 512 KB
physical id	: 0
siblings	: %[2]d
core id		: %[1]d
cpu cores	: %[2]d
apicid		: %[1]d
initial apicid	: %[1]d
fpu		: yes
fpu_exception	: yes
cpuid level	: 13
wp		: yes
flags		: fpu vme de pse tsc msr pae mce cx8 apic sep mtrr pge mca cmov pat pse36 clflush mmx fxsr sse sse2 ht syscall nx mmxext ` +
	`fxsr_opt pdpe1gb rdtscp lm rep_good nopl cpuid extd_apicid tsc_known_freq pni pclmulqdq ssse3 fma cx16 sse4_1 sse4_2 x2apic movbe ` +
	`popcnt aes xsave avx f16c rdrand hypervisor lahf_lm cmp_legacy cr8_legacy abm sse4a misalignsse 3dnowprefetch osvw topoext ` +
	`perfctr_core ssbd ibrs ibpb stibp vmmcall fsgsbase bmi1 avx2 smep bmi2 rdseed adx smap clflushopt clwb sha_ni xsaveopt xsavec ` +
	`xgetbv1 clzero xsaveerptr wbnoinvd arat umip rdpid
bugs		: sysret_ss_attrs spectre_v1 spectre_v2 spec_store_bypass retbleed
bogomips	: %[5]s
TLB size	: 1024 4K pages
clflush size	: 64
cache_alignment	: 64
address sizes	: 40 bits physical, 48 bits virtual
power management:

`

const armInfoFormat = `processor	: %[1]d
BogoMIPS	: 50.00
Features	: fp asimd evtstrm aes pmull sha1 sha2 crc32 atomics fphp asimdhp cpuid asimdrdm lrcpc dcpop asimddp ssbs
CPU implementer	: 0x41
CPU architecture: 8
CPU variant	: 0x3
CPU part	: 0xd0c
CPU revision	: 1

`

// FormatCPUInfo returns the contents of /proc/cpuinfo.
func (m Machine) FormatCPUInfo() string {
	format := x86InfoFormat
	if runtime.GOARCH == "arm64" {
		format = armInfoFormat
	}
	var info strings.Builder
	for cpu := range m.CPUCount {
		fmt.Fprintf(&info, format, cpu, m.CPUCount, m.CPU.Name, m.CPU.MHz, m.CPU.GetBogoMIPS())
	}
	return info.String()
}

const memoryCounters = `MemTotal MemFree MemAvailable Buffers Cached SwapCached Active Inactive Active(anon) Inactive(anon) Active(file)
	Inactive(file) Unevictable Mlocked SwapTotal SwapFree Zswap Zswapped Dirty Writeback AnonPages Mapped Shmem KReclaimable Slab
	SReclaimable SUnreclaim KernelStack PageTables SecPageTables NFS_Unstable Bounce WritebackTmp CommitLimit Committed_AS VmallocTotal
	VmallocUsed VmallocChunk Percpu AnonHugePages ShmemHugePages ShmemPmdMapped FileHugePages FilePmdMapped HugePages_Total
	HugePages_Free HugePages_Rsvd HugePages_Surp Hugepagesize Hugetlb DirectMap4k DirectMap2M DirectMap1G`

// FormatMemoryInfo returns /proc/meminfo of Linux 6.1, with 0 for each varying counter.
func FormatMemoryInfo() string {
	constants := map[string]int64{"MemTotal": Default.MemoryKiB, "CommitLimit": Default.MemoryKiB / 2, "VmallocTotal": 34359738367, "Hugepagesize": 2048}
	var info strings.Builder
	for name := range strings.FieldsSeq(memoryCounters) {
		unit := " kB"
		if strings.HasPrefix(name, "HugePages_") {
			unit = ""
		}
		fmt.Fprintf(&info, "%-16s%8d%s\n", name+":", constants[name], unit)
	}
	return info.String()
}

var caches = []struct {
	level             int
	kind              string
	sizeKiB, wayCount int
}{{1, "Data", 32, 8}, {1, "Instruction", 32, 8}, {2, "Unified", 512, 8}, {3, "Unified", 16384, 16}}

// ListSystemFiles returns the contents of /sys/devices/system, by relative path.
func (m Machine) ListSystemFiles() map[string]string {
	const lineSize = 64
	files := map[string]string{}
	addFiles := func(directory string, values map[string]any) {
		for name, value := range values {
			files[directory+"/"+name] = fmt.Sprintln(value)
		}
	}
	allList, allMask := fmt.Sprint("0-", m.CPUCount-1), fmt.Sprintf("%x", 1<<m.CPUCount-1)
	addFiles("clocksource/clocksource0", map[string]any{"current_clocksource": "kvm-clock", "available_clocksource": "kvm-clock tsc acpi_pm "})
	addFiles("node", map[string]any{"online": 0, "possible": 0, "node0/cpulist": allList, "node0/cpumap": allMask})
	addFiles("cpu", map[string]any{"online": allList, "possible": allList, "present": allList, "offline": "", "isolated": "", "kernel_max": 8191})
	addFiles("cpu/vulnerabilities", map[string]any{
		"retbleed":          "Mitigation: untrained return thunk; SMT disabled",
		"spec_store_bypass": "Mitigation: Speculative Store Bypass disabled via prctl",
		"spectre_v1":        "Mitigation: usercopy/swapgs barriers and __user pointer sanitization",
		"spectre_v2":        "Mitigation: Retpolines; IBPB: conditional; STIBP: disabled; RSB filling",
	})
	for name := range strings.FieldsSeq("gather_data_sampling itlb_multihit l1tf mds meltdown mmio_stale_data srbds tsx_async_abort") {
		addFiles("cpu/vulnerabilities", map[string]any{name: "Not affected"})
	}
	for cpu := range m.CPUCount {
		ownList, ownMask := fmt.Sprint(cpu), fmt.Sprintf("%x", 1<<cpu)
		addFiles(fmt.Sprintf("cpu/cpu%d/topology", cpu), map[string]any{
			"core_id": cpu, "physical_package_id": 0, "core_siblings": allMask, "core_siblings_list": allList,
			"thread_siblings": ownMask, "thread_siblings_list": ownList,
		})
		for index, cache := range caches {
			if index == len(caches)-1 {
				ownList, ownMask = allList, allMask
			}
			addFiles(fmt.Sprintf("cpu/cpu%d/cache/index%d", cpu, index), map[string]any{
				"level": cache.level, "type": cache.kind, "size": fmt.Sprint(cache.sizeKiB, "K"), "coherency_line_size": lineSize,
				"ways_of_associativity": cache.wayCount, "number_of_sets": cache.sizeKiB << 10 / lineSize / cache.wayCount,
				"shared_cpu_list": ownList, "shared_cpu_map": ownMask,
			})
		}
	}
	return files
}
