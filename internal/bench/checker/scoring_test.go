package checker

import (
	"net/netip"
	"reflect"
	"slices"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/bench/history"
	"decoysplice/internal/bench/workload"
)

func (f *fixture) computeReport(t *testing.T) *Report {
	t.Helper()
	report, err := Check(f.Evidence, 0)
	testenv.RequireNoError(t, err)
	return report
}

// addCorrectSessions adds unedited copies of the fixture's session, on other ports.
func (f *fixture) addCorrectSessions(t *testing.T, count int) {
	t.Helper()
	for index := range count {
		other := newFixture(t)
		flow := &other.session.Connections[0].Flow
		flow.Source = netip.AddrPortFrom(flow.Source.Addr(), uint16(index+1))
		other.captureHost.Streams[0].Connect.Flow = *flow
		other.editStreams(func(stream *history.LogStream) { stream.SessionID[0] = byte(index + 1) })
		for _, l := range other.legs {
			l.Flow = *flow
		}
		f.generatorHost.Sessions = append(f.generatorHost.Sessions, other.session)
		f.decoyHost.Legs = append(f.decoyHost.Legs, other.decoyHost.Legs...)
		f.captureHost.Streams = append(f.captureHost.Streams, other.captureHost.Streams...)
	}
}

// slowTrigger makes the full machine take 100 ms longer for the escalate step.
func (f *fixture) slowTrigger(injectedDelay time.Duration) {
	received := &f.legs["full"].Commands[triggerIndex]
	received.ServiceTime, received.InjectedDelay = received.ServiceTime+100*time.Millisecond, injectedDelay
	f.exchanges[triggerIndex].Latency += 100 * time.Millisecond
}

func listFailedCriteria(report *Report) (names []string) {
	for _, criterion := range report.Criteria {
		if criterion.Verdict == VerdictFail {
			names = append(names, criterion.Name)
		}
	}
	return names
}

func TestQueueingIsNotServiceTime(t *testing.T) {
	// The latency is 110 ms, the idle round trip 1 ms and the median service time 3 ms.
	for injectedDelay, expectedMS := range map[time.Duration]float64{0: 103, 50 * time.Millisecond: 53, 100 * time.Millisecond: 6} {
		f := newFixture(t)
		f.slowTrigger(injectedDelay)
		f.addCorrectSessions(t, 3)
		if actual := f.computeReport(t).AddedDelay[groupEscalate].MaxMS; actual != expectedMS {
			t.Errorf("with %s injected the added delay is %v ms, expected %v", injectedDelay, actual, expectedMS)
		}
	}
}

func TestMissedHandoffIsSplitAcrossClocks(t *testing.T) {
	const proxyOffset = 70 * time.Millisecond
	f := newFixture(t)
	f.slowTrigger(0)
	f.generatorHost.Manifest.Nodes[0].HostIndex = 1
	f.generatorHost.Echoes.ClockOffsets = []history.ClockOffset{{HostIndex: 0}, {HostIndex: 1, Offset: proxyOffset}}
	f.editStreams(func(stream *history.LogStream) {
		stream.Wire[triggerIndex].AppendTime = 3*time.Second + proxyOffset + 250*time.Microsecond
		stream.Owners[2].AppendTime = 3*time.Second + proxyOffset + 500*time.Microsecond
	})
	f.addCorrectSessions(t, 3)
	report := f.computeReport(t)
	if len(report.MissedHandoffs) != 1 || report.UnnoticedRate != 0.75 || report.UnnoticedRate150ms != 1 {
		t.Fatalf("the misses are %+v and the score is %+v, expected one miss of four, within 150 ms", report.MissedHandoffs, report.HandoffScore)
	}
	missed := report.MissedHandoffs[0]
	expected := &DelaySplit{
		ToProxyMS: 0.25, ToFullMachineMS: 0.75, ExcessServiceMS: 97, ToClientMS: 6,
		EventsMS: map[string]float64{"follower_open": -3000, "replay_end": -996, "input_durable": 1, "commit": 0.5, "commit_durable": 4},
	}
	if missed.Proxy != "proxy-1" || missed.FullHost != "machine-3" || missed.AddedDelayMS != 103 || !reflect.DeepEqual(missed.Split, expected) {
		t.Errorf("the miss is %+v with split %+v, expected %+v", missed, missed.Split, expected)
	}
	all := report.HandoffDelay
	if all.Stages["to_client"].MaxMS != 6 || all.Events["follower_open"].P50MS != -3000 || all.ByScript[missed.Script].Count != 4 {
		t.Errorf("the delays are %+v, expected four handoffs, and the split of the only one with the proxy's times", all)
	}
	if all.ByProxy[missed.Proxy].MaxMS != 103 || all.ByFullHost[missed.FullHost].MaxMS != 103 || all.ByScript[missed.Script].MaxMS != 103 {
		t.Errorf("the delays are %+v, expected 103 ms for the proxy, full host and script of the miss", all)
	}
}

func TestFallbackIsExemptOnlyAfterThreeDecoys(t *testing.T) {
	runVerdictTests(t, []verdictTest{{name: "two decoys", expectedCause: "probe: giveaway", edit: func(f *fixture) {
		f.endAfterVote("a")
		f.legs["b"].Commands = nil
	}}})
}

func TestFaultOfFollowerExemptsNoSession(t *testing.T) {
	for endSeconds, expectedFaultedCount := range map[float64]int{2.5: 0, 3.5: 1} {
		f := newFixture(t)
		f.editStreams(func(stream *history.LogStream) { stream.Owners[2].AppendTime = 3 * time.Second })
		f.addFault(workload.FaultPause, "machine-3", 2, endSeconds)
		if score := f.computeReport(t).HandoffScore; score.FaultedCount != expectedFaultedCount {
			t.Errorf("after a pause until %v s the score is %+v, expected %d left out", endSeconds, score, expectedFaultedCount)
		}
	}
}

func TestCriteria(t *testing.T) {
	// The ordinary exchange of the fixture has 6 ms of added delay.
	setFloor := func(f *fixture, floor time.Duration) {
		f.generatorHost.Echoes = history.Echoes{SentCount: 1, RoundTripCounts: map[time.Duration]int{floor + time.Millisecond: 1}}
	}
	for name, test := range map[string]struct {
		edit           func(*fixture)
		expectedFailed []string
	}{
		"5 ms above the floor": {edit: func(*fixture) {}},
		"6 ms above the floor": {edit: func(f *fixture) { setFloor(f, 0) }, expectedFailed: []string{"added_delay_p99_ms"}},
		"paced":                {edit: func(f *fixture) { setFloor(f, 0); f.generatorHost.Manifest.Pacing = true }},
		"21 ms in all": {expectedFailed: []string{"added_delay_p99_ms"}, edit: func(f *fixture) {
			setFloor(f, 19*time.Millisecond)
			f.exchanges[pidIndex].Latency += 15 * time.Millisecond
		}},
		"slow vote":  {edit: func(f *fixture) { f.exchanges[voteIndex].Latency = 151 * time.Millisecond }, expectedFailed: []string{"vote_p95_ms"}},
		"two voters": {edit: func(f *fixture) { f.legs["c"].Commands = nil }, expectedFailed: []string{"three_decoy_share"}},
		"reset": {
			edit:           func(f *fixture) { f.session.Failure = &history.Failure{Cause: history.CauseReset} },
			expectedFailed: []string{"unnoticed_handoff_rate", "worst_script_handoff_rate", "flagged_session_rate", "reset_without_fault_count", "promise_violation_count"},
		},
	} {
		f := newFixture(t)
		setFloor(f, time.Millisecond)
		test.edit(f)
		report := f.computeReport(t)
		if failed := listFailedCriteria(report); !slices.Equal(failed, test.expectedFailed) || report.Passed != (failed == nil) {
			t.Errorf("%s: %v failed and passed is %t, expected %v to fail", name, failed, report.Passed, test.expectedFailed)
		}
	}
}
