// Package pace predicts how long the full machine would take to answer an
// input, so that the proxy can release a cheap decoy's reply at that time.
//
// A class of inputs that has been observed often enough is resampled from its
// recent latencies. Any other class gets the sum of its terms' costs, multiplied
// by a recent ratio of observed to predicted latency in its group.
package pace

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"decoysplice/internal/persona"
	"decoysplice/internal/protocol"
)

const (
	classCountLimit = 4096
	// resampleThreshold is the observation count from which a class is resampled.
	resampleThreshold = 24
	// LatencyLimit excludes exchanges that waited for a timer or for the attacker.
	LatencyLimit = 500 * time.Millisecond
	// ratioLimit bounds a drawn ratio. A larger one comes from a prediction that was
	// far too low, and says nothing about another class.
	ratioLimit = 10
	// liveMargin covers what a replay does not wait for: a commit, and the recording of its programs.
	liveMargin = 15 * time.Millisecond
)

type key struct{ protocolName, name string }

// Model holds the latency distributions of one persona. It is safe for
// concurrent use, and its memory is bounded.
type Model struct {
	mutex   sync.Mutex
	groups  map[key]*group
	classes map[key]*classLatencies
	leads   map[leadKey]window
}

// classLatencies holds the recent latencies of one class. Replays overlap with
// other work of their session and start in cold slots, so live ones take precedence.
type classLatencies struct {
	replayed, live   window
	leads, liveLeads window
	overruns         []overrun
}

// New returns a model that starts from the latencies recorded in p.
func New(p *persona.Persona) *Model {
	m := &Model{groups: map[key]*group{}, classes: map[key]*classLatencies{}, leads: map[leadKey]window{}}
	for protocolName, classes := range p.Latencies {
		observations := map[string][]observation{}
		for _, class := range slices.Sorted(maps.Keys(classes)) {
			groupName, terms := splitClass(class)
			for _, microseconds := range classes[class] {
				latency := time.Duration(microseconds) * time.Microsecond
				observations[groupName] = append(observations[groupName], observation{terms, float64(latency)})
			}
		}
		for groupName, recorded := range observations {
			m.groups[key{protocolName, groupName}] = fitGroup(recorded)
		}
	}
	return m
}

func splitClass(class string) (groupName string, terms []string) {
	groupName, rest, _ := strings.Cut(class, " ")
	return groupName, strings.Fields(rest)
}

// Draw returns a latency for input, or zero if nothing is known about its group.
func (m *Model) Draw(protocolName string, input protocol.Message) time.Duration {
	return min(m.drawClass(protocolName, Classify(protocolName, input)), LatencyLimit)
}

// DrawPhase returns a latency for phase, or zero if the persona has none.
func (m *Model) DrawPhase(protocolName string, phase persona.Phase) time.Duration {
	return m.drawClass(protocolName, string(phase))
}

func (m *Model) drawClass(protocolName, class string) time.Duration {
	groupName, terms := splitClass(class)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if recent := m.classes[key{protocolName, class}]; recent != nil {
		if w := selectWindow(&recent.live, &recent.replayed); w != nil {
			return recent.offsetOverrun(time.Duration(w.drawValue()))
		}
	}
	if g := m.groups[key{protocolName, groupName}]; g != nil {
		return time.Duration(g.predictLatency(terms) * min(g.ratios.drawValue(), ratioLimit))
	}
	return 0
}

// ObserveLive records the latency of input in a slot that an attacker controls.
// It counts only up to liveMargin above the verified replays of the same class, so that
// an attacker cannot make other sessions stall.
func (m *Model) ObserveLive(protocolName string, input protocol.Message, latency time.Duration) {
	class := Classify(protocolName, input)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	recent, value := m.classes[key{protocolName, class}], float64(latency)
	if recent != nil && value >= slices.Min(recent.replayed.values)/2 && value <= slices.Max(recent.replayed.values)+float64(liveMargin) {
		recent.live.addValue(value)
	}
}

// Observe records that a replay on the full machine answered input after latency.
func (m *Model) Observe(protocolName string, input protocol.Message, latency time.Duration) {
	class := Classify(protocolName, input)
	groupName, terms := splitClass(class)
	if latency <= 0 || latency > LatencyLimit || !isRepresentative(groupName, terms, input) {
		return
	}
	observed := observation{terms, float64(latency)}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if g := m.groups[key{protocolName, groupName}]; g != nil {
		g.addObservation(observed)
	} else {
		m.groups[key{protocolName, groupName}] = fitGroup([]observation{observed})
	}
	recent := m.classes[key{protocolName, class}]
	if recent == nil {
		if len(m.classes) >= classCountLimit {
			m.evictClass()
		}
		recent = &classLatencies{}
		m.classes[key{protocolName, class}] = recent
	}
	recent.replayed.addValue(observed.latency)
}

// isRepresentative excludes a sleep, for which the emulator itself waits, and
// stdin, whose end is not timed exactly.
func isRepresentative(groupName string, terms []string, input protocol.Message) bool {
	return (groupName != "line" || !input.Has(protocol.Continue)) && !slices.Contains(terms, "sleep")
}

// evictClass removes the least observed of a few random classes, so that a flood
// of unique commands rarely displaces a common one.
func (m *Model) evictClass() {
	const candidateLimit = 8
	var evicted key
	candidateCount, lowestCount := 0, windowSize+1
	for candidate, recent := range m.classes {
		if len(recent.replayed.values) < lowestCount {
			evicted, lowestCount = candidate, len(recent.replayed.values)
		}
		if candidateCount++; candidateCount == candidateLimit {
			break
		}
	}
	delete(m.classes, evicted)
}

const windowSize = 256

// window holds the most recent values of a series.
type window struct {
	values      []float64
	oldestIndex int
}

// selectWindow returns the first of candidates that has enough values to be resampled, or nil.
func selectWindow(candidates ...*window) *window {
	for _, w := range candidates {
		if len(w.values) >= resampleThreshold {
			return w
		}
	}
	return nil
}

func (w *window) addValue(value float64) {
	if len(w.values) < windowSize {
		w.values = append(w.values, value)
		return
	}
	w.values[w.oldestIndex] = value
	w.oldestIndex = (w.oldestIndex + 1) % windowSize
}

// drawValue resamples the window with a narrow kernel, so that no value repeats.
func (w *window) drawValue() float64 {
	const bandwidth = 0.03
	return w.values[rand.IntN(len(w.values))] * (1 + bandwidth*(rand.Float64()-rand.Float64()))
}
