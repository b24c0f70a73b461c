package kernel

import (
	"crypto/rand"
	"hash/crc32"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/google/uuid"

	"decoysplice/internal/decoy/emulator/shell/profile"
	"decoysplice/internal/decoy/emulator/shell/text"
)

// ReadRecorded implements vfs.Environment.
func (s *System) ReadRecorded(path string) (content text.Text, ok bool) {
	const deviceSize = 64 << 10 // endless devices are cut off
	switch path {
	case "/dev/null":
		return text.Text{}, true
	case "/dev/zero":
		return text.New(strings.Repeat("\x00", deviceSize)), false
	case "/dev/random", "/dev/urandom":
		data := make([]byte, deviceSize)
		rand.Read(data)
		return text.New(string(data)), false
	case "/proc/sys/kernel/random/uuid":
		return text.Format("%s\n", text.NewField(text.UUID, uuid.Must(uuid.NewRandomFromReader(s.Random)).String())), true
	case "/proc/uptime":
		return s.formatUptime(), true
	case "/proc/meminfo":
		return s.formatMemory(), true
	case "/proc/loadavg":
		return text.Format("%s %s/%s %s\n", text.Join(s.ListLoadAverages(), " "),
			FormatGauge(1), FormatGauge(int64(s.getRecordedLoad(4))), FormatGauge(int64(s.lastPID))), true
	}
	s.CheckSupport("cat " + path)
	return s.Render(profile.PrefixFile + path)
}

// FormatGauge returns value as a field.
func FormatGauge(value int64) text.Text {
	return text.NewField(text.Gauge, strconv.FormatInt(value, 10))
}

func formatHundredths(fieldType string, value float64) text.Text {
	return text.NewField(fieldType, strconv.FormatFloat(value, 'f', 2, 64))
}

func (s *System) formatUptime() text.Text {
	uptime := time.Since(s.Binding.BootTime).Seconds()
	idle := uptime * s.Profile.IdleRatio
	return text.Format("%s %s\n", formatHundredths(text.Seconds, uptime), formatHundredths(text.Duration, idle))
}

// computeDrift returns a value in [-1, 1] that changes smoothly over period. It
// depends only on the time and the host name, so all decoys of an address agree.
func (s *System) computeDrift(period time.Duration) float64 {
	const updateInterval = 5 * time.Second // that of the kernel's load average
	phase := float64(time.Now().Truncate(updateInterval).Unix())/period.Seconds() + float64(crc32.ChecksumIEEE([]byte(s.Binding.Hostname)))
	return (2*math.Sin(phase) + math.Sin(phase*math.E)) / 3
}

// getRecordedLoad returns the number at index in the recorded /proc/loadavg, or 0.
func (s *System) getRecordedLoad(index int) (value float64) {
	if numbers := strings.Fields(strings.Replace(s.Profile.GetString(profile.PrefixFile+"/proc/loadavg"), "/", " ", 1)); index < len(numbers) {
		value, _ = strconv.ParseFloat(numbers[index], 64)
	}
	return value
}

// ListLoadAverages returns the three load averages, which vary around the recorded ones.
func (s *System) ListLoadAverages() []text.Text {
	var averages []text.Text
	for index, period := range []time.Duration{time.Minute, 5 * time.Minute, 15 * time.Minute} {
		recorded := s.getRecordedLoad(index)
		amplitude := (0.08 + recorded/4) / float64(index+1)
		averages = append(averages, formatHundredths(text.Gauge, max(recorded+amplitude*s.computeDrift(period), 0)))
	}
	return averages
}

// MemoryCounter is a line of /proc/meminfo.
type MemoryCounter struct {
	Name  string
	Value int64
	// width is that of the value with its padding.
	width int
	unit  string
}

// ListMemoryCounters returns the recorded counters, with a varying amount moved
// between free and anonymous memory.
func (s *System) ListMemoryCounters() []MemoryCounter {
	const amplitudePages, pageKiB = 1500, 4
	movedKiB := pageKiB * int64(amplitudePages*s.computeDrift(time.Minute))
	var counters []MemoryCounter
	for _, line := range s.Profile.ListLines(profile.PrefixFile + "/proc/meminfo") {
		name, rest, _ := strings.Cut(line, ":")
		number := strings.TrimSuffix(rest, " kB")
		value, _ := strconv.ParseInt(strings.TrimSpace(number), 10, 64)
		switch name {
		case "MemFree", "MemAvailable":
			value -= movedKiB
		case "AnonPages", "Inactive", "Inactive(anon)", "Committed_AS":
			value += movedKiB
		}
		counters = append(counters, MemoryCounter{name, max(value, 0), len(number), rest[len(number):]})
	}
	return counters
}

var fixedMemoryCounters = []string{"MemTotal", "SwapTotal", "CommitLimit", "VmallocTotal", "CmaTotal", "HugePages_Total", "Hugepagesize"}

func (s *System) formatMemory() text.Text {
	var lines text.Builder
	for _, counter := range s.ListMemoryCounters() {
		value := FormatGauge(counter.Value)
		if slices.Contains(fixedMemoryCounters, counter.Name) {
			value.Fields = nil
		}
		lines.AppendFormat("%s:%*s%s\n", counter.Name, counter.width, value, counter.unit)
	}
	return lines.Build()
}
