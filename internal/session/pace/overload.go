package pace

import (
	"math"
	"sync"
	"time"

	"decoysplice/internal/persona"
	"decoysplice/internal/protocol"
)

const (
	// overloadFactor is the slowdown from which latencies count as those of an overload.
	overloadFactor = 1.5
	// latencyOffset is added to both sides of a slowdown, so that a round trip is none.
	latencyOffset = 10 * time.Millisecond
	// slowdownWindowSize is the number of replays over which the slowdown is averaged.
	slowdownWindowSize = 8
	// overloadTimeout ends an overload that no replay has confirmed.
	overloadTimeout = 5 * time.Second
	// baselineDoublingTime is how fast a lasting slowdown becomes normal.
	baselineDoublingTime = 20 * time.Minute
)

// Models keeps what is learned during an overload apart, and discards it
// afterwards. One model would keep it until as many new replays had displaced it.
// It is safe for concurrent use.
type Models struct {
	// recorded holds only the persona's latencies, and never changes.
	recorded, normal *Model

	mutex    sync.Mutex
	loads    map[string]*load // by protocol
	outliers outlierFilter
}

// load describes the full machines of one protocol. Its slowdowns are
// binary logarithms, relative to the recorded latencies.
type load struct {
	slowdown, baseline float64
	sampleTime         time.Time
	// overload is valid until endTime, and has had sampleCount observations.
	overload    *Model
	endTime     time.Time
	sampleCount int
}

// NewModels returns models that start from the latencies recorded in p.
func NewModels(p *persona.Persona) *Models {
	return &Models{recorded: New(p), normal: New(p), loads: map[string]*load{}}
}

// GetCurrent returns the model that describes the full machines of a protocol at now.
func (m *Models) GetCurrent(now time.Time, protocolName string) *Model {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if l := m.loads[protocolName]; l != nil && now.Before(l.endTime) && l.sampleCount >= resampleThreshold {
		return l.overload
	}
	return m.normal
}

// DrawPhase is Model.DrawPhase. No replay times a phase.
func (m *Models) DrawPhase(protocolName string, phase persona.Phase) time.Duration {
	return m.normal.DrawPhase(protocolName, phase)
}

// Observe passes the latency of a replay to the model for the load at now.
func (m *Models) Observe(now time.Time, protocolName string, input protocol.Message, latency time.Duration) {
	groupName, terms := splitClass(Classify(protocolName, input))
	if !isRepresentative(groupName, terms, input) {
		return
	}
	slowdown := math.Log2(m.computeLatencyRatio(key{protocolName, groupName}, terms, latency))
	m.addSlowdown(now, protocolName, slowdown).Observe(protocolName, input, latency)
}

// computeLatencyRatio divides latency by the one that the persona predicts.
func (m *Models) computeLatencyRatio(groupKey key, terms []string, latency time.Duration) float64 {
	expected := float64(latencyOffset)
	if g := m.recorded.groups[groupKey]; g != nil {
		expected += g.predictLatency(terms)
	}
	return float64(min(latency, LatencyLimit)+latencyOffset) / expected
}

// addSlowdown returns the model that the observation belongs to.
func (m *Models) addSlowdown(now time.Time, protocolName string, slowdown float64) *Model {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	l := m.loads[protocolName]
	if l == nil {
		l = &load{sampleTime: now}
		m.loads[protocolName] = l
	}
	// The time since the last replay counts only if both ends of it were slow.
	limit := l.baseline + now.Sub(l.sampleTime).Seconds()/baselineDoublingTime.Seconds()
	previous := l.slowdown
	l.slowdown += (slowdown - previous) / slowdownWindowSize
	if lasting := min(previous, l.slowdown); lasting > l.baseline {
		l.baseline = min(lasting, limit)
	} else {
		l.baseline = max(lasting, 2*l.baseline-limit, 0)
	}
	l.sampleTime = now
	if l.slowdown > l.baseline+math.Log2(overloadFactor) {
		if !now.Before(l.endTime) {
			l.overload, l.sampleCount = New(&persona.Persona{}), 0
		}
		l.endTime = now.Add(overloadTimeout)
	}
	if !now.Before(l.endTime) {
		l.overload = nil
		return m.normal
	}
	l.sampleCount++
	return l.overload
}
