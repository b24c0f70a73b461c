package pool

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"decoysplice/internal/protocol"
)

func TestHedgeDelayFollowsRoundTripAndIsRarelyExceeded(t *testing.T) {
	const sampleCount, sigma = 10000, 0.5
	for _, median := range []time.Duration{time.Millisecond, 3 * time.Millisecond, 10 * time.Millisecond} {
		var estimator hedgeEstimator
		var totalDelay time.Duration
		random, hedgeCount := rand.New(rand.NewPCG(1, 1)), 0
		for range sampleCount {
			latency, delay := time.Duration(float64(median)*math.Exp(sigma*random.NormFloat64())), estimator.computeDelay("ssh")
			if totalDelay += delay; latency > delay {
				hedgeCount++
			}
			estimator.addSample("ssh", latency)
		}
		meanDelay, delayLimit := totalDelay/sampleCount, minimumHedgeDelay+4*median
		t.Logf("median %s: %d hedges, mean delay %s", median, hedgeCount, meanDelay)
		if hedgeCount > sampleCount/50 || meanDelay > delayLimit {
			t.Errorf("expected at most %d hedges and a mean delay of %s", sampleCount/50, delayLimit)
		}
	}
}

func TestOnlyAnAwaitedFullOpenIsHedgedEarly(t *testing.T) {
	target := &host{}
	target.opens.addSample("", time.Millisecond)
	if delay := target.getHedgeDelay(Request{Tier: protocol.Full}); delay != minimumHedgeDelay {
		t.Errorf("the delay is %s, expected %s", delay, minimumHedgeDelay)
	}
	for _, request := range []Request{{Tier: protocol.Cheap}, {Tier: protocol.Full, Speculative: true}} {
		if delay := target.getHedgeDelay(request); delay != hedgeDelay {
			t.Errorf("the delay of %+v is %s, expected %s", request, delay, hedgeDelay)
		}
	}
}
