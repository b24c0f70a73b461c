package checker

import (
	"slices"
	"strings"
	"testing"
	"time"

	"decoysplice/internal/bench/history"
	"decoysplice/internal/bench/workload"
)

func (f *fixture) addFault(action, machine string, startSeconds, endSeconds float64) {
	f.ExternalFaults = append(f.ExternalFaults, history.Fault{Action: action, Machines: []string{machine}, StartSeconds: startSeconds, EndSeconds: endSeconds})
}

func TestLegsOfOneDecoyAreDistinct(t *testing.T) {
	cloneLeg := func(f *fixture) *history.Leg {
		other := *f.legs["full"]
		other.Number, other.OpenTime, other.Commands = 7, -time.Millisecond, slices.Clone(other.Commands)
		f.decoyHost.Legs = append(f.decoyHost.Legs, &other)
		return &other
	}
	runVerdictTests(t, []verdictTest{
		{name: "another leg diverged", edit: func(f *fixture) { cloneLeg(f).Commands[voteIndex].Output = "" }, expectedRate: 1},
		{name: "another leg had another reply", edit: func(f *fixture) { cloneLeg(f).Commands[triggerIndex].Output = "" }, expectedRate: 1},
		{name: "only another leg matches", expectedCause: "without a matching replay", expectedViolationCount: 1, expectedFalseHandoffCount: 1,
			edit: func(f *fixture) { cloneLeg(f); f.legs["full"].Commands[voteIndex].Output = "" }},
	})
}

func TestOnlyAnEarlierFaultLeavesAVoteUndecided(t *testing.T) {
	for offset, expectedUndecidedCount := range map[time.Duration]int{-200 * time.Millisecond: 1, 200 * time.Millisecond: 0} {
		f := newFixture(t)
		f.endAfterVote("a")
		seconds := (f.exchanges[voteIndex].SendTime + offset).Seconds()
		f.ExternalFaults = []history.Fault{{Action: workload.FaultPause, Nodes: []string{"proxy-1"}, StartSeconds: seconds, EndSeconds: seconds}}
		report, err := Check(f.Evidence, 0)
		if err != nil {
			t.Fatal(err)
		}
		if count := report.Checked.UndecidedVoteCount; count != expectedUndecidedCount || report.PromiseViolationCount != 1-count {
			t.Errorf("fault at %s from the vote: %d undecided votes and %d violations, expected %d and %d",
				offset, count, report.PromiseViolationCount, expectedUndecidedCount, 1-expectedUndecidedCount)
		}
	}
}

func TestTruncatedJournals(t *testing.T) {
	truncate := func(action string, seconds float64) func(*fixture) {
		return func(f *fixture) {
			f.legs["full"].Commands = f.legs["full"].Commands[:triggerIndex]
			f.addFault(action, "machine-3", seconds, seconds)
		}
	}
	const missingReply = "did not come from the owning decoy"
	runVerdictTests(t, []verdictTest{
		{name: "killed after the reply", edit: truncate(workload.FaultKill, 3.01)},
		{name: "killed before the input", edit: truncate(workload.FaultKill, 2.5), expectedCause: missingReply, expectedViolationCount: 1},
		{name: "killed after the session", edit: truncate(workload.FaultKill, 6), expectedCause: missingReply, expectedViolationCount: 1},
		{name: "paused", edit: truncate(workload.FaultPause, 3.01), expectedCause: missingReply, expectedViolationCount: 1},
		{name: "destroyed after the session", edit: func(f *fixture) {
			f.decoyHost.Legs = f.decoyHost.Legs[:3]
			f.addFault(history.ActionDestroy, "machine-3", 6, 7)
		}},
		{name: "the surviving entries diverge", expectedCause: "without a matching replay", expectedViolationCount: 1, expectedFalseHandoffCount: 1,
			edit: func(f *fixture) {
				truncate(workload.FaultKill, 3.01)(f)
				f.legs["full"].Commands[voteIndex].Output = ""
			}},
	})
}

func TestClockStepSuspendsOnlyNearbyComparisons(t *testing.T) {
	delaySync := func(stepSeconds float64) func(*fixture) {
		return func(f *fixture) {
			f.captureHost.Streams[1].Wire[triggerIndex].SyncTime += time.Second
			f.captureHost.Witnesses = []string{"capture-2"}
			f.addFault(history.ActionClockStep, "machine-2", stepSeconds, stepSeconds)
		}
	}
	runVerdictTests(t, []verdictTest{
		{name: "step before the sync", edit: delaySync(2.5), expectedRate: 1},
		{name: "step on the generator", expectedRate: 1, edit: func(f *fixture) {
			delaySync(2.5)(f)
			f.generatorHost.Manifest.Nodes = append(f.generatorHost.Manifest.Nodes, history.Node{Name: "switch-1", Role: generatorRole, Machine: "machine-0"})
			f.ExternalFaults[0].Machines = []string{"machine-0"}
		}},
		{name: "step on another host", expectedCause: "preceded the second sync", expectedViolationCount: 1, expectedRate: 1, edit: func(f *fixture) {
			delaySync(2.5)(f)
			f.ExternalFaults[0].Machines = []string{"machine-3"}
		}},
		{name: "later step", edit: delaySync(8), expectedCause: "preceded the second sync", expectedViolationCount: 1, expectedRate: 1},
	})
}

func TestImpactOfEachFault(t *testing.T) {
	f := newFixture(t)
	f.exchanges[pidIndex].Latency = 64 * time.Millisecond
	f.addFault(history.ActionSlowDisk, "machine-2", 1.05, 1.5)
	f.captureHost.Faults = []history.Fault{{Action: workload.FaultKill, Nodes: []string{"proxy-2"}, StartSeconds: 2.5, EndSeconds: 2.5, RestartSeconds: 3.5}}
	report, err := Check(f.Evidence, 0)
	if err != nil {
		t.Fatal(err)
	}
	if impact := report.Faults[0].OtherSessions; impact.AddedDelay.MaxMS != 60 || impact.EscalationCount != 0 {
		t.Errorf("the impact of the slow disk is %+v, expected 60 ms and no escalation", impact)
	}
	if impact := report.Faults[1].OtherSessions; impact.AddedDelay.Count != 0 || impact.UnnoticedRate != 1 || report.BetweenFaults.EscalationCount != 0 {
		t.Errorf("the impact of the kill is %+v, expected only the unnoticed handoff", impact)
	}
	f.addFault(history.ActionDestroy, "machine-9", 1, 2)
	if _, err := Check(f.Evidence, 0); err == nil || !strings.Contains(err.Error(), "machine-9") {
		t.Errorf("the error for an unknown machine is %v", err)
	}
}

func TestUploadIsRequiredFromItsLastOwnerOn(t *testing.T) {
	// The upload ends after the promotion of b, with the reply to the vote.
	addUpload := func(receivers ...string) func(*fixture) {
		return func(f *fixture) {
			upload := f.exchanges[voteIndex]
			upload.Kind, upload.Command, upload.PayloadSize = history.KindTransfer, "", 9
			f.session.Connections[0].Exchanges = slices.Insert(f.exchanges, voteIndex, upload)
			for _, decoy := range receivers {
				f.legs[decoy].Uploads = []history.Upload{{Size: 9}}
			}
		}
	}
	runVerdictTests(t, []verdictTest{
		{name: "the replaced primary lacks it", edit: addUpload("b", "full"), expectedRate: 1},
		{name: "the full machine has other bytes", expectedCause: "without a matching replay", expectedViolationCount: 1, expectedFalseHandoffCount: 1,
			edit: func(f *fixture) { addUpload("b", "full")(f); f.legs["full"].Uploads[0].Checksum++ }},
		{name: "the acknowledging primary lacks it", edit: addUpload("a", "full"), expectedCause: "without a matching replay", expectedViolationCount: 1},
	})
}

func TestDestroyedMachineHeldOnlyEarlierRecords(t *testing.T) {
	// The first record belongs to an input that ends at 1 s. Repair copies it at 3 s.
	destroyAt := func(seconds float64) func(*fixture) {
		return func(f *fixture) {
			f.editStreams(func(s *history.LogStream) {
				s.Wire = slices.Insert(s.Wire, 0, history.WireRecord{Sequence: 5, SyncTime: 300 * time.Millisecond})
			})
			f.captureHost.Streams[1].Wire[0].SyncTime = 3 * time.Second
			f.generatorHost.Manifest.Witnesses = []string{"capture-2"}
			f.addFault(history.ActionDestroy, "machine-2", seconds, seconds)
		}
	}
	runVerdictTests(t, []verdictTest{
		{name: "after the first copy", edit: destroyAt(0.5), expectedCause: "is unproven", expectedRate: 1},
		{name: "the only timely copy is its own", expectedCause: "preceded the second sync", expectedViolationCount: 1, expectedRate: 1, edit: func(f *fixture) {
			destroyAt(0.5)(f)
			f.captureHost.Streams[0].Machine, f.captureHost.Streams[1].Machine = "machine-2", "machine-1"
		}},
		{name: "before the first copy", edit: destroyAt(0.1), expectedCause: "preceded the second sync", expectedViolationCount: 1, expectedRate: 1},
	})
}
