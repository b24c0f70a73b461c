package checker

import (
	"testing"
	"time"

	"decoysplice/internal/bench/history"
)

func TestVoteOnAScriptBeginsAtItsLastLine(t *testing.T) {
	// The script reaches its last line after 500 ms, and the primary's giveaway is
	// returned after the deadline. Voter b is closed before its script ends.
	fallBack := func(cleanDelay time.Duration) func(*fixture) {
		return func(f *fixture) {
			step := f.Workload.Scripts["probe"].FlatSteps[voteIndex]
			step.Exec, step.Script = "", "sleep 0.5\n"+step.Exec
			for decoy, serviceTime := range map[string]time.Duration{"a": time.Millisecond, "b": cleanDelay, "c": time.Millisecond} {
				f.legs[decoy].LastLines = map[int]history.LastLine{voteIndex: {InputTime: 2500 * time.Millisecond, ServiceTime: serviceTime}}
				f.legs[decoy].Commands[voteIndex].ServiceTime = 640 * time.Millisecond
			}
			f.legs["b"].Commands[voteIndex].ServiceTime, f.exchanges[voteIndex].Latency = 0, 650*time.Millisecond
			f.endAfterVote("a")
		}
	}
	runVerdictTests(t, []verdictTest{
		{name: "a voter was clean in time", edit: fallBack(time.Millisecond), expectedCause: "a giveaway was returned", expectedViolationCount: 1},
		{name: "the clean voter was late", edit: fallBack(130 * time.Millisecond)},
		{name: "a voter never got the line", expectedCause: "probe: giveaway", edit: func(f *fixture) {
			fallBack(time.Millisecond)(f)
			f.legs["b"].Commands[voteIndex].Text = "sleep 0.5"
		}},
	})
}

func TestDeferredInputOfAVoterIsNotCongestion(t *testing.T) {
	runVerdictTests(t, []verdictTest{{name: "clean reply ignored", expectedCause: "a giveaway was returned", expectedViolationCount: 1, edit: func(f *fixture) {
		deferred := &f.legs["c"].Commands[pidIndex]
		deferred.InputTime, deferred.ServiceTime = 2005*time.Millisecond, time.Millisecond
		f.legs["c"].Commands[voteIndex].InputTime = 2006 * time.Millisecond
		f.exchanges[voteIndex].Latency = 150 * time.Millisecond
		f.endAfterVote("a")
	}}})
}
