package workload

import (
	"math"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
)

const peakPath = "../../../workloads/peak.yaml"

func loadPeak(t *testing.T, overrides Overrides) *Workload {
	t.Helper()
	w, err := Load(peakPath, overrides)
	if err != nil {
		t.Fatal(err)
	}
	return w
}

func TestStatedVolumeAgreesWithPeakHeader(t *testing.T) {
	w := loadPeak(t, Overrides{Scale: 1})
	volume := NewPlanner(w).ComputeStatedVolume()
	for name, rates := range map[string]struct{ actual, expected float64 }{
		"connections_per_s": {float64(volume.ConnectionCount), 1420},
		"exchanges_per_s":   {float64(volume.ExchangeCount), 8170},
		"commands_per_s":    {float64(volume.CommandCount), 5010},
		"escalations_per_s": {float64(volume.EscalationCount), 17.3},
		"payload_mbps":      {float64(volume.PayloadBytes) * 8 / 1e6, 3030},
	} {
		actual := rates.actual / w.DurationSeconds
		t.Logf("%s: computed %.1f, header %.1f", name, actual, rates.expected)
		if math.Abs(actual/rates.expected-1) > 0.04 {
			t.Errorf("%s is %.1f, expected %.1f within 4%%", name, actual, rates.expected)
		}
	}
}

func TestScaleRoundsUpAndKeepsMinimums(t *testing.T) {
	w := loadPeak(t, Overrides{Scale: 0.014, Protocols: []string{SSH, Modbus}})
	expected := Decoys{Cheap: map[string]int{SSH: 4, Modbus: 3}, Full: 2, FullSessionLimit: 100}
	if diff := cmp.Diff(expected, w.Decoys); diff != "" {
		t.Error(diff)
	}
	if w.Sources.Count != 70 || w.Bulk.TransferMbps != 8 || len(w.SkippedScripts) != 6 {
		t.Errorf("sources %d, transfer_mbps %v, skipped scripts %v", w.Sources.Count, w.Bulk.TransferMbps, w.SkippedScripts)
	}
}

func TestShardsPartitionTheSessions(t *testing.T) {
	planner := NewPlanner(loadPeak(t, Overrides{Scale: 0.05}))
	collectPlans := func(shardCount int) map[string][]time.Duration {
		delaysByID := map[string][]time.Duration{}
		for index := range shardCount {
			plans, _ := planner.NewSchedule(Shard{Index: index, Count: shardCount}).TakeDue(time.Hour, math.MaxInt32)
			for _, plan := range plans {
				if delaysByID[plan.ID] != nil {
					t.Fatalf("session_id %s is not unique", plan.ID)
				}
				delaysByID[plan.ID] = []time.Duration{plan.StartTime, plan.HoldTime}
				for _, action := range plan.Actions {
					delaysByID[plan.ID] = append(delaysByID[plan.ID], action.Delay)
					if action.Step.Escalate && plan.Stream != Escalating {
						t.Fatalf("session %s of stream %d escalates", plan.ID, plan.Stream)
					}
				}
			}
		}
		return delaysByID
	}
	if diff := cmp.Diff(collectPlans(1), collectPlans(7)); diff != "" {
		t.Error(diff)
	}
}

func TestEachVisitHasItsOwnSourceUnlessSourcesAreGiven(t *testing.T) {
	w := loadPeak(t, Overrides{Scale: 0.1})
	w.ReturnTTLSeconds = 1
	for _, w.Sources = range []Sources{w.Sources, defaultSources} {
		plans, _ := NewPlanner(w).NewSchedule(AllSessions).TakeDue(time.Minute, 0)
		isUsed := map[int]bool{}
		for _, plan := range plans {
			isUsed[plan.SourceRank] = true
		}
		if len(plans) < 2000 || (len(isUsed) == len(plans)) != (w.Sources == defaultSources) {
			t.Errorf("with sources %+v, %d sessions have %d sources", w.Sources, len(plans), len(isUsed))
		}
	}
}

func TestBurstSessionsHoldTheirEscalateStep(t *testing.T) {
	burstCount := 0
	for _, plan := range NewPlanner(loadPeak(t, Overrides{Scale: 1})).ListEscalating(AllSessions) {
		if plan.HoldTime == 0 {
			continue
		}
		burstCount++
		if !(Window{170 * time.Second, 220 * time.Second}).Contains(plan.StartTime) || !(Window{270 * time.Second, 275 * time.Second}).Contains(plan.HoldTime) {
			t.Errorf("burst session starts at %s and holds until %s", plan.StartTime, plan.HoldTime)
		}
	}
	if burstCount != 200 {
		t.Errorf("the burst has %d sessions, expected 200", burstCount)
	}
}

func TestMarksAgreeWithRulesInShippedWorkloads(t *testing.T) {
	paths, _ := filepath.Glob(filepath.Join(filepath.Dir(peakPath), "*.yaml"))
	for _, path := range paths {
		w, err := Load(path, Overrides{Scale: 1})
		if err != nil {
			t.Fatal(err)
		}
		for name, script := range w.Scripts {
			for _, step := range script.FlatSteps {
				protocol := GetDecoyProtocol(script.GetProtocol(step.Connection))
				escalate, _ := CompilePatterns(w.Rules.Escalate[protocol])
				risky, _ := CompilePatterns(w.Rules.Risky[protocol])
				command := step.GetCommand()
				if (escalate.FindMatches(command) != nil) != step.Escalate || (risky.FindMatches(command) != nil) != step.Risky {
					t.Errorf("%s: script %s: marks and rules disagree on %q", path, name, command)
				}
				if step.Escalate {
					break
				}
			}
		}
	}
}

func TestParseNamesTheMistake(t *testing.T) {
	const header = "version: 1\nduration_s: 1\ntimeout_ms: 1\ndecoys: {cheap: {ssh: 1}}\nscripts:\n  probe:\n    protocol: ssh\n    steps: "
	for steps, expected := range map[string]string{
		"[{forward: {to: 'localhost:80'}}]":                     "forward.to",
		"[{exec: id, connection: second}]":                      "return_ttl_s",
		"[{exec: id, reads_state: true}]":                       "have an expect",
		"[{wait_ms: 1, connection: second}]":                    "does not apply to repeat and wait_ms",
		"[{exce: id}]":                                          "exce",
		"[{query: SELECT 1}]":                                   "does not apply to protocol ssh",
		"[{exec: id, shell: id}]":                               "expected exactly one",
		"[{exec: 'kill {{pid}}'}]":                              "[pid]",
		"[{exec: id, expect: '('}]":                             "expect",
		"[{wait_ms: {uniform: [2, 1]}}]":                        "low <= high",
		"[{wait_ms: {uniform: [1, 2], mx: 1}}]":                 "mx",
		"[{repeat: 2, steps: [{exec: id, escalate: true}]}]":    "inside a loop",
		"[{exec: id, escalate: true}, {exec: id, risky: true}]": "not after the escalate step",
	} {
		if _, err := Parse("test.yaml", []byte(header+steps), Overrides{Scale: 1}); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("steps %s: error is %v, expected it to contain %q", steps, err, expected)
		}
	}
}
