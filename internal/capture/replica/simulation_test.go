package replica

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"
)

const tick = 100 * time.Microsecond

type simulatedBatch struct {
	submitTime time.Time
	// machines holds the machines that have synced the batch.
	machines map[string]bool
	complete bool
}

// simulatedNode syncs one batch per serviceTime, in order.
type simulatedNode struct {
	name, machine     string
	serviceTime, work time.Duration
	paused            bool
	queue             []*simulatedBatch
	syncedCount       uint64
}

// simulation drives a Tracker in virtual time and checks each completion.
type simulation struct {
	t                                     *testing.T
	tracker                               *Tracker[*simulatedBatch]
	nodes                                 []*simulatedNode
	now, deadline                         time.Time
	submitCount, sendCount, completeCount int
	maxLatency                            time.Duration
}

func newSimulation(t *testing.T, machines ...string) *simulation {
	return newLaneSimulation(t, Options{}, machines...)
}

func newLaneSimulation(t *testing.T, options Options, machines ...string) *simulation {
	s := &simulation{t: t, now: time.Unix(1, 0)}
	s.tracker = NewTracker(s, options)
	for index, machine := range machines {
		s.nodes = append(s.nodes, &simulatedNode{name: fmt.Sprint(index), machine: machine, serviceTime: time.Millisecond})
		s.tracker.Connect(fmt.Sprint(index), machine)
	}
	return s
}

func (s *simulation) Seal(*simulatedBatch, [CopyCount]string) {}

func (s *simulation) Send(batch *simulatedBatch, name string) {
	s.sendCount++
	for _, target := range s.nodes {
		if target.name == name {
			target.queue = append(target.queue, batch)
		}
	}
}

func (s *simulation) Complete(batch *simulatedBatch) {
	if batch.complete || len(batch.machines) < CopyCount {
		s.t.Fatalf("completed a batch on machines %v; already complete: %t", batch.machines, batch.complete)
	}
	batch.complete = true
	s.completeCount++
	s.maxLatency = max(s.maxLatency, s.now.Sub(batch.submitTime))
}

// runLoad submits a batch each interval, unless that is zero, within a window of 32 batches.
func (s *simulation) runLoad(duration, interval time.Duration) {
	for elapsed := time.Duration(0); elapsed < duration; elapsed += tick {
		s.now = s.now.Add(tick)
		due := !s.deadline.IsZero() && !s.now.Before(s.deadline)
		if batchCount, _ := s.tracker.CountInFlight(); interval > 0 && elapsed%interval == 0 && batchCount < 32 && s.tracker.Available() {
			s.tracker.Submit(&simulatedBatch{submitTime: s.now, machines: make(map[string]bool)}, 128<<10, s.now)
			s.submitCount++
			due = true
		}
		for _, current := range s.nodes {
			due = s.advanceNode(current) || due
		}
		if due {
			s.deadline = s.tracker.Advance(s.now)
		}
	}
}

func (s *simulation) advanceNode(current *simulatedNode) (acknowledged bool) {
	if current.paused || len(current.queue) == 0 {
		return false
	}
	if current.work += tick; current.work < current.serviceTime {
		return false
	}
	current.queue[0].machines[current.machine] = true
	current.queue, current.work = current.queue[1:], 0
	current.syncedCount++
	if err := s.tracker.Acknowledge(current.name, current.syncedCount, 0, s.now); err != nil {
		s.t.Fatal(err)
	}
	return true
}

func (s *simulation) resetConnection(target *simulatedNode, reconnect bool) {
	target.queue, target.syncedCount = nil, 0
	s.tracker.Disconnect(target.name)
	if reconnect {
		s.tracker.Connect(target.name, target.machine)
	}
	s.deadline = s.tracker.Advance(s.now)
}

func (s *simulation) requireAllComplete() {
	s.t.Helper()
	s.runLoad(2*time.Second, 0)
	if s.completeCount != s.submitCount {
		s.t.Fatalf("%d of %d batches are durable", s.completeCount, s.submitCount)
	}
}

func TestOneFaultyNodeAddsLittleVirtualTime(t *testing.T) {
	for name, injectFault := range map[string]func(*simulation){
		"paused": func(s *simulation) { s.nodes[0].paused = true },
		"slow":   func(s *simulation) { s.nodes[0].serviceTime = 200 * time.Millisecond },
		"dead":   func(s *simulation) { s.resetConnection(s.nodes[0], false) },
	} {
		for _, interval := range []time.Duration{2 * time.Millisecond, time.Second} {
			s := newSimulation(t, "a", "b", "c")
			s.runLoad(time.Second+tick, interval)
			injectFault(s)
			s.runLoad(30*time.Second, interval)
			s.requireAllComplete()
			if resendCount := s.sendCount - CopyCount*s.submitCount; s.maxLatency > 20*time.Millisecond || resendCount > 20 {
				t.Errorf("%s node, interval %s: latency reached %s with %d resends", name, interval, s.maxLatency, resendCount)
			}
		}
	}
}

func TestOverloadCausesNoResendStorm(t *testing.T) {
	s := newSimulation(t, "a", "b", "c", "d", "e", "f")
	random := rand.New(rand.NewPCG(1, 1))
	for range 600 {
		for _, current := range s.nodes {
			current.serviceTime = time.Duration(1+random.IntN(20)) * time.Millisecond
		}
		s.runLoad(50*time.Millisecond, tick)
	}
	s.requireAllComplete()
	ratio := float64(s.sendCount) / float64(s.submitCount)
	t.Logf("%.3f copies per batch", ratio)
	if ratio > 2.15 {
		t.Fatal("expected at most 2.15 copies per batch")
	}
}

func TestRandomFaultsNeverCompleteABatchEarly(t *testing.T) {
	for seed := range uint64(1800) {
		random := rand.New(rand.NewPCG(seed, 0))
		s := newLaneSimulation(t, Options{Machine: []string{"", "a", "b"}[seed/300%3], IsInteractive: seed >= 900}, "a", "a", "b", "c")
		for range 40 {
			switch target := s.nodes[random.IntN(len(s.nodes))]; random.IntN(3) {
			case 0:
				target.paused = !target.paused
			case 1:
				s.resetConnection(target, random.IntN(2) == 0)
			default:
				target.serviceTime = time.Duration(random.IntN(10_000)) * time.Microsecond
			}
			s.runLoad(time.Duration(random.IntN(20))*time.Millisecond, time.Millisecond)
		}
		// Two working machines suffice for progress.
		for index, current := range s.nodes {
			current.paused = false
			s.resetConnection(current, index >= 2)
		}
		s.requireAllComplete()
	}
}

func TestOneCopyStaysOnTheWritersMachine(t *testing.T) {
	for isInteractive, expected := range map[bool][]uint64{true: {300, 0, 300, 0}, false: {100, 100, 300, 100}} {
		s := newLaneSimulation(t, Options{Machine: "c", IsInteractive: isInteractive}, "a", "b", "c", "d")
		s.runLoad(600*time.Millisecond, 2*time.Millisecond)
		for index, current := range s.nodes {
			if current.syncedCount != expected[index] {
				t.Errorf("interactive %t: machine %s has %d batches, expected %d", isInteractive, current.machine, current.syncedCount, expected[index])
			}
		}
		s.nodes[2].paused = true
		s.runLoad(time.Second, 2*time.Millisecond)
		s.requireAllComplete()
		if s.maxLatency > 20*time.Millisecond {
			t.Errorf("interactive %t: a paused local node delayed a batch by %s", isInteractive, s.maxLatency)
		}
	}
}

func TestAHedgedBatchWaitsForNoSingleNode(t *testing.T) {
	for pausedIndex := range 3 {
		s := newLaneSimulation(t, Options{Machine: "a", IsInteractive: true}, "a", "b", "c")
		s.nodes[pausedIndex].paused = true
		s.tracker.Submit(&simulatedBatch{submitTime: s.now, machines: make(map[string]bool)}, 100, s.now)
		s.tracker.Hedge(func(*simulatedBatch) bool { return true }, s.now)
		s.runLoad(time.Millisecond, 0)
		if s.completeCount != 1 {
			t.Errorf("the batch waits for node %d", pausedIndex)
		}
	}
}

func TestAcknowledgementOfAnUnsentBatchIsRefused(t *testing.T) {
	s := newSimulation(t, "a", "b")
	if s.tracker.Acknowledge("0", 1, 0, s.now) == nil {
		t.Fatal("the acknowledgement was accepted")
	}
}
