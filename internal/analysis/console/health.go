package console

import (
	"context"
	"sort"
	"sync"
	"time"

	"decoysplice/internal/analysis/index"
)

const (
	sampleInterval = 2 * time.Second
	maxPeriod      = 7 * 24 * time.Hour
	maxSampleCount = int(maxPeriod / sampleInterval)
)

type health struct {
	Service service `json:"service"`
	Nodes   []Node  `json:"nodes,omitempty"`
	Failure string  `json:"failure,omitempty"`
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
		added.sessionCount += node.SessionCount
		if node.isWorking() {
			added.upCount++
		} else {
			added.downCount++
		}
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.latest = health{Service: assessService(nodes), Nodes: nodes}
	if err != nil {
		m.latest.Failure = err.Error()
	}
	m.samples = append(m.samples[max(len(m.samples)+1-maxSampleCount, 0):], added)
}

// addToStatistics adds the extremes of each interval's samples to its values, so that
// a short outage stays visible in a long period. It returns the current health.
func (m *healthMonitor) addToStatistics(statistics index.Statistics) health {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	findSample := func(sampleTime int64) int {
		return sort.Search(len(m.samples), func(index int) bool { return m.samples[index].time >= sampleTime })
	}
	for _, interval := range statistics.Intervals {
		start := findSample(interval.Time)
		samples := m.samples[start:max(start, findSample(interval.Time+statistics.IntervalSeconds))]
		if len(samples) == 0 {
			continue
		}
		worst, mostSessions := samples[0], 0
		for _, current := range samples {
			worst = sample{sessionCount: min(worst.sessionCount, current.sessionCount), upCount: min(worst.upCount, current.upCount), downCount: max(worst.downCount, current.downCount)}
			mostSessions = max(mostSessions, current.sessionCount)
		}
		interval.Values["live_sessions"], interval.Values["fewest_live_sessions"] = float64(mostSessions), float64(worst.sessionCount)
		interval.Values["nodes_up"], interval.Values["nodes_down"] = float64(worst.upCount), float64(worst.downCount)
	}
	if len(m.samples) == 0 {
		return health{Service: service{State: "unknown", Headline: "Checking the nodes"}}
	}
	return m.latest
}
