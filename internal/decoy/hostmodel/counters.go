package hostmodel

import (
	"fmt"
	"strings"
	"time"
)

// The mean rates per second that several files of /proc share.
const (
	interruptRate                   = 160
	readSectorRate, writeSectorRate = 1.1, 24
)

// softInterruptRates is in the order of /proc/softirqs and of the last line of /proc/stat.
var softInterruptRates = []struct {
	name string
	rate float64
}{{"HI", 0}, {"TIMER", 18}, {"NET_TX", 0.001}, {"NET_RX", 4}, {"BLOCK", 1.5}, {"IRQ_POLL", 0}, {"TASKLET", 0.01}, {"SCHED", 32}, {"HRTIMER", 0}, {"RCU", 21}}

// countEvents returns a counter that has risen at a constant rate near meanRate since the boot.
func (h Host) countEvents(label string, meanRate float64, now time.Time) int64 {
	return int64(now.Sub(h.BootTime).Seconds() * meanRate * h.DeriveNumber(label, 0.5, 1.5))
}

func (h Host) countSerialInterrupts() int64 {
	return int64(h.DeriveNumber("serial interrupts", 400, 900))
}

// formatCPUColumns divides total among the processors.
func (h Host) formatCPUColumns(label string, total int64, cpuCount int) string {
	var columns strings.Builder
	for index := range cpuCount {
		count := total
		if remainingCount := cpuCount - index; remainingCount > 1 {
			count = int64(float64(total) / float64(remainingCount) * h.DeriveNumber(fmt.Sprint(label, index), 0.8, 1.2))
		}
		fmt.Fprintf(&columns, " %10d", count)
		total -= count
	}
	return columns.String()
}

func formatCPUHeader(indentSize, cpuCount int) string {
	header := strings.Repeat(" ", indentSize)
	for index := range cpuCount {
		header += fmt.Sprintf("CPU%-8d", index)
	}
	return header + "\n"
}

// FormatSoftInterrupts returns the contents of /proc/softirqs.
func (h Host) FormatSoftInterrupts(cpuCount int, now time.Time) string {
	content := formatCPUHeader(20, cpuCount)
	for index, source := range softInterruptRates {
		content += fmt.Sprintf("%12s:%s\n", source.name, h.formatCPUColumns(source.name, h.countEvents(fmt.Sprint("softirq", index), source.rate, now), cpuCount))
	}
	return content
}

// FormatInterrupts returns the contents of /proc/interrupts for a virtual x86 machine.
func (h Host) FormatInterrupts(cpuCount int, now time.Time) string {
	total := h.countEvents("interrupts", interruptRate, now)
	content := formatCPUHeader(11, cpuCount)
	for _, source := range []struct {
		name        string
		count       int64
		description string
	}{
		{"1", 9, "IO-APIC   1-edge      i8042"}, {"4", h.countSerialInterrupts(), "IO-APIC   4-edge      ttyS0"}, {"12", 15, "IO-APIC  12-edge      i8042"},
		{"25", total / 100, "PCI-MSI 65537-edge      virtio1-req.0"},
		{"27", total / 50, "PCI-MSI 49153-edge      virtio0-input.0"}, {"28", total / 100, "PCI-MSI 49154-edge      virtio0-output.0"},
		{"NMI", 0, "Non-maskable interrupts"}, {"LOC", total / 100 * 76, "Local timer interrupts"}, {"SPU", 0, "Spurious interrupts"},
		{"RES", total / 20, "Rescheduling interrupts"}, {"CAL", total / 100 * 14, "Function call interrupts"}, {"TLB", total / 100, "TLB shootdowns"},
	} {
		content += fmt.Sprintf("%3s:%s   %s\n", source.name, h.formatCPUColumns(source.name, source.count, cpuCount), source.description)
	}
	return content + "ERR:          0\nMIS:          0\n"
}

// FormatDiskStats returns the contents of /proc/diskstats.
func (h Host) FormatDiskStats(now time.Time) (content string) {
	readCount, writtenCount := h.countEvents("read sectors", readSectorRate, now), h.countEvents("written sectors", writeSectorRate, now)
	readTime, writeTime := readCount/90, writtenCount/14
	for minor, name := range []string{"vda", "vda1"} {
		content += fmt.Sprintf("%4d %7d %s %s\n", 254, minor, name, joinNumbers([]int64{
			readCount / 60, readCount / 210, readCount, readTime, writtenCount / 17, writtenCount / 41, writtenCount, writeTime,
			0, (readTime + writeTime) / 2, readTime + writeTime, 0, 0, 0, 0, 0, 0,
		}))
	}
	return content
}

// FormatVMStat returns the contents of /proc/vmstat, with the names in those of a real machine. It agrees with memory.
func (h Host) FormatVMStat(realContent string, memory Memory, now time.Time) string {
	const sectorsPerKiB = 2
	values := map[string]int64{
		"pgpgin":  h.countEvents("read sectors", readSectorRate, now) / sectorsPerKiB,
		"pgpgout": h.countEvents("written sectors", writeSectorRate, now) / sectorsPerKiB,
	}
	for name, counter := range map[string]string{
		"nr_free_pages": "MemFree", "nr_anon_pages": "AnonPages", "nr_mapped": "Mapped", "nr_file_pages": "Cached", "nr_shmem": "Shmem", "nr_dirty": "Dirty",
		"nr_inactive_anon": "Inactive(anon)", "nr_active_anon": "Active(anon)", "nr_inactive_file": "Inactive(file)", "nr_active_file": "Active(file)",
		"nr_slab_reclaimable": "SReclaimable", "nr_slab_unreclaimable": "SUnreclaim", "nr_page_table_pages": "PageTables",
	} {
		values[name] = memory.GetValue(counter) / pageKiB
		values[strings.Replace(name, "nr_", "nr_zone_", 1)] = values[name]
	}
	for name, share := range map[string]float64{"pgfault": 1, "pgmajfault": 1e-5, "pgreuse": 0.2, "pgalloc_normal": 0.8, "pgfree": 0.81, "numa_hit": 0.7, "numa_local": 0.7} {
		values[name] = h.countEvents("page faults", 3000*share, now)
	}
	var content strings.Builder
	for line := range strings.Lines(realContent) {
		name, _, _ := strings.Cut(line, " ")
		fmt.Fprintln(&content, name, values[name])
	}
	return content.String()
}

// FormatPressure returns the contents of /proc/pressure/resource for a mostly idle server.
func (h Host) FormatPressure(resource string, now time.Time) string {
	const averages = "avg10=0.00 avg60=0.00 avg300=0.00"
	// The rates are microseconds of stalls in each second.
	rates := map[string][2]float64{"cpu": {40, 0}, "io": {25, 20}}[resource]
	return fmt.Sprintf("some %s total=%d\nfull %s total=%d\n", averages, h.countEvents(resource+" stalls", rates[0], now), averages, h.countEvents(resource+" stalls", rates[1], now))
}
