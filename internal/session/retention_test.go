package session

import (
	"strings"
	"testing"
	"time"

	"decoysplice/internal/protocol"
	"decoysplice/internal/session/transcript"
)

// newSavedHarness returns a cheap session whose one write is in the retained slot of leg 1.
func newSavedHarness(t *testing.T) *harness {
	t.Helper()
	h := newHarness(t, Options{Retention: true, UnsupportedTimeout: time.Second})
	h.sendOnChannel(0, "write", protocol.Submit)
	h.printOnChannel(0, 0, "ok", protocol.End|protocol.Persistent)
	h.expectEffects("send 0 write", "deliver ok", "open 1 full")
	h.replayFirstWrite(1)
	h.expectEffects("claim 1", "send 1 write", "retain 1")
	return h
}

func (h *harness) replayFirstWrite(id LegID) {
	h.openLeg(id)
	h.advanceClock(0)
	h.acknowledgeClaim(id)
	h.sendReply(id, "ok")
}

func TestLostRetainedFollowerIsReplaced(t *testing.T) {
	h := newSavedHarness(t)
	h.machine.HandleLegClosed(h.now, 1, errDecoyCrashed)
	h.expectEffects("close 1", "open 2 full")
	h.replayFirstWrite(2)
	h.expectEffects("claim 2", "send 2 write", "retain 2")
}

func TestSlotThatRanARefusedInputIsReplaced(t *testing.T) {
	h := newSavedHarness(t)
	h.overloaded = true
	h.sendOnChannel(0, "substitutable", protocol.Submit)
	h.printOnChannel(0, 0, "a ", 0)
	h.printOnChannel(0, 0, "failure", protocol.End|protocol.Unsupported)
	h.advanceClock(time.Second)
	h.expectEffects("send 0 substitutable", "send 1 substitutable", "deliver a ", "open 2 full", "abort hold timeout", "deliver failure", "close 1")
	h.replayFirstWrite(2)
	h.expectEffects("send 2 write", "send 2 substitute")
	h.sendReply(2, "a failure")
	h.expectEffects("retain 2", "commit decoy2 handoff")
}

func TestSessionWithoutTranscriptConfirmsNoFurtherWrite(t *testing.T) {
	h := newSavedHarness(t)
	h.machine.HandleTranscriptLoss()
	h.expectEffects("close 1")
	h.runExchange("read", "content")
	h.sendOnChannel(0, "write", protocol.Submit)
	h.printOnChannel(0, 0, "ok", protocol.End|protocol.Persistent)
	h.expectEffects("send 0 write", "close 0", "finish visit: no slot can get a further write: "+causeTranscriptLoss)
	if h.machine.HasUnsavedWrites() {
		t.Error("the retained slot is to be replaced")
	}
}

func TestVisitIsHandedOffBeforeItsTranscriptIsFull(t *testing.T) {
	h := newHarness(t, Options{Retention: true, Transcript: transcript.New(t.TempDir(), 10_000)})
	h.sendOnChannel(0, strings.Repeat("x", 3000), protocol.Submit)
	h.expectEffects("send 0 "+strings.Repeat("x", 20), "open 1 full")
}

func TestCommandThatOutlivesItsConnectionGetsASlot(t *testing.T) {
	h := newSavedHarness(t)
	h.sendOnChannel(1, "write late", protocol.Submit)
	h.machine.HandleDisconnect(h.now, "reset")
	h.advanceClock(longMargin - 1)
	h.expectEffects("send 0 write late", "send 1 write late")
	h.advanceClock(1)
	h.expectEffects("retain 1", "close 0", "close 1", "finish reset")
}

func TestFollowerGetsTheHalfCloseAndOutlastsTheCloseTimeout(t *testing.T) {
	h := newHarness(t, Options{Retention: true})
	h.channelKinds.EOF = protocol.FirstKind + 1
	h.sendOnChannel(1, "write stdin", protocol.Submit)
	h.advanceClock(time.Minute)
	h.printOnChannel(0, 1, "", protocol.Persistent)
	h.machine.HandleInput(protocol.Message{Kind: protocol.KindCloseWrite, Flags: protocol.Continue})
	h.advanceClock(0)
	h.printOnChannel(0, 1, "ok", protocol.End)
	h.expectEffects("send 0 write stdin", "deliver ", "open 1 full", "send 0 ", "deliver ok")
	h.machine.HandleDelivered(h.machine.undeliveredSize)
	h.openLeg(1)
	h.advanceClock(time.Minute)
	h.expectEffects("claim 1", "send 1 write stdin", "send 1 ")
	h.printOnChannel(1, 1, "ok", protocol.End)
	h.expectEffects("retain 1", "close 0", "close 1", "finish attacker closed")
}

func TestImpossibleEscalationIsLoggedWithItsCause(t *testing.T) {
	h := newHarness(t, Options{})
	h.sendOnChannel(0, "unknown", protocol.Submit)
	h.printOnChannel(0, 0, "failure", protocol.End|protocol.Unsupported)
	h.advanceClock(time.Second)
	h.effects = nil
	h.machine.Escalate(h.now, testTrigger)
	h.expectEffects("abort pinned: " + causeUnrepeatable)
}

func TestReplayInASharedSlotSendsOnlyReadOnlyInputs(t *testing.T) {
	for command, expected := range map[string][]string{"read": {"claim 1", "send 1 read"}, "write if it exists": {"claim 1", "close 1", "abort divergence"}} {
		h := newHarness(t, Options{Retention: true})
		h.runExchange(command, "no such file")
		h.machine.FollowVisit(h.now, testTrigger, false)
		h.expectEffects("open 1 full")
		h.openLeg(1)
		h.expectEffects(expected...)
	}
}

func TestReplayInASharedSlotJudgesTheCompletedPartOfARefusal(t *testing.T) {
	for completed, expected := range map[string]bool{"": true, "read; ": true, "write if it exists; ": false} {
		m := newHarness(t, Options{Retention: true}).machine
		m.visit.isStale = true
		m.refusals = refusalState{substitutes: map[int64]protocol.Message{0: {}}, completedParts: map[int64]string{0: completed}}
		if actual := m.mayReplay(&leg{id: 1, role: roleTarget, tier: protocol.Full}, protocol.Message{Flags: protocol.Submit, Command: "write"}); actual != expected {
			t.Errorf("mayReplay is %t for the completed part %q, expected %t", actual, completed, expected)
		}
	}
}

func TestSessionThatPassesTheTokenOnDoesNotAskForIt(t *testing.T) {
	h := newHarness(t, Options{Retention: true})
	h.machine.Yield(h.now, testTrigger)
	h.expectEffects("open 1 full")
	h.machine.SetVisitToken(false)
	h.expectEffects("close 1", "abort hold timeout")
	if h.machine.NeedsVisitToken() {
		t.Error("the idle session needs the token")
	}
}

func TestWritesThatADecoyCannotReportAreSaved(t *testing.T) {
	for command, expected := range map[string]bool{"write": true, "read": false} {
		thirdParty := newHarness(t, Options{Retention: true})
		thirdParty.hidesWrites = true
		thirdParty.sendOnChannel(0, command, protocol.Submit)
		thirdParty.printOnChannel(0, 0, "ok", protocol.End)

		closed := newHarness(t, Options{Retention: true})
		closed.ignoresUnsupported, closed.channelKinds.Close = true, protocol.FirstKind
		closed.sendOnChannel(1, command, protocol.Submit)
		closed.printOnChannel(0, 1, "", protocol.Unsupported|protocol.Approximate)
		closed.printOnChannel(0, 1, "close", protocol.End)
		if first, second := thirdParty.machine.HasUnsavedWrites(), closed.machine.HasUnsavedWrites(); first != expected || second != expected {
			t.Errorf("%q is unsaved: %t on a third-party decoy and %t after its channel, expected %t", command, first, second, expected)
		}
	}
}

func TestCheckpointThatPrecedesTheRetentionConfirmsNoFurtherWrite(t *testing.T) {
	h := newHarness(t, Options{Retention: true})
	for range 2 {
		h.effects = nil
		h.sendOnChannel(0, "write", protocol.Submit)
		h.printOnChannel(0, 0, "ok", protocol.End|protocol.Persistent)
		h.machine.HandleTranscriptLoss()
	}
	h.expectEffects("send 0 write", "close 0", "finish visit: no slot can get a further write: "+causeTranscriptLoss)
}

func TestRefusedGreetingIsDelivered(t *testing.T) {
	h := &harness{t: t, ignoresUnsupported: true}
	h.machine = New(Options{Effects: h, Policy: h, Transcript: transcript.New(t.TempDir(), 1<<30), FollowerDebt: time.Hour})
	h.machine.HandleLegOpened(0, "decoy0")
	h.sendOutput(0, "too many clients", protocol.End|protocol.Unsupported)
	h.expectEffects("open 0 cheap", "deliver too many clients")
}

func TestSessionWithoutTranscriptDeliversARefusal(t *testing.T) {
	h := newSavedHarness(t)
	h.machine.options.Transcript = transcript.New(t.TempDir(), 1<<30)
	h.machine.HandleTranscriptLoss()
	h.sendOnChannel(0, "unknown", protocol.Submit)
	h.printOnChannel(0, 0, "failure", protocol.End|protocol.Unsupported)
	h.expectEffects("close 1", "send 0 unknown", "abort pinned: "+causeTranscriptLoss, "deliver failure")
}
