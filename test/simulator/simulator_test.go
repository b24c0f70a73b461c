// Package simulator runs the real session.Machine, transcript, verifier and
// replica.Tracker against models of the attacker, decoys, network and disks, in
// virtual time. A checker tests each effect against the invariants.
//
//	go test ./test/simulator -v -schedules 1000000
//	go test ./test/simulator -v -run TestSchedules -seed 17 -schedules 1   # prints a trace
package simulator

import (
	"bytes"
	"flag"
	"maps"
	"runtime"
	"slices"
	"sync"
	"testing"

	"decoysplice/internal/protocol/verify"
)

const defaultScheduleCount = 10_000

var (
	firstSeed      = flag.Uint64("seed", 0, "seed of the first schedule")
	finalInvariant = flag.String("until", "", "stop at the first violation of this invariant")
	scheduleCount  = flag.Uint64("schedules", defaultScheduleCount, "number of schedules; 1 prints a trace")
)

// expectedCoverage guards against a model that no longer reaches a situation.
var expectedCoverage = []string{
	"abort: divergence", "abort: hold timeout", "abort: no slot", "abort: pinned",
	"commit: failover to cheap", "commit: failover to full", "commit: handoff to full", "commit: late handoff", "commit: vote to cheap",
	"fault: attacker reset", "fault: eviction",
	"fault: capture crash", "fault: capture partition", "fault: capture pause",
	"fault: decoy crash", "fault: decoy partition", "fault: decoy pause",
	"fault: proxy crash", "fault: proxy partition", "fault: proxy pause",
	"fault: hung primary", "fault: hung follower", "session: closed with its slot", "session: out-of-resources failure",
	"fault: false suspicion", "follower: competitor", "follower: competitor promoted",
	"follower: parallel commands", "follower: divergence", "session: all inputs answered", "session: type-ahead", "vote: clean", "vote: fallback",
	"visit: compared slot", "visit: confirmed write", "visit: delta of a peer", "visit: failed append", "visit: token regained",
}

func newEnvironment(t *testing.T) *environment {
	catalog, err := verify.LoadCatalog()
	if err != nil {
		t.Fatal(err)
	}
	return &environment{catalog: catalog, spillDirectory: t.TempDir(), coverage: map[string]int{}}
}

func TestSchedules(t *testing.T) {
	var mutex sync.Mutex
	var workers sync.WaitGroup
	violations, coverage := map[uint64]*violation{}, map[string]int{}
	workerCount := min(uint64(runtime.GOMAXPROCS(0)), *scheduleCount)
	for workerIndex := range workerCount {
		shared, found := newEnvironment(t), map[uint64]*violation{}
		if *scheduleCount == 1 {
			shared.trace = t.Output()
		}
		workers.Go(func() {
			for seed := *firstSeed + workerIndex; seed < *firstSeed+*scheduleCount; seed += workerCount {
				if result := runSchedule(shared, seed); result != nil {
					found[seed] = result
					if result.invariant == *finalInvariant {
						break
					}
				}
			}
			mutex.Lock()
			defer mutex.Unlock()
			maps.Copy(violations, found)
			for name, count := range shared.coverage {
				coverage[name] += count
			}
		})
	}
	workers.Wait()
	reportViolations(t, violations)
	for _, name := range expectedCoverage {
		if *scheduleCount >= defaultScheduleCount {
			if t.Logf("%9d %s", coverage[name], name); coverage[name] == 0 {
				t.Errorf("no schedule reached %q", name)
			}
		}
	}
}

// reportViolations prints the lowest seeds and the total of each invariant.
func reportViolations(t *testing.T, violations map[uint64]*violation) {
	const exampleLimit = 4
	counts := map[string]int{}
	for _, seed := range slices.Sorted(maps.Keys(violations)) {
		found := violations[seed]
		if counts[found.invariant]++; counts[found.invariant] <= exampleLimit {
			t.Errorf("seed %d violates %q: %s", seed, found.invariant, found.detail)
		}
	}
	for _, invariant := range slices.Sorted(maps.Keys(counts)) {
		t.Errorf("%d of %d schedules violate %q", counts[invariant], *scheduleCount, invariant)
	}
}

func TestSeedDeterminesTrace(t *testing.T) {
	shared := newEnvironment(t)
	for seed := range uint64(200) {
		var traces [2]bytes.Buffer
		for index := range traces {
			shared.trace = &traces[index]
			runSchedule(shared, seed)
		}
		if !bytes.Equal(traces[0].Bytes(), traces[1].Bytes()) {
			t.Fatalf("two runs of seed %d have different traces", seed)
		}
	}
}
