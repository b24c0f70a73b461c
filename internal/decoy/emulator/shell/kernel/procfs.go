package kernel

import (
	"strconv"
	"time"

	"decoysplice/internal/decoy/emulator/shell/text"
	"decoysplice/internal/decoy/emulator/undo"
	"decoysplice/internal/decoy/hostmodel"
)

// ReadRecorded implements vfs.Environment.
func (s *System) ReadRecorded(path string) (content text.Text, ok bool) {
	s.CheckSupport("cat " + path)
	switch path {
	case "/dev/null":
		return text.Text{}, true
	case "/proc/sys/kernel/random/uuid":
		s.EscalateUnless(s.Profile.ModelCPUCount > 0) // otherwise the machine has UUIDs of its own
		s.EscalateForOwnIdentifier()
		undo.SaveValue(&s.Changes, &s.uuidCount)
		s.uuidCount++
		return text.Format("%s\n", text.NewField(text.UUID, hostmodel.DeriveSessionUUID(s.Binding.Seed, s.uuidCount-1))), true
	case "/proc/uptime":
		return s.formatUptime(), true
	case "/proc/meminfo":
		return s.formatMemory(), true
	case "/proc/loadavg":
		return text.Format("%s %s/%s %s\n", text.Join(s.ListLoadAverages(), " "),
			FormatGauge(1), FormatGauge(int64(s.getMeanLoad().ThreadCount)), FormatGauge(int64(s.lastPID))), true
	}
	return s.Profile.ReadFile(path, s.Identity)
}

// FormatGauge returns value as a field.
func FormatGauge(value int64) text.Text {
	return text.NewField(text.Gauge, strconv.FormatInt(value, 10))
}

func formatHundredths(fieldType string, value float64) text.Text {
	return text.NewField(fieldType, strconv.FormatFloat(value, 'f', 2, 64))
}

func (s *System) formatUptime() text.Text {
	uptime, idleRatio := time.Since(s.Binding.BootTime).Seconds(), s.Profile.IdleRatio
	if s.Profile.ModelCPUCount > 0 {
		idleRatio = s.Identity.DeriveIdleRatio(s.getHardware().CPUCount)
	}
	return text.Format("%s %s\n", formatHundredths(text.Seconds, uptime), formatHundredths(text.Duration, uptime*idleRatio))
}

func (s *System) getMeanLoad() hostmodel.Load {
	if s.Profile.ModelCPUCount > 0 {
		return s.Identity.DeriveMeanLoad()
	}
	return s.Profile.Load
}

// ListLoadAverages returns the three load averages.
func (s *System) ListLoadAverages() []text.Text {
	var averages []text.Text
	for _, average := range s.Identity.ComputeLoad(s.getMeanLoad(), time.Now()).Averages {
		averages = append(averages, formatHundredths(text.Gauge, average))
	}
	return averages
}

// GetMemorySize returns MemTotal.
func (s *System) GetMemorySize() int64 {
	if s.Identity.IsVaried {
		return s.getHardware().MemoryKiB
	}
	return s.Profile.Memory.GetValue("MemTotal")
}

// GetMemory returns the counters of /proc/meminfo.
func (s *System) GetMemory() hostmodel.Memory {
	mean := s.Profile.Memory
	if s.Profile.ModelCPUCount > 0 {
		mean = s.Identity.DeriveMeanMemory(mean)
	}
	return s.Identity.ComputeMemory(mean, time.Now())
}

func (s *System) formatMemory() text.Text {
	var lines text.Builder
	for _, counter := range s.GetMemory() {
		value := FormatGauge(counter.Value)
		if counter.IsConstant() {
			value.Fields = nil
		}
		lines.AppendString(counter.Name + ":")
		lines.AppendSpaces(counter.Width - value.Len())
		lines.Append(value)
		lines.AppendString(counter.Unit + "\n")
	}
	return lines.Build()
}
