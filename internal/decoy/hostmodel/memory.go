package hostmodel

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
)

const pageKiB = 4

// MemoryCounter is a line of /proc/meminfo.
type MemoryCounter struct {
	Name  string
	Value int64
	// Width is that of Value with its padding. Unit follows Value.
	Width int
	Unit  string
}

// IsConstant reports whether the counter depends only on the machine's configuration.
func (c MemoryCounter) IsConstant() bool {
	return slices.Contains([]string{"MemTotal", "SwapTotal", "CommitLimit", "VmallocTotal", "CmaTotal", "HugePages_Total", "Hugepagesize"}, c.Name)
}

// Memory holds the lines of /proc/meminfo.
type Memory []MemoryCounter

// ParseMemory reads the contents of /proc/meminfo.
func ParseMemory(content string) (Memory, error) {
	var memory Memory
	for line := range strings.Lines(content) {
		name, rest, _ := strings.Cut(strings.TrimSuffix(line, "\n"), ":")
		number := strings.TrimSuffix(rest, " kB")
		value, err := strconv.ParseInt(strings.TrimSpace(number), 10, 64)
		if err != nil {
			return nil, fmt.Errorf("line %q of /proc/meminfo has no number", line)
		}
		memory = append(memory, MemoryCounter{name, value, len(number), rest[len(number):]})
	}
	if memory.GetValue("MemTotal") == 0 {
		return nil, errors.New("/proc/meminfo has no MemTotal")
	}
	return memory, nil
}

// GetValue returns the counter called name, or 0.
func (m Memory) GetValue(name string) int64 {
	for _, counter := range m {
		if counter.Name == name {
			return counter.Value
		}
	}
	return 0
}

// String returns the contents of /proc/meminfo.
func (m Memory) String() string {
	var lines strings.Builder
	for _, counter := range m {
		fmt.Fprintf(&lines, "%s:%*d%s\n", counter.Name, counter.Width, counter.Value, counter.Unit)
	}
	return lines.String()
}

// DeriveMeanMemory returns the long-term memory use of the host. It takes only
// the names and the constant counters from machine, and its size unless the host IsVaried.
func (h Host) DeriveMeanMemory(machine Memory) Memory {
	const gibibyteKiB = 1 << 20
	total := machine.GetValue("MemTotal")
	if h.IsVaried {
		total = h.DeriveHardware().MemoryKiB
	}
	derivePart := func(name string, whole int64, minimumShare, maximumShare float64) int64 {
		return int64(float64(whole)*h.DeriveNumber(name, minimumShare, maximumShare)) / pageKiB * pageKiB
	}
	// An idle server uses no more memory because more is installed.
	usable := min(total, 8*gibibyteKiB)
	anonymous, cached := derivePart("AnonPages", usable, 0.015, 0.04), derivePart("Cached", usable, 0.12, 0.45)
	buffers, shared := derivePart("Buffers", cached, 0.04, 0.12), derivePart("Shmem", anonymous, 0.004, 0.02)
	reclaimable, unreclaimable := derivePart("SReclaimable", cached, 0.05, 0.1), derivePart("SUnreclaim", usable, 0.005, 0.01)
	activeFile, activeAnonymous := derivePart("Active(file)", cached, 0.3, 0.55), derivePart("Active(anon)", shared, 0.3, 0.6)
	free := total - derivePart("reserved", total, 0.004, 0.008) - anonymous - cached - buffers - reclaimable - unreclaimable
	smallMappings := 2048*int64(h.DeriveNumber("DirectMap4k", 40, 120)) - 144
	hugeMappings := max(total/gibibyteKiB-2, 0) * gibibyteKiB
	values := map[string]int64{
		"MemTotal": total, "CommitLimit": total / 2,
		"MemFree": free, "MemAvailable": free + cached + buffers + reclaimable - shared - derivePart("watermarks", usable, 0.02, 0.035),
		"Buffers": buffers, "Cached": cached, "Shmem": shared, "AnonPages": anonymous, "Mapped": derivePart("Mapped", anonymous, 0.4, 0.7),
		"Active": activeFile + activeAnonymous, "Inactive": anonymous + cached + buffers - activeFile - activeAnonymous,
		"Active(anon)": activeAnonymous, "Inactive(anon)": anonymous + shared - activeAnonymous,
		"Active(file)": activeFile, "Inactive(file)": cached + buffers - shared - activeFile,
		"SwapFree": machine.GetValue("SwapTotal"), "CmaFree": machine.GetValue("CmaTotal"), "HugePages_Free": machine.GetValue("HugePages_Total"),
		"Dirty": derivePart("Dirty", 400, 0.1, 1), "KReclaimable": reclaimable, "SReclaimable": reclaimable, "SUnreclaim": unreclaimable,
		"Slab": reclaimable + unreclaimable, "KernelStack": 16 * int64(h.DeriveMeanLoad().ThreadCount),
		"PageTables": derivePart("PageTables", anonymous, 0.015, 0.025), "Committed_AS": derivePart("Committed_AS", anonymous, 2.5, 4),
		"VmallocUsed": derivePart("VmallocUsed", 30000, 0.6, 1), "Percpu": derivePart("Percpu", 12000, 0.3, 1),
		"DirectMap4k": smallMappings, "DirectMap1G": hugeMappings,
		"DirectMap2M": (total+total/48-hugeMappings-smallMappings)/2048*2048 + 2048,
	}
	memory := slices.Clone(machine)
	for index, counter := range memory {
		if value, isDerived := values[counter.Name]; !counter.IsConstant() || isDerived && h.IsVaried {
			memory[index].Value = value
		}
	}
	return memory
}

// ComputeMemory returns mean with a varying amount moved between free and anonymous memory.
func (h Host) ComputeMemory(mean Memory, now time.Time) Memory {
	const amplitudePages = 1500
	movedKiB := pageKiB * int64(amplitudePages*h.ComputeDrift(now, time.Minute))
	memory := slices.Clone(mean)
	for index, counter := range memory {
		switch counter.Name {
		case "MemFree", "MemAvailable":
			memory[index].Value = max(counter.Value-movedKiB, 0)
		case "AnonPages", "Inactive", "Inactive(anon)", "Committed_AS":
			memory[index].Value = max(counter.Value+movedKiB, 0)
		}
	}
	return memory
}
