package session

import (
	"slices"
	"testing"
	"time"

	"decoysplice/internal/protocol"
)

const testVisitTimeout = 50 * time.Second

func (h *harness) GetStatus() VisitStatus { return h.visitStatus }

func (h *harness) AdmitOutput() bool { return true }

func (h *harness) HasFreeSlot() bool { return !h.lacksFreeSlot }

func (h *harness) PinDecoy(_ string, isLogged bool) bool {
	h.visitStatus.HasUnloggedWrites = h.visitStatus.HasUnloggedWrites || !isLogged
	return !h.isPinPending
}

func (h *harness) AppendExcerpt(version uint64, excerpt []byte) {
	entries, _ := DecodeExcerpt(excerpt) // An error shows as missing entries.
	h.addEffect("append %d with %d messages", version, len(entries))
}

func (h *harness) AppendDelta(version uint64, delta protocol.Delta, _ bool) {
	h.addEffect("append %d %s", version, delta.Operations)
}

func (h *harness) ReadLog(afterVersion, lastVersion uint64) {
	h.addEffect("read %d to %d", afterVersion+1, lastVersion)
}

func (h *harness) RequestToken() { h.addEffect("request token") }

func (h *harness) ReleaseToken(kind ReleaseKind) {
	h.visitStatus.IsContended, h.visitStatus.IsSplit = false, kind != ReleaseFinal
	h.addEffect("release token")
}

// The methods of JointVisit are not called without VisitStatus.Joint.
func (h *harness) BeginJointReplay(LegID) string        { panic("unexpected joint replay") }
func (h *harness) CancelJointReplay(string)             { panic("unexpected joint replay") }
func (h *harness) RemoveAbsentPeers(string)             { panic("unexpected joint replay") }
func (h *harness) JoinReplay(string) bool               { panic("unexpected joint replay") }
func (h *harness) LeaveJointReplay()                    { panic("unexpected joint replay") }
func (h *harness) ReportProgress(string, JointProgress) { panic("unexpected joint replay") }

func describeStateInput(input protocol.Message) string {
	delta, _ := protocol.DecodeDelta(input.Data)
	switch {
	case input.IsExpectedDelta():
		return "expected " + string(delta.Operations)
	case input.Kind == protocol.KindDelta:
		return "delta " + string(delta.Operations)
	default:
		return map[protocol.Kind]string{protocol.KindQuota: "quota", protocol.KindStateCheck: "check"}[input.Kind]
	}
}

// newVisitHarness returns a session whose emulator has been sent a quota of 100 bytes.
func newVisitHarness(t *testing.T) *harness {
	t.Helper()
	h := newHarness(t, Options{Retention: true, VisitTimeout: testVisitTimeout, UnsupportedTimeout: time.Second})
	h.machine.options.HasDeltas, h.visitStatus.RemainingSize = true, 100
	h.expectEffects("send 0 quota")
	return h
}

func (h *harness) emitWrite(id LegID, operations string) {
	output := protocol.NewDelta(protocol.Delta{Operations: []byte(operations)})
	output.Flags, output.Command = protocol.Persistent, operations
	h.machine.HandleOutput(h.now, id, output)
}

func (h *harness) runWrite() {
	h.t.Helper()
	h.submitCommand("write")
	h.expectEffects("send 0 write")
	h.emitWrite(0, "f")
	h.sendReply(0, "ok")
	h.expectEffects("append 1 f", "deliver ok")
}

// passToken has another connection take the token of a split visit.
func (h *harness) passToken() {
	h.t.Helper()
	h.visitStatus.IsContended, h.visitStatus.IsSplit = true, true
	h.expectEffects("send 0 ")
	h.machine.HandleOutput(h.now, 0, protocol.NewBarrier())
	h.expectEffects("release token")
}

func (h *harness) applyPeerDelta(version uint64) {
	h.t.Helper()
	h.visitStatus.Version = version
	h.advanceClock(0)
	h.effects = nil
	h.machine.HandleLogEntries([]LogEntry{{Operations: []byte("peer")}})
}

func TestWriteIsAppendedBeforeItsReplyAndTakesNoSlot(t *testing.T) {
	h := newVisitHarness(t)
	h.runWrite()
	h.advanceClock(time.Minute)
	h.machine.HandleDisconnect(h.now, "reset")
	h.expectEffects("close 0", "finish reset")
}

func TestTriggerTravelsWithTheStateCheck(t *testing.T) {
	for verdict, expected := range map[string][]string{"": {"retain 1", "commit decoy1 handoff"}, "/tmp/f differs": {"close 1", "open 2 full"}} {
		h := newVisitHarness(t)
		h.runWrite()
		h.submitCommand("trigger")
		h.expectEffects("open 1 full")
		h.openLeg(1)
		h.expectEffects("send 1 write", "send 1 expected f")
		h.sendReply(1, "ok")
		h.expectEffects("send 1 check", "send 1 trigger")
		h.machine.HandleOutput(h.now, 1, protocol.NewStateVerdict(verdict))
		h.expectEffects(expected...)
	}
}

func TestSlotIsPromotedOnlyAfterItHasAppliedTheLog(t *testing.T) {
	h := newVisitHarness(t)
	h.applyPeerDelta(1)
	h.sendOnChannel(0, "unknown", protocol.Submit)
	h.printOnChannel(0, 0, "failure", protocol.End|protocol.Unsupported)
	h.effects = nil
	h.openLeg(1)
	h.expectEffects("send 1 delta peer", "send 1 check", "send 1 unknown")
	h.machine.HandleOutput(h.now, 1, protocol.NewStateVerdict(""))
	h.expectEffects("retain 1", "commit decoy1 handoff")
}

func TestSessionThatLeavesAJobIsHandedOffAtItsClose(t *testing.T) {
	h := newVisitHarness(t)
	h.runExchange("job 1m", "started")
	h.machine.HandleDisconnect(h.now, "reset")
	h.expectEffects("open 1 full")
	h.openLeg(1)
	h.sendReply(1, "started")
	h.expectEffects("send 1 job 1m", "retain 1", "commit decoy1 handoff")
	h.machine.HandleCommitDurable(1)
	h.expectEffects("close 0", "close 1", "finish reset")
}

func TestSlotThatLagsIsCheckedOnlyBeforeTheLastCommand(t *testing.T) {
	h := newVisitHarness(t)
	h.runWrite()
	h.runExchange("read", "content")
	h.sendOnChannel(0, "unknown", protocol.Submit)
	h.printOnChannel(0, 0, "failure", protocol.End|protocol.Unsupported)
	h.effects = nil
	h.openLeg(1)
	h.sendReply(1, "ok")
	h.sendReply(1, "content")
	h.expectEffects("send 1 write", "send 1 expected f", "send 1 read", "send 1 check", "send 1 unknown")
}

func TestReplacementMustRepeatTheDeltasAndAppendsOnlyLaterOnes(t *testing.T) {
	for operations, expected := range map[string][]string{"f": {"commit decoy1 failover", "append 2 g"}, "other": {"close 1", "open 2 cheap"}} {
		h := newVisitHarness(t)
		h.sendOnChannel(0, "write", protocol.Submit)
		h.emitWrite(0, "f")
		h.advanceClock(0)
		h.machine.HandleLegClosed(h.now, 0, errDecoyCrashed)
		h.advanceClock(0)
		h.openLeg(1)
		h.advanceClock(0)
		h.effects = nil
		h.emitWrite(1, operations)
		h.emitWrite(1, "g")
		h.expectEffects(expected...)
	}
}

func TestCommandWaitsForTheTokenAndTheMissingDeltas(t *testing.T) {
	h := newVisitHarness(t)
	h.runWrite()
	h.passToken()
	h.submitCommand("read")
	h.expectEffects("request token")
	h.machine.HandleToken()
	h.applyPeerDelta(2)
	h.visitStatus.IsContended = true
	h.expectEffects("send 0 delta peer", "send 0 ", "send 0 quota", "send 0 read", "send 0 ")
}

func TestOnlyARefusalMovesASessionAwayFromAWriterOfItsVisit(t *testing.T) {
	for flags, expected := range map[protocol.Flags]string{protocol.Approximate: "deliver reply", 0: "open 1 full"} {
		h := newVisitHarness(t)
		h.visitStatus.IsSplit = true
		h.sendOnChannel(0, "sleep", protocol.Submit)
		h.sendOutput(0, "reply", protocol.End|protocol.Unsupported|flags)
		h.expectEffects("send 0 sleep", expected)
	}
}

func TestTimeoutOfTheTokenLastsAcrossAMove(t *testing.T) {
	h := newVisitHarness(t)
	h.runWrite()
	h.passToken()
	h.submitCommand("read")
	h.advanceClock(testVisitTimeout - 1)
	h.machine.HandleMove()
	h.expectEffects("request token", "request token")
	h.advanceClock(1)
	h.expectEffects("close 0", "finish visit: another connection has not passed on the token")
}

func TestWriteThatRacesWithAnotherConnectionsIsNotConfirmed(t *testing.T) {
	for _, isOrdered := range []bool{false, true} {
		h := newVisitHarness(t)
		h.submitCommand("write late")
		h.expectEffects("send 0 write late")
		h.passToken()
		h.applyPeerDelta(1)
		h.advanceClock(0)
		if isOrdered {
			h.machine.HandleOutput(h.now, 0, protocol.NewBarrier())
		}
		h.emitWrite(0, "f")
		h.sendReply(0, "ok")
		h.advanceClock(0)
		h.machine.HandleToken()
		h.advanceClock(0)
		if slices.Contains(h.effects, "append 2 f") != isOrdered || slices.Contains(h.effects, "deliver ok") != isOrdered {
			t.Errorf("the effects are %q with isOrdered %t", h.effects, isOrdered)
		}
	}
}

func TestReplyIsWithheldIfAnotherConnectionHasWrittenWithTheSessionsToken(t *testing.T) {
	const closed = "finish visit: another connection has written while the session's owners were unreachable"
	for hasWritten, expected := range map[bool][]string{false: {"send 0 next", "deliver old"}, true: {"close 0", closed}} {
		h := newVisitHarness(t)
		h.sendOnChannel(0, "read", protocol.Submit)
		h.visitStatus.IsTokenUnconfirmed = true
		h.sendReply(0, "old")
		h.sendOnChannel(1, "next", protocol.Submit)
		h.expectEffects("send 0 read")
		if h.visitStatus.IsTokenUnconfirmed = false; hasWritten {
			h.applyPeerDelta(1)
		}
		h.expectEffects(expected...)
	}
}

func TestDeltaThatALostProxyHasAppendedIsNeitherAppliedNorRepeated(t *testing.T) {
	h := newVisitHarness(t)
	h.submitCommand("write late")
	h.expectEffects("send 0 write late")
	h.visitStatus.Version = 1
	h.expectEffects("read 1 to 1")
	h.machine.HandleLogEntries([]LogEntry{{Operations: []byte("f"), IsOwn: true}})
	h.emitWrite(0, "f")
	h.emitWrite(0, "g")
	h.expectEffects("append 2 g")
}

func TestCommandThatOutlivesItsConnectionHasItsWritesStored(t *testing.T) {
	h := newVisitHarness(t)
	h.channelKinds.HangUp = protocol.FirstKind + 1
	h.sendOnChannel(1, "write late", protocol.Submit)
	h.machine.HandleDisconnect(h.now, "reset")
	h.advanceClock(orphanTimeout - 1)
	h.emitWrite(0, "f")
	h.expectEffects("send 0 write late", "send 0 ", "append 1 f")
	h.advanceClock(1)
	h.expectEffects("close 0", "finish reset")
}

func TestSessionWithoutTranscriptStoresItsWrites(t *testing.T) {
	h := newVisitHarness(t)
	h.machine.HandleTranscriptLoss()
	h.runWrite()
}

func TestWriteIsConfirmedBesideAnUnrepeatableRefusal(t *testing.T) {
	h := newVisitHarness(t)
	h.runWrite()
	h.sendOnChannel(0, "unknown", protocol.Submit)
	h.printOnChannel(0, 0, "failure", protocol.End|protocol.Unsupported)
	h.advanceClock(time.Second)
	h.effects = nil
	h.sendOnChannel(0, "write", protocol.Submit)
	h.emitWrite(0, "g")
	h.sendReply(0, "ok")
	h.expectEffects("send 0 write", "append 2 g", "deliver ok")
}

func TestSessionEscalatesAtHalfOfItsQuota(t *testing.T) {
	h := newVisitHarness(t)
	h.emitWrite(0, string(make([]byte, 50)))
	h.advanceClock(0)
	h.effects = nil
	h.emitWrite(0, "f")
	h.expectEffects("append 2 f", "open 1 full")
}

func TestSessionEscalatesBeforeItsLogIsTooLongToReplay(t *testing.T) {
	h := newVisitHarness(t)
	h.machine.log.replayCost = replayCostLimit - 2*entryCost
	h.emitWrite(0, "f")
	h.expectEffects("append 1 f")
	h.emitWrite(0, "f")
	h.expectEffects("append 2 f", "open 1 full")
}

func TestUncommittedDeltasStopTheInput(t *testing.T) {
	for remainingSize, window := range map[uint64]int{1 << 30: appendWindow, 8 << 20: 512 << 10, 100: quotaTolerance} {
		h := newVisitHarness(t)
		h.visitStatus.RemainingSize, h.visitStatus.QueuedSize = remainingSize, window
		h.submitCommand("write")
		h.expectEffects()
		h.visitStatus.QueuedSize--
		h.expectEffects("send 0 write")
	}
}

func TestQuotaFallsWithTheWritesOfOtherVisits(t *testing.T) {
	h := newHarness(t, Options{Retention: true})
	h.machine.options.HasDeltas, h.visitStatus.RemainingSize = true, 1<<20
	h.expectEffects("send 0 quota")
	h.visitStatus.RemainingSize -= quotaTolerance
	h.expectEffects()
	h.visitStatus.RemainingSize--
	h.expectEffects("send 0 quota")
	h.expectEffects()
}

func TestMovedSessionKeepsItsQuotaUntilTheOwnersAnswer(t *testing.T) {
	h := newHarness(t, Options{Retention: true})
	h.machine.options.HasDeltas, h.visitStatus.RemainingSize = true, 1<<20
	h.expectEffects("send 0 quota")
	h.visitStatus.LacksQuorum, h.visitStatus.RemainingSize = true, 0
	h.expectEffects()
	h.visitStatus.LacksQuorum = false
	h.expectEffects("send 0 quota")
}

func TestWriteOfAThirdPartyIsConfirmedOnlyAfterItsPin(t *testing.T) {
	h := newHarness(t, Options{Retention: true})
	h.isExternal, h.isPinPending, h.visitStatus.RemainingSize = true, true, 1000
	h.runExchange("read", "nothing")
	h.sendOnChannel(0, "write", protocol.Submit)
	h.printOnChannel(0, 0, "ok", protocol.End)
	h.expectEffects("send 0 write")
	h.isPinPending = false
	h.expectEffects("deliver ok", "append 1 with 5 messages")
	h.sendOnChannel(0, "write", protocol.Submit)
	if h.machine.HandleDisconnect(h.now, "reset"); !h.visitStatus.HasUnloggedWrites {
		t.Error("a write without a reply counts as logged")
	}
}

func TestCommitOfAThirdPartysWriteIsLoggedOrPinsTheVisit(t *testing.T) {
	for _, readCount := range []int{1, 200} {
		h := newHarness(t, Options{Retention: true})
		h.isExternal, h.visitStatus.RemainingSize = true, 1000
		h.runExchange("commit", "nothing")
		h.sendOnChannel(0, "write", protocol.Submit)
		h.printOnChannel(0, 0, "ok", protocol.End)
		h.expectEffects("send 0 write", "deliver ok", "append 1 with 5 messages")
		for range readCount {
			h.runExchange("read", "nothing")
		}
		h.sendOnChannel(0, "commit", protocol.Submit)
		h.printOnChannel(0, 0, "ok", protocol.End)
		expected := []string{"send 0 commit", "deliver ok", "append 2 with 4 messages"}
		if readCount > 1 {
			expected = expected[:2]
		}
		if h.expectEffects(expected...); h.visitStatus.HasUnloggedWrites != (readCount > 1) {
			t.Errorf("after %d reads, HasUnloggedWrites is %t", readCount, h.visitStatus.HasUnloggedWrites)
		}
	}
}

func TestKeyThatMaySubmitALinePinsTheVisit(t *testing.T) {
	for key, isWrite := range map[string]bool{"a": false, "\x0f": true} {
		h := newHarness(t, Options{Retention: true})
		h.isExternal = true
		h.machine.HandleInput(protocol.Message{Kind: protocol.FirstKind, Flags: protocol.Interactive, Data: []byte(key)})
		h.advanceClock(0)
		if h.machine.HandleDisconnect(h.now, "reset"); h.visitStatus.HasUnloggedWrites != isWrite {
			t.Errorf("after the key %q, HasUnloggedWrites is %t", key, !isWrite)
		}
	}
}

func TestSessionThatOverlapsAThirdPartysWriteIsNotHandedOff(t *testing.T) {
	for isOverlapping, expected := range map[bool][]string{
		false: {"open 1 full"},
		true:  {"abort pinned: only its decoy has the writes of the visit's other connections", "send 0 trigger"},
	} {
		h := newHarness(t, Options{Retention: true})
		if h.isExternal = true; isOverlapping {
			h.runExchange("read", "nothing")
		}
		h.visitStatus = VisitStatus{Version: 1, HasHiddenWrites: true}
		h.submitCommand("trigger")
		h.expectEffects(expected...)
	}
}

func TestUnparsedDataIsAnsweredOnlyAfterItsPin(t *testing.T) {
	h := newHarness(t, Options{Retention: true})
	h.isExternal, h.isPinPending = true, true
	h.machine.HandleInput(protocol.Message{Kind: protocol.KindRaw, Data: []byte("write"), Command: "write"})
	h.advanceClock(0)
	h.printOnChannel(0, 0, "ok", 0)
	h.expectEffects("send 0 write")
	h.isPinPending = false
	if h.expectEffects("deliver ok"); !h.visitStatus.HasUnloggedWrites {
		t.Error("unparsed data counts as logged")
	}
}

func TestUnparsedDataWithoutAReplyPinsTheVisit(t *testing.T) {
	for _, flags := range []protocol.Flags{protocol.Interactive, protocol.Continue | protocol.Submit} {
		h := newHarness(t, Options{Retention: true})
		h.isExternal = true
		h.machine.HandleInput(protocol.Message{Kind: protocol.KindRaw, Flags: flags, Command: "write"})
		h.advanceClock(0)
		if h.machine.HandleDisconnect(h.now, "reset"); !h.visitStatus.HasUnloggedWrites {
			t.Errorf("unparsed data with the flags %#x has not pinned the visit", flags)
		}
	}
}

// newFollowedHarness returns a session whose speculative target, leg 1, has replayed a write without a check.
func newFollowedHarness(t *testing.T) *harness {
	t.Helper()
	h := newVisitHarness(t)
	h.machine.options.FollowerDebt = testLatency
	h.submitCommand("write")
	h.expectEffects("send 0 write", "open 1 full")
	h.openLeg(1)
	h.emitWrite(0, "f")
	h.sendReply(0, "ok")
	h.expectEffects("append 1 f", "send 1 write", "send 1 expected f", "deliver ok")
	h.sendReply(1, "ok")
	h.submitCommand("read")
	h.expectEffects("send 0 read")
	h.sendReply(0, "content")
	h.expectEffects("deliver content")
	h.expectEffects("send 1 read")
	h.sendReply(1, "content")
	return h
}

func TestSlotThatKeepsUpIsCheckedOnceBeforeItsPromotion(t *testing.T) {
	t.Run("trigger", func(t *testing.T) {
		h := newFollowedHarness(t)
		h.submitCommand("trigger")
		h.expectEffects("claim 1", "send 1 check", "send 1 trigger")
	})
	t.Run("trigger after think time", func(t *testing.T) {
		h := newFollowedHarness(t)
		h.advanceClock(restingCheckDelay)
		h.expectEffects("send 1 check")
		h.machine.HandleOutput(h.now, 1, protocol.NewStateVerdict(""))
		h.submitCommand("trigger")
		h.expectEffects("claim 1", "send 1 trigger")
	})
	t.Run("think time after a sleep", func(t *testing.T) {
		h := newFollowedHarness(t)
		h.machine.debt.observeReply(protocol.Message{Flags: protocol.Approximate})
		h.advanceClock(restingCheckDelay)
		h.expectEffects()
	})
	t.Run("refusal of a typed command", func(t *testing.T) {
		h := newFollowedHarness(t)
		h.sendInput("unknown", protocol.Interactive)
		h.expectEffects("send 0 unknown", "send 1 unknown")
		h.sendInput("\r", protocol.Interactive|protocol.Submit)
		h.expectEffects("send 0 \r")
		h.sendOutput(0, "failure", protocol.End|protocol.Unsupported)
		h.expectEffects("claim 1", "send 1 check", "send 1 \r")
	})
	t.Run("trigger beside a running command", func(t *testing.T) {
		h := newFollowedHarness(t)
		h.sendOnChannel(1, "slow", protocol.Submit)
		h.sendOnChannel(2, "slower", protocol.Submit)
		h.advanceClock(0)
		h.sendOnChannel(3, "trigger", protocol.Submit)
		h.expectEffects("send 0 slow", "send 0 slower", "send 1 check", "send 1 slow", "send 1 slower", "claim 1", "send 1 trigger")
	})
	t.Run("background job", func(t *testing.T) {
		h := newFollowedHarness(t)
		h.runExchange("job 1m", "started")
		h.expectEffects("send 1 check", "send 1 job 1m")
	})
}
