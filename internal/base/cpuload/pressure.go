package cpuload

import (
	"math"
	"time"

	"github.com/prometheus/procfs"
)

// pressureWindow is about the time that the average of a PressureMeter spans.
const pressureWindow = time.Second

// PressureMeter averages the share of time in which tasks wait for a CPU, as the kernel's
// pressure stall information reports it. Its zero value is ready.
type PressureMeter struct {
	sampleTime  time.Time
	stalledTime time.Duration
	share       float64
}

// ReadPercent returns 0 on a kernel without that information.
func (m *PressureMeter) ReadPercent() int {
	system, err := procfs.NewDefaultFS()
	if err != nil {
		return 0
	}
	statistics, err := system.PSIStatsForResource("cpu")
	if err != nil || statistics.Some == nil {
		return 0
	}
	return m.addSample(time.Now(), time.Duration(statistics.Some.Total)*time.Microsecond)
}

func (m *PressureMeter) addSample(now time.Time, stalledTime time.Duration) (percent int) {
	if elapsed := now.Sub(m.sampleTime); !m.sampleTime.IsZero() && elapsed > 0 {
		share := min(float64(stalledTime-m.stalledTime)/float64(elapsed), 1)
		m.share += (share - m.share) * min(float64(elapsed)/float64(pressureWindow), 1)
	}
	m.sampleTime, m.stalledTime = now, stalledTime
	return int(math.Round(100 * m.share))
}
