package checker

import (
	"testing"
	"time"

	"decoysplice/internal/bench/history"
	"decoysplice/internal/bench/workload"
)

func fallBackUnderCongestion(isReadInTime map[string]bool) func(*fixture) {
	return func(f *fixture) {
		f.legs["c"].Commands[voteIndex].InputTime += 30 * time.Millisecond
		f.exchanges[voteIndex].Latency = 150 * time.Millisecond
		f.endAfterVote("a")
		f.editStreams(func(stream *history.LogStream) {
			stream.Votes = []history.VoteRecord{{Sequence: 21, IsReadInTime: isReadInTime}}
		})
	}
}

func TestRefusedCommandMustFailInAReplay(t *testing.T) {
	replayRefusal := func(output string) func(*fixture) {
		return func(f *fixture) {
			f.exchanges[voteIndex].Output, f.legs["b"].Commands[voteIndex].Output = "out of memory", "out of memory"
			f.legs["full"].Commands[voteIndex].Text, f.legs["full"].Commands[voteIndex].Output = "X-", output
		}
	}
	runVerdictTests(t, []verdictTest{
		{name: "it fails", edit: replayRefusal(`syntax error at or near "X"`), expectedRate: 1},
		{name: "it succeeds", edit: replayRefusal(""), expectedCause: "without a matching replay", expectedViolationCount: 1, expectedFalseHandoffCount: 1},
	})
}

func TestNoDoubtfulVoteLeavesARunValid(t *testing.T) {
	const unproven = "a vote is unproven"
	pauseVoter := func(startSeconds, endSeconds float64) func(*fixture) {
		return func(f *fixture) {
			f.generatorHost.Manifest.Nodes = append(f.generatorHost.Manifest.Nodes, history.Node{Name: "cheap-host-2", Role: workload.RoleCheap, Machine: "machine-4", Decoys: []string{"b"}})
			f.addFault(workload.FaultPause, "machine-4", startSeconds, endSeconds)
			f.endAfterVote("a")
		}
	}
	runVerdictTests(t, []verdictTest{
		{name: "the voter's fault precedes the vote", edit: pauseVoter(1.2, 1.5), expectedCause: unproven},
		{name: "the voter's fault overlaps the vote", edit: pauseVoter(2.005, 2.5), expectedCause: "probe: giveaway"},
		{name: "the voter's fault follows the vote", edit: pauseVoter(3, 3.5), expectedCause: "a giveaway was returned", expectedViolationCount: 1},
		{name: "congestion without a ballot", expectedCause: unproven, edit: fallBackUnderCongestion(nil)},
		{name: "the proxy had read the reply", expectedCause: "a giveaway was returned", expectedViolationCount: 1, edit: fallBackUnderCongestion(map[string]bool{"b": true})},
	})
	f := newFixture(t)
	fallBackUnderCongestion(map[string]bool{"b": false})(f)
	if report, err := Check(f.Evidence, 0); err != nil || !report.Valid || report.PromiseViolationCount != 0 || report.Checked.LateReadVoteCount != 1 {
		t.Errorf("a reply that was read late gives the checks %+v and the error %v, expected a valid run", report.Checked, err)
	}
}

func TestIncompleteRepliesAndColumnsAreCompared(t *testing.T) {
	interrupt := func(output string) func(*fixture) {
		return func(f *fixture) {
			f.exchanges[triggerIndex].Output, f.exchanges[triggerIndex].Latency = output, 0
			f.session.Failure = &history.Failure{Cause: history.CauseReset}
		}
	}
	runVerdictTests(t, []verdictTest{
		{name: "a translated prefix", edit: interrupt("431"), expectedCause: "flagged: reset", expectedViolationCount: 1},
		{name: "a duplicated byte", edit: interrupt("443"), expectedCause: "incomplete reply", expectedViolationCount: 2},
		{name: "a missing byte", edit: interrupt("412"), expectedCause: "incomplete reply", expectedViolationCount: 2},
		{name: "other columns", edit: func(f *fixture) { f.legs["full"].Commands[triggerIndex].Columns = "a" }, expectedCause: "columns differ", expectedViolationCount: 1},
		{name: "other columns in a replay", edit: func(f *fixture) { f.legs["full"].Commands[voteIndex].Columns = "a" },
			expectedCause: "without a matching replay", expectedViolationCount: 1, expectedFalseHandoffCount: 1},
	})
}

func TestOnlyALateConnectionMayLackServerRecords(t *testing.T) {
	dropRecords := func(lag time.Duration) func(*fixture) {
		return func(f *fixture) {
			f.generatorHost.Manifest.SampleShare, f.session.StartLag, f.decoyHost.Legs, f.captureHost.Streams = 1e-9, lag, nil, nil
		}
	}
	runVerdictTests(t, []verdictTest{
		{name: "late", edit: dropRecords(40 * time.Second), expectedCause: "opened too late"},
		{name: "in time", edit: dropRecords(20 * time.Second), expectedCause: "not in the log", expectedViolationCount: 2},
	})
}
