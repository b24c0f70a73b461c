package checker

import (
	"hash/crc32"
	"slices"
	"strings"
	"testing"
	"time"

	"decoysplice/internal/bench/history"
	"decoysplice/internal/bench/workload"
)

type verdictTest struct {
	name string
	edit func(*fixture)
	// expectedCause is a part of a reported cause, or "" if there must be none.
	expectedCause                                     string
	expectedViolationCount, expectedFalseHandoffCount int
	expectedRate                                      float64
}

// runVerdictTests checks each edited fixture with the capture host's clock behind,
// equal and ahead, none of which may change the verdict.
func runVerdictTests(t *testing.T, tests []verdictTest) {
	t.Helper()
	for _, test := range tests {
		for _, skew := range []time.Duration{-40 * time.Millisecond, 0, 40 * time.Millisecond} {
			f := newFixture(t)
			test.edit(f)
			f.skewCaptureClock(skew)
			report, err := Check(f.Evidence, 0)
			if err != nil {
				t.Fatal(err)
			}
			var causes string
			for _, group := range slices.Concat(report.Violations, report.Misses, report.Flags, report.Fingerprints, report.InvalidReasons) {
				causes += group.Cause + "; "
			}
			if (causes == "") != (test.expectedCause == "") || !strings.Contains(causes, test.expectedCause) ||
				report.PromiseViolationCount != test.expectedViolationCount || report.FalseHandoffCount != test.expectedFalseHandoffCount ||
				report.UnnoticedRate != test.expectedRate {
				t.Errorf("%s with skew %s: causes %q, %d violations, %d false handoffs, rate %v",
					test.name, skew, causes, report.PromiseViolationCount, report.FalseHandoffCount, report.UnnoticedRate)
			}
		}
	}
}

func TestCapturePromise(t *testing.T) {
	violate := func(name, cause string, edit func(*fixture)) verdictTest {
		return verdictTest{name: name, edit: edit, expectedCause: cause, expectedViolationCount: 1, expectedRate: 1}
	}
	runVerdictTests(t, []verdictTest{
		{name: "correct", edit: func(*fixture) {}, expectedRate: 1},
		{name: "one disk erased", edit: func(f *fixture) { f.captureHost.Streams[0].IsErased = true }, expectedRate: 1},
		violate("late second sync", "preceded the second sync", func(f *fixture) { f.captureHost.Streams[1].Wire[0].SyncTime += 12 * time.Millisecond }),
		violate("one copy", "never reached two machines", func(f *fixture) { f.captureHost.Streams[1].Wire = nil }),
		violate("both disks erased", "every copy", func(f *fixture) { f.editStreams(func(s *history.LogStream) { s.IsErased = true }) }),
		violate("missing tail", "not in the log", func(f *fixture) { f.editStreams(func(s *history.LogStream) { s.Wire = s.Wire[:2] }) }),
		violate("other bytes", "logged bytes differ", func(f *fixture) { f.editStreams(func(s *history.LogStream) { s.Wire[1].Checksum++ }) }),
		violate("late commit", "before its commit", func(f *fixture) { f.captureHost.Streams[0].Owners[2].SyncTime += time.Second }),
		violate("escaped packet", "internet namespace", func(f *fixture) { f.decoyHost.Escapes.Count = 1 }),
		{name: "two nodes on one machine", expectedCause: "never reached two machines", expectedViolationCount: 3, expectedRate: 1,
			edit: func(f *fixture) { f.captureHost.Streams[1].Machine = "machine-1" }},
	})
}

func TestStreamAndHandoffPromises(t *testing.T) {
	breakStream := func(name, cause string, edit func(*fixture)) verdictTest {
		return verdictTest{name: name, edit: edit, expectedCause: cause, expectedViolationCount: 1}
	}
	breakHandoff := func(name, cause string, edit func(*fixture)) verdictTest {
		return verdictTest{name: name, edit: edit, expectedCause: cause, expectedViolationCount: 1, expectedFalseHandoffCount: 1}
	}
	runVerdictTests(t, []verdictTest{
		breakStream("duplicated byte", "differs from the owning decoy's", func(f *fixture) { f.exchanges[triggerIndex].Output = "44312\n" }),
		breakStream("missing byte", "differs from the owning decoy's", func(f *fixture) { f.exchanges[triggerIndex].Output = "4312" }),
		breakStream("other input", "received other commands", func(f *fixture) { f.legs["full"].Commands[triggerIndex].Text += "p" }),
		breakStream("splice without a commit", "did not come from the owning decoy", func(f *fixture) {
			f.editStreams(func(s *history.LogStream) { s.Owners = s.Owners[:2] })
		}),
		breakHandoff("one digit differs", "without a matching replay", func(f *fixture) { f.legs["full"].Commands[voteIndex].Output = "Linux 6.2\n" }),
		breakHandoff("skipped command", "without a matching replay", func(f *fixture) { f.legs["full"].Commands = f.legs["full"].Commands[1:] }),
		breakHandoff("skipped upload", "without a matching replay", func(f *fixture) {
			f.session.Connections[0].Exchanges = slices.Insert(f.exchanges, triggerIndex, history.Exchange{Kind: history.KindTransfer, PayloadSize: 9, SendTime: 2500 * time.Millisecond})
		}),
		breakHandoff("forbidden", "cannot match", func(f *fixture) { f.Workload.Scripts["probe"].Handoff = workload.HandoffForbidden }),
		breakHandoff("repeated epoch", "not consecutive", func(f *fixture) { f.editStreams(func(s *history.LogStream) { s.Owners[2].Epoch = 1 }) }),
	})
}

func TestHandoffBeforeTheFirstPrimaryHasOpened(t *testing.T) {
	// startOnFullMachine makes a handoff the only owner record, at sequence.
	startOnFullMachine := func(sequence uint64, epoch uint32, syncTime time.Duration) func(*fixture) {
		return func(f *fixture) {
			f.session.Escalates, f.session.Connections[0].Exchanges = false, f.exchanges[:voteIndex]
			f.exchanges[pidIndex].Output = f.legs["full"].Commands[pidIndex].Output
			f.editStreams(func(s *history.LogStream) {
				s.Owners = []history.OwnerRecord{{Sequence: sequence, Epoch: epoch, Decoy: "full", Tier: "full", Cause: "handoff", SyncTime: syncTime}}
			})
		}
	}
	runVerdictTests(t, []verdictTest{
		{name: "no violation, but no second connection explains it", edit: startOnFullMachine(2, 1, time.Millisecond), expectedCause: "an unmarked command"},
		{name: "skipped epoch", edit: startOnFullMachine(2, 2, time.Millisecond), expectedCause: "not consecutive", expectedViolationCount: 1, expectedFalseHandoffCount: 1},
		{name: "late commit", edit: startOnFullMachine(2, 1, 2*time.Second), expectedCause: "before its commit", expectedViolationCount: 1},
		{name: "earlier reply", edit: startOnFullMachine(22, 1, time.Millisecond), expectedCause: "names no decoy", expectedViolationCount: 1},
	})
}

func TestVotePromise(t *testing.T) {
	delayCleanReply := func(f *fixture) { f.legs["b"].Commands[voteIndex].ServiceTime = 200 * time.Millisecond }
	fallBack := func(deliveryDelay time.Duration) func(*fixture) {
		return func(f *fixture) {
			f.legs["c"].Commands[voteIndex].InputTime += deliveryDelay
			f.exchanges[voteIndex].Latency = 150 * time.Millisecond
			f.endAfterVote("a")
		}
	}
	runVerdictTests(t, []verdictTest{
		{name: "exempt fallback", edit: func(f *fixture) { delayCleanReply(f); f.endAfterVote("a") }},
		{name: "clean reply from a diverged voter", edit: func(f *fixture) { f.legs["b"].Commands[pidIndex].Output = "none"; f.endAfterVote("a") }},
		{name: "slow primary chosen over a prompt voter", expectedCause: "a late reply was returned", expectedViolationCount: 1, edit: func(f *fixture) {
			reply := &f.legs["a"].Commands[voteIndex]
			reply.Output, reply.ServiceTime = "Linux 6.1\n", 200*time.Millisecond
			f.endAfterVote("a")
		}},
		{name: "clean reply ignored until the deadline", edit: fallBack(0), expectedCause: "a giveaway was returned", expectedViolationCount: 1},
		{name: "fallback under congestion", edit: fallBack(30 * time.Millisecond), expectedCause: "probe: giveaway"},
		{name: "early fallback under congestion", expectedCause: "a giveaway was returned", expectedViolationCount: 1, edit: func(f *fixture) {
			fallBack(30 * time.Millisecond)(f)
			f.exchanges[voteIndex].Latency, f.legs["b"].Commands[voteIndex].ServiceTime = 50*time.Millisecond, 110*time.Millisecond
		}},
		{name: "late voter chosen over a prompt one", expectedCause: "not the primary's", expectedViolationCount: 1, edit: func(f *fixture) {
			f.legs["c"].Commands[voteIndex].Output = "Linux 6.1\n"
			delayCleanReply(f)
			f.endAfterVote("b")
		}},
		{name: "giveaway chosen", edit: func(f *fixture) { f.endAfterVote("a") }, expectedCause: "a giveaway was returned", expectedViolationCount: 1},
		{name: "fallback to a voter", edit: func(f *fixture) { delayCleanReply(f); f.endAfterVote("c") }, expectedCause: "not the primary's", expectedViolationCount: 1},
		{name: "late voter chosen", edit: func(f *fixture) { delayCleanReply(f); f.endAfterVote("b") }, expectedCause: "not the primary's", expectedViolationCount: 1},
	})
}

func TestScoring(t *testing.T) {
	reset := &history.Failure{Cause: history.CauseReset}
	killProxy := func(name string) func(*fixture) {
		return func(f *fixture) {
			f.session.Failure = reset
			f.decoyHost.Faults = []history.Fault{{Role: workload.RoleProxy, Nodes: []string{name}, StartSeconds: 3.5, EndSeconds: 3.5}}
		}
	}
	runVerdictTests(t, []verdictTest{
		{name: "at the delay limit", edit: func(f *fixture) { f.exchanges[triggerIndex].Latency = 24 * time.Millisecond }, expectedRate: 1},
		{name: "past the delay limit", edit: func(f *fixture) { f.exchanges[triggerIndex].Latency = 25 * time.Millisecond }, expectedCause: "above 20ms"},
		{name: "reset after the handoff", edit: func(f *fixture) { f.session.Failure = reset }, expectedCause: "flagged: reset", expectedViolationCount: 1},
		{name: "own proxy killed", edit: killProxy("proxy-1"), expectedCause: "reset after its login", expectedViolationCount: 1},
		{name: "other proxy killed", edit: killProxy("proxy-2"), expectedCause: "flagged: reset", expectedViolationCount: 1},
		{name: "failed before the trigger", expectedCause: "flagged: reset", expectedViolationCount: 1, edit: func(f *fixture) {
			f.endAfterVote("b")
			f.session.Escalates, f.session.Failure = true, reset
		}},
		{name: "stayed on the cheap decoy", expectedCause: "a cheap decoy answered", edit: func(f *fixture) {
			f.editStreams(func(s *history.LogStream) { s.Owners = s.Owners[:2] })
			f.legs["b"].Commands = append(f.legs["b"].Commands, history.Command{Text: f.exchanges[triggerIndex].Command, Output: "4312\n", ServiceTime: 1})
		}},
		{name: "changed host key", expectedCause: "changed host key", edit: func(f *fixture) { f.addScan("127.0.0.2:22", "key-2"); f.addScan("127.0.0.2:22", "key-2") }},
		{name: "shared host key", expectedCause: "share a host key", expectedRate: 1, edit: func(f *fixture) { f.addScan("127.0.0.3:22", "key-1") }},
		{name: "indicator", expectedCause: "SSH library version", expectedRate: 1, edit: func(f *fixture) { f.session.Connections[0].Banner = "SSH-2.0-Go" }},
		{name: "one weak indicator", expectedRate: 1, edit: func(f *fixture) { f.session.Connections[0].Banner = "SSH-2.0-OpenSSH_5.1p1 Debian-5" }},
	})
}

func TestValidity(t *testing.T) {
	invalidate := func(name, cause string, edit func(*fixture)) verdictTest {
		return verdictTest{name: name, edit: edit, expectedCause: cause, expectedRate: 1}
	}
	runVerdictTests(t, []verdictTest{
		invalidate("born on a full machine", "unmarked command", func(f *fixture) {
			f.editStreams(func(s *history.LogStream) {
				s.Owners = []history.OwnerRecord{{Sequence: 2, Decoy: "full", Tier: "full"}}
			})
			f.exchanges[pidIndex].Output, f.exchanges[triggerIndex].Output = "pid=4377\n", "4377\n"
		}),
		invalidate("skipped script", "skipped", func(f *fixture) { f.Workload.SkippedScripts = []string{"modbus_scan"} }),
		invalidate("missing host", "capture-9", func(f *fixture) { f.generatorHost.Manifest.Witnesses = []string{"capture-9"} }),
		invalidate("low load", "connections: measured 0", func(f *fixture) {
			f.Workload.Sessions, f.Workload.Scripts["probe"].Weights.Background = workload.Curve{{0, 1}}, 1
		}),
	})
}

func TestReplayComparison(t *testing.T) {
	const firstUUID, secondUUID = "0f8fad5b-d9cb-469f-a165-70867728950e", "7c9e6679-7425-40de-944b-e07fc1f90ae7"
	for _, test := range []struct {
		earlier, command, seen, replayed string
		expected                         bool
	}{
		{command: "nproc", seen: "4\n", replayed: "8\n"},
		{command: "ls -l /bin/ls", seen: "151344 Sep 20 10:01", replayed: "151344 Sep 20 10:02", expected: true},
		{command: "ls -l /bin/ls", seen: "151344 Sep 20 10:01", replayed: "151345 Sep 20 10:01"},
		{command: "uptime", seen: " 10:59:59 up 3 days, 59 min,  0 user,  load average: 0.00", replayed: " 11:00:01 up 3 days,  1:00,  0 user,  load average: 12.10", expected: true},
		{command: "free -m", seen: "Mem:  3900   99", replayed: "Mem:  3900  100", expected: true},
		{command: "free -m", seen: "Mem:  3900   99", replayed: "Mem:  3900"},
		{command: "free -m", seen: "Mem:  3900   99", replayed: "Mem:  7800   99"},
		{command: "ifconfig", seen: "mtu 1500\n RX packets 9  bytes 990 (990.0 B)", replayed: "mtu 1500\n RX packets 12  bytes 1320 (1.2 KiB)", expected: true},
		{command: "ifconfig", seen: "mtu 1500\n RX packets 9  bytes 990 (990.0 B)", replayed: "mtu 9000\n RX packets 9  bytes 990 (990.0 B)"},
		{command: "mktemp -d", seen: "/tmp/tmp.aaaaaaaaaa", replayed: "/tmp/tmp.bbbbbbbbbb", expected: true},
		{command: "mktemp -d", seen: "/tmp/tmp.aaaaaaaaaa", replayed: "/var/tmp.bbbbbbbbbb"},
		{earlier: "T=$(cat /proc/sys/kernel/random/uuid)", command: "echo $T", seen: firstUUID, replayed: secondUUID, expected: true},
		{earlier: "date +%s > /tmp/start", command: "cat start", seen: "1800000000", replayed: "1800000002", expected: true},
		{earlier: "date +%s > /tmp/start", command: "cat /proc/version", seen: "6.1", replayed: "6.2"},
		{earlier: "T=1", command: "echo $T", seen: firstUUID, replayed: secondUUID},
		{command: "echo $RANDOM | sha256sum", seen: "ab12cd  -", replayed: "ef12cd  -"},
		{command: ".", seen: "250 2.0.0 Ok: queued as 4F1", replayed: "250 2.0.0 Ok: queued as 9AB2", expected: true},
	} {
		commands := []*command{{Exchange: &history.Exchange{Command: test.earlier}}, {Exchange: &history.Exchange{Command: test.command, Output: test.seen}}}
		if actual := new(comparison).matchReplay(commands, test.replayed); actual != test.expected {
			t.Errorf("%+v: matchReplay returned %t", test, actual)
		}
	}
}

func TestSummaryKeepsServerTextInert(t *testing.T) {
	f := newFixture(t)
	f.session.Failure = &history.Failure{Cause: history.CauseRefused, Detail: "\x1b]0;title\x07"}
	report, err := Check(f.Evidence, 0)
	if err != nil {
		t.Fatal(err)
	}
	var summary strings.Builder
	if err := report.WriteSummary(&summary); err != nil || strings.ContainsAny(summary.String(), "\x1b\x07") || !strings.Contains(summary.String(), "title") {
		t.Errorf("error %v, summary %q", err, summary.String())
	}
}

func FuzzCombineChecksums(f *testing.F) {
	f.Add([]byte("first"), []byte(strings.Repeat("second", 999)))
	f.Add([]byte("first"), []byte{})
	f.Fuzz(func(t *testing.T, first, second []byte) {
		expected := crc32.ChecksumIEEE(slices.Concat(first, second))
		if actual := combineChecksums(crc32.ChecksumIEEE(first), crc32.ChecksumIEEE(second), int64(len(second))); actual != expected {
			t.Errorf("checksum is %#x, expected %#x", actual, expected)
		}
	})
}
