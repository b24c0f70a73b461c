package proxy

import (
	"math"

	"decoysplice/internal/cluster/flowtable"
	"decoysplice/internal/protocol/event"
)

const (
	// sheddingThreshold is 5 s of rounds. A round without overload undoes two.
	sheddingThreshold = 50
	// sheddingDivisor moves a tenth of the sessions in a second.
	sheddingDivisor = 100
	// sheddingPercent is the load from which a machine has queues.
	sheddingPercent = 85
)

// delaysSessions reports whether a move can gain anything. A switch only compares
// proxies, so it also calls one overloaded whose log takes 4 ms instead of 2.
func delaysSessions(status flowtable.Status) bool {
	return status.LoadPercent >= sheddingPercent || status.LogLatency >= event.MaxUnnoticedStall
}

// shedder decides how many sessions leave in each round of drainInterval.
type shedder struct{ overloadedRoundCount int }

func (s *shedder) computeQuota(sessionCount int, isDrained, isOverloaded bool) int {
	if isOverloaded {
		s.overloadedRoundCount = min(s.overloadedRoundCount+1, sheddingThreshold)
	} else {
		s.overloadedRoundCount = max(s.overloadedRoundCount-2, 0)
	}
	switch {
	case isDrained:
		return math.MaxInt
	case s.overloadedRoundCount == sheddingThreshold:
		return 1 + sessionCount/sheddingDivisor
	default:
		return 0
	}
}
