package checker

import (
	"slices"
	"testing"
	"time"

	"decoysplice/internal/bench/history"
	"decoysplice/internal/bench/workload"
)

const lostStateCause = "state was lost"

// addCommit promotes a copy of the full machine's leg, on decoy, before the end
// of the reply to the escalate step.
func (f *fixture) addCommit(decoy, cause string, syncDelay time.Duration) {
	if f.legs[decoy] == nil {
		replacement := *f.legs["full"]
		replacement.Decoy, replacement.Commands = decoy, slices.Clone(replacement.Commands)
		f.legs[decoy], f.decoyHost.Legs = &replacement, append(f.decoyHost.Legs, &replacement)
	}
	f.editStreams(func(stream *history.LogStream) {
		stream.Owners = append(stream.Owners, history.OwnerRecord{Sequence: 34, Epoch: 3, Decoy: decoy, Tier: "full", Cause: cause, SyncTime: 3*time.Second + syncDelay})
	})
}

// answerUnexpectedly makes output the reply of every full machine to the escalate step.
func (f *fixture) answerUnexpectedly(output string) {
	f.exchanges[triggerIndex].Output, f.exchanges[triggerIndex].IsUnexpected = output, true
	for _, l := range f.legs {
		if l.Tier == workload.RoleFull {
			l.Commands[triggerIndex].Output = output
		}
	}
}

func TestFailoverInsideReply(t *testing.T) {
	// The first byte of the reply arrives after 5 ms, and the last after 10 ms.
	splitReply := func(cause string, syncDelay time.Duration, firstPart string) func(*fixture) {
		return func(f *fixture) {
			f.addCommit("full-2", cause, syncDelay)
			f.exchanges[triggerIndex].FirstByteLatency = 5 * time.Millisecond
			abandoned := &f.legs["full"].Commands[triggerIndex]
			abandoned.Output, abandoned.ServiceTime = firstPart, 0
		}
	}
	answerEarly := func(name string, edit func(*fixture)) verdictTest {
		return verdictTest{name: name, edit: edit, expectedCause: "before its commit", expectedViolationCount: 1, expectedRate: 1}
	}
	runVerdictTests(t, []verdictTest{
		{name: "commit between the parts", edit: splitReply(causeFailover, 8*time.Millisecond, "43"), expectedRate: 1},
		answerEarly("commit after the end", splitReply(causeFailover, 14*time.Millisecond, "43")),
		answerEarly("the old primary sent nothing", splitReply(causeFailover, 8*time.Millisecond, "")),
		answerEarly("a handoff cannot split a reply", splitReply("handoff", 8*time.Millisecond, "43")),
		{name: "the first part is repeated", expectedCause: "differs from the owning decoy's", expectedViolationCount: 1, edit: func(f *fixture) {
			splitReply(causeFailover, 8*time.Millisecond, "43")(f)
			f.exchanges[triggerIndex].Output = "434312\n"
		}},
	})
}

func TestLostStateIsAViolation(t *testing.T) {
	readState := func(output string) func(*fixture) {
		return func(f *fixture) {
			f.Workload.Scripts["probe"].FlatSteps[triggerIndex].ReadsState = true
			f.answerUnexpectedly(output)
		}
	}
	runVerdictTests(t, []verdictTest{
		{name: "unmarked step", edit: func(f *fixture) { f.answerUnexpectedly("") }, expectedCause: "probe: expect"},
		{name: "marked step", edit: readState(""), expectedCause: lostStateCause, expectedViolationCount: 1},
		{name: "out of resources", edit: readState("bash: fork: Resource temporarily unavailable\n"), expectedCause: "probe: expect"},
		{name: "after a pause of the proxy", expectedCause: lostStateCause, expectedViolationCount: 1, edit: func(f *fixture) {
			readState("")(f)
			f.ExternalFaults = []history.Fault{{Action: workload.FaultPause, Nodes: []string{"proxy-1"}, StartSeconds: 2.2, EndSeconds: 2.8}}
		}},
		{name: "unmarked step after a failover", expectedCause: lostStateCause, expectedViolationCount: 1, edit: func(f *fixture) {
			f.addCommit("full-2", causeFailover, 5*time.Millisecond)
			f.answerUnexpectedly("")
			f.addFault(workload.FaultKill, "machine-3", 3, 3)
		}},
		{name: "unmarked step after a reattachment", expectedCause: "probe: expect", edit: func(f *fixture) {
			f.addCommit("full", causeFailover, 5*time.Millisecond)
			f.answerUnexpectedly("")
		}},
	})
}

func TestNoFaultExcusesALaterConnectionFromEarlierWrites(t *testing.T) {
	// The second connection of the visit is served by full-2, which lacks the state.
	returnAfter := func(action string) func(*fixture) {
		return func(f *fixture) {
			f.addCorrectSessions(t, 1)
			second := f.generatorHost.Sessions[1].Connections[0]
			f.generatorHost.Sessions, f.session.Connections = f.generatorHost.Sessions[:1], append(f.session.Connections, second)
			f.decoyHost.Legs[len(f.decoyHost.Legs)-1].Decoy = "full-2"
			for _, stream := range f.captureHost.Streams[2:] {
				stream.Owners[2].Decoy = "full-2"
			}
			f.Workload.Scripts["probe"].FlatSteps[triggerIndex].ReadsState, second.Exchanges[triggerIndex].IsUnexpected = true, true
			f.addFault(action, "machine-3", 2.5, 2.5)
		}
	}
	runVerdictTests(t, []verdictTest{
		{name: "kill", edit: returnAfter(workload.FaultKill), expectedCause: lostStateCause, expectedViolationCount: 1},
		{name: "refusal after a kill", expectedCause: "a visit was lost", expectedViolationCount: 1, edit: func(f *fixture) {
			returnAfter(workload.FaultKill)(f)
			f.session.Connections[1].Exchanges, f.session.Failure = nil, &history.Failure{Cause: history.CauseReset, ConnectionIndex: 1}
		}},
		{name: "pause", edit: returnAfter(workload.FaultPause), expectedCause: lostStateCause, expectedViolationCount: 1},
	})
}

func TestCopiesOnADestroyedMachineAreNotAssumed(t *testing.T) {
	destroy := func(edit func(*fixture)) func(*fixture) {
		return func(f *fixture) {
			f.captureHost.Witnesses = []string{"capture-2"}
			f.addFault(history.ActionDestroy, "machine-2", 5, 6)
			edit(f)
		}
	}
	runVerdictTests(t, []verdictTest{
		{name: "its evidence has the copies", edit: destroy(func(*fixture) {}), expectedRate: 1},
		{name: "it left no evidence", expectedCause: "is unproven", expectedRate: 1, edit: destroy(func(f *fixture) {
			f.captureHost.Witnesses, f.captureHost.Streams = nil, f.captureHost.Streams[:1]
		})},
		{name: "its evidence lacks the copies", expectedCause: "never reached two machines", expectedViolationCount: 1, expectedRate: 1,
			edit: destroy(func(f *fixture) { f.captureHost.Streams[1].Wire = nil })},
		{name: "the other disk was erased", expectedCause: "every copy", expectedViolationCount: 1, expectedRate: 1,
			edit: destroy(func(f *fixture) { f.captureHost.Streams[0].IsErased = true })},
	})
}

func TestRecordsOfAFencedProxyAreVoid(t *testing.T) {
	// A second proxy logs the escalate step, and the first one flushes a stale record.
	takeOver := func(firstSequence uint64) func(*fixture) {
		return func(f *fixture) {
			f.editStreams(func(old *history.LogStream) {
				f.captureHost.Streams = append(f.captureHost.Streams, &history.LogStream{
					Machine: old.Machine, WriterEpoch: 1, FirstSequence: firstSequence,
					Wire: slices.Clone(old.Wire[triggerIndex:]), Owners: slices.Clone(old.Owners[2:]), ReplyEnds: old.ReplyEnds[3:],
				})
				old.Wire[triggerIndex] = history.WireRecord{Sequence: 29, Size: old.Wire[triggerIndex].Size, SyncTime: old.Wire[triggerIndex].SyncTime}
			})
		}
	}
	runVerdictTests(t, []verdictTest{
		{name: "after the last answered input", edit: takeOver(28), expectedRate: 1},
		{name: "the stale record is kept", edit: takeOver(30), expectedCause: "logged bytes differ", expectedViolationCount: 1, expectedRate: 1},
	})
}

func TestVoidRecordCountsAsACopyOnlyOfItsRepetition(t *testing.T) {
	// The first proxy has synced the escalate step in time, and a second one appends it again after the reply.
	repeatLate := func(editOriginal func(*history.WireRecord)) func(*fixture) {
		return func(f *fixture) {
			f.editStreams(func(old *history.LogStream) {
				repeated := &history.LogStream{
					Machine: old.Machine, WriterEpoch: 1, FirstSequence: 28,
					Wire: slices.Clone(old.Wire[triggerIndex:]), Owners: slices.Clone(old.Owners[2:]), ReplyEnds: old.ReplyEnds[3:],
				}
				repeated.Wire[0].SyncTime += time.Second
				f.captureHost.Streams = append(f.captureHost.Streams, repeated)
				editOriginal(&old.Wire[triggerIndex])
			})
		}
	}
	const cause = "a reply preceded the second sync"
	runVerdictTests(t, []verdictTest{
		{name: "an equal record", edit: repeatLate(func(*history.WireRecord) {}), expectedRate: 1},
		{name: "other bytes", edit: repeatLate(func(r *history.WireRecord) { r.Checksum++ }), expectedCause: cause, expectedViolationCount: 1, expectedRate: 1},
		{name: "another append", edit: repeatLate(func(r *history.WireRecord) { r.AppendTime++ }), expectedCause: cause, expectedViolationCount: 1, expectedRate: 1},
	})
}
