package pool

import (
	"testing"
	"time"

	"decoysplice/internal/cluster/config"
)

func TestRareStallsOutweighALowerMedianUntilTheyAge(t *testing.T) {
	p, now := New(Options{}), time.Now()
	newCandidate := func() candidate {
		return candidate{member: &member{host: &host{agent: newAgentLink(p, config.Agent{}), health: newHostHealth(nil)}}}
	}
	steady, stalling := newCandidate(), newCandidate()
	computeExcess := func() int {
		return stalling.computeCost(now, &Request{}, nil) - steady.computeCost(now, &Request{}, nil)
	}
	for index := range 2000 {
		now = now.Add(roundTripInterval)
		steady.host.health.tail.addSample(now, 4*time.Millisecond)
		switch {
		case index == 200 && computeExcess() <= preferenceMargin:
			t.Fatalf("the stalling host costs %d more, expected more than %d", computeExcess(), preferenceMargin)
		case index >= 200:
		case index%40 == 0:
			stalling.host.health.tail.addSample(now, 40*time.Millisecond)
		default:
			stalling.host.health.tail.addSample(now, 3*time.Millisecond)
		}
	}
	if computeExcess() >= 0 {
		t.Fatal("the unused host is still avoided after 270 s")
	}
}

// journal/bugs/peak-4.md
func TestKnownIssueOfAFastHostThatGetsAllVisits(t *testing.T) {
	p, now := New(Options{}), time.Now()
	computeCost := func(idleCount int, latency time.Duration) int {
		m := &member{Decoy: config.Decoy{SessionLimit: 100}, host: &host{agent: newAgentLink(p, config.Agent{}), health: newHostHealth(nil)}}
		m.load.IdleCount, m.load.ExtraSlotCount = idleCount, 10_000
		for range 100 {
			m.host.health.tail.addSample(now, latency)
		}
		return candidate{member: m}.computeCost(now, &Request{}, nil)
	}
	if crowded, empty := computeCost(5000, 2*time.Millisecond), computeCost(0, 9*time.Millisecond); crowded >= empty {
		t.Errorf("a host with 5,000 visits costs %d, and an empty one that is 7 ms slower %d, expected the known issue's lower cost of the first", crowded, empty)
	}
}
