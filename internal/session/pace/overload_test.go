package pace

import (
	"slices"
	"testing"
	"time"

	"decoysplice/internal/persona"
	"decoysplice/internal/protocol"
)

// replaySeries feeds one class of input to models, in virtual time.
type replaySeries struct {
	*testing.T
	models *Models
	now    time.Time
}

var seriesInput = protocol.Message{Flags: protocol.Submit, Command: "SELECT 1"}

func (s *replaySeries) observeFor(duration, interval, latency time.Duration) {
	for range duration / interval {
		s.now = s.now.Add(interval)
		s.models.Observe(s.now, "mysql", seriesInput, latency)
	}
}

func (s *replaySeries) expectMedian(expected time.Duration) {
	s.Helper()
	var draws []time.Duration
	for range 101 {
		draws = append(draws, s.models.GetCurrent(s.now, "mysql").Draw("mysql", seriesInput))
	}
	slices.Sort(draws)
	if median := draws[50]; (median - expected).Abs() > expected/10 {
		s.Fatalf("the median latency is %s, expected %s", median, expected)
	}
}

func TestOverloadIsFollowedAndThenDiscarded(t *testing.T) {
	s := replaySeries{t, NewModels(&persona.Persona{}), time.Unix(0, 0)}
	s.observeFor(30*time.Second, time.Second, 4*time.Millisecond)
	s.now = s.now.Add(time.Hour)
	s.observeFor(5*time.Minute, 100*time.Millisecond, 160*time.Millisecond)
	s.expectMedian(160 * time.Millisecond)
	s.now = s.now.Add(time.Minute)
	s.expectMedian(4 * time.Millisecond)
	s.observeFor(10*time.Second, time.Second, 4*time.Millisecond)
	s.expectMedian(4 * time.Millisecond)
}

func TestLastingSlowdownBecomesNormal(t *testing.T) {
	s := replaySeries{t, NewModels(&persona.Persona{}), time.Unix(0, 0)}
	s.observeFor(time.Hour, 30*time.Second, 30*time.Millisecond)
	s.now = s.now.Add(time.Hour)
	s.expectMedian(30 * time.Millisecond)
}
