package console

import (
	"context"
	"slices"
	"sync"
	"time"

	"decoysplice/internal/analysis/index"
)

const (
	sampleInterval = 2 * time.Second
	maxPeriod      = 7 * 24 * time.Hour
	maxSampleCount = int(24 * time.Hour / sampleInterval)
)

// Node is the state of one node.
type Node struct {
	Name string `json:"name"`
	Role string `json:"role"`
	// State is "up", "down", "outdated" or "unknown".
	State string `json:"state"`
	// SessionCount is the number of live sessions on a proxy.
	SessionCount int `json:"session_count"`
}

type health struct {
	Nodes   []Node `json:"nodes,omitempty"`
	Failure string `json:"failure,omitempty"`
}

type sample struct {
	time                             int64
	sessionCount, upCount, downCount int
}

// healthMonitor keeps, in memory, the history that the capture log cannot give.
type healthMonitor struct {
	mutex   sync.Mutex
	latest  health
	samples []sample
}

func (m *healthMonitor) sampleNodes(ctx context.Context, checkNodes func(context.Context) ([]Node, error)) {
	for ticks := time.Tick(sampleInterval); ctx.Err() == nil; {
		m.addSample(checkNodes(ctx))
		select {
		case <-ticks:
		case <-ctx.Done():
		}
	}
}

func (m *healthMonitor) addSample(nodes []Node, err error) {
	added := sample{time: time.Now().Unix()}
	for _, node := range nodes {
		if added.sessionCount += node.SessionCount; node.State == "up" {
			added.upCount++
		} else {
			added.downCount++
		}
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.latest = (health{Nodes: nodes}); err != nil {
		m.latest.Failure = err.Error()
	}
	m.samples = append(m.samples[max(len(m.samples)+1-maxSampleCount, 0):], added)
}

// addToStatistics adds the last sample of each interval to its values, and
// returns the current health.
func (m *healthMonitor) addToStatistics(statistics index.Statistics) health {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, interval := range statistics.Intervals {
		end, _ := slices.BinarySearchFunc(m.samples, interval.Time+statistics.IntervalSeconds, func(s sample, endTime int64) int { return int(s.time - endTime) })
		if end > 0 && m.samples[end-1].time >= interval.Time {
			last := m.samples[end-1]
			interval.Values["live_sessions"] = float64(last.sessionCount)
			interval.Values["nodes_up"], interval.Values["nodes_down"] = float64(last.upCount), float64(last.downCount)
		}
	}
	return m.latest
}
