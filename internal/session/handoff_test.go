package session

import (
	"errors"
	"io"
	"testing"
	"time"

	"decoysplice/internal/protocol"
	"decoysplice/internal/rules"
)

func TestHandoffDeliversNothingBeforeCommitIsDurable(t *testing.T) {
	h := newHarness(t, Options{})
	h.runExchange("id", "root")
	h.submit("trigger")
	h.expect("open 1 full")
	h.open(1)
	h.expect("send 1 id")
	h.reply(1, "root")
	h.expect("commit decoy1 handoff", "send 1 trigger")
	h.reply(1, "real")
	h.expect()
	h.machine.HandleCommitDurable(1)
	h.expect("close 0", "deliver real")
}

func TestDivergedFollowerIsNeverPromoted(t *testing.T) {
	h := newHarness(t, Options{})
	h.runExchange("nproc", "4")
	h.submit("trigger")
	h.expect("open 1 full")
	h.open(1)
	h.reply(1, "5")
	h.expect("send 1 nproc", "close 1", "open 2 full")
	h.open(2)
	h.reply(2, "6")
	h.expect("send 2 nproc", "close 2", "abort divergence -4 +6", "send 0 trigger")
}

func TestSlowFollowerMustMatchReplyToTrigger(t *testing.T) {
	h := newHarness(t, Options{})
	h.submit("trigger")
	h.expect("open 1 full")
	h.wait(rules.DefaultHoldTimeout)
	h.expect("abort hold timeout", "send 0 trigger")
	h.open(1)
	h.expect("send 1 trigger")
	h.reply(0, "ok")
	h.expect("deliver ok")
	h.reply(1, "ok")
	h.expect("commit decoy1 handoff")
}

func TestRefusedSlotDoesNotStall(t *testing.T) {
	h := newHarness(t, Options{})
	h.submit("trigger")
	h.expect("open 1 full")
	h.machine.HandleLegClosed(h.now, 1, errors.New("full"))
	h.expect("close 1", "abort no slot: full", "open 2 full", "send 0 trigger")
}

func TestUnsupportedReplyIsReplaced(t *testing.T) {
	h := newHarness(t, Options{})
	h.submit("top")
	h.expect("send 0 top")
	h.sendOutput(0, "not found", protocol.Unsupported|protocol.End)
	h.expect("open 1 full")
	h.open(1)
	h.expect("send 1 top", "commit decoy1 handoff")
	h.reply(1, "tasks")
	h.machine.HandleCommitDurable(1)
	h.expect("close 0", "deliver tasks")
}

func TestHandoffAtEnterVerifiesEchoAndDoesNotRepeatIt(t *testing.T) {
	h := newHarness(t, Options{})
	h.sendInput("abc", protocol.Interactive)
	h.sendOutput(0, "ab", protocol.Opaque)
	h.expect("send 0 abc", "deliver ab")
	h.sendInput("trigger", protocol.Interactive|protocol.Submit)
	h.expect("open 1 full")
	h.open(1)
	h.sendOutput(1, "a", protocol.Opaque)
	h.expect("send 1 abc")
	h.sendOutput(1, "bc", protocol.Opaque)
	h.expect("commit decoy1 handoff", "send 1 trigger")
	h.machine.HandleCommitDurable(1)
	h.expect("close 0", "deliver c")
}

func TestTypeAheadWaitsForPrompt(t *testing.T) {
	h := newHarness(t, Options{})
	h.sendInput("one", protocol.Interactive|protocol.Submit)
	h.sendInput("two", protocol.Interactive|protocol.Submit)
	h.sendInput("three", protocol.Interactive|protocol.Submit)
	h.expect("send 0 one")
	h.reply(0, "$")
	h.expect("deliver $", "send 0 two")
	h.wait(typeAheadTimeout)
	h.expect("send 0 three")
}

func TestReplayDebtOpensFollowerAndThrottlesInput(t *testing.T) {
	h := newHarness(t, Options{FollowerDebt: 2 * testLatency})
	h.runExchange("a", "1")
	h.submit("b")
	h.expect("send 0 b", "open 1 full")
	h.reply(0, "2")
	h.submit("c")
	h.expect("deliver 2")
	h.wait(throttleFactor*testLatency + time.Millisecond)
	h.expect("send 0 c")
}

func TestUnparsedInputPinsSession(t *testing.T) {
	h := newHarness(t, Options{})
	h.machine.HandleInput(protocol.Message{Kind: protocol.KindRaw, Flags: protocol.Continue, Data: []byte("?")})
	h.submit("trigger")
	h.expect("send 0 ?", "abort pinned: the session has data that its adapter cannot parse", "send 0 trigger")
}

func TestFailedPrimaryIsReplacedInMidReply(t *testing.T) {
	h := newHarness(t, Options{})
	h.submit("seq")
	h.sendOutput(0, "1 2", 0)
	h.expect("send 0 seq", "deliver 1 2")
	h.machine.HandleLegClosed(h.now, 0, errors.New("reset"))
	h.expect("close 0", "open 1 cheap")
	h.open(1)
	h.reply(1, "1 2 3")
	h.expect("send 1 seq", "commit decoy1 failover")
	h.machine.HandleCommitDurable(1)
	h.expect("deliver  3")
}

func TestDecoyCloseFollowsItsOutput(t *testing.T) {
	h := newHarness(t, Options{Pacing: true})
	h.submit("quit")
	h.reply(0, "bye")
	h.machine.HandleLegClosed(h.now, 0, io.EOF)
	h.expect("send 0 quit")
	h.wait(testLatency)
	h.expect("deliver bye", "close 0", "finish decoy closed")
}

func TestChangesAreRetainedAfterAttackerLeaves(t *testing.T) {
	h := newHarness(t, Options{Retention: true})
	h.submit("touch")
	h.sendOutput(0, "ok", protocol.Persistent|protocol.End)
	h.expect("send 0 touch", "deliver ok", "open 1 full")
	h.machine.HandleDisconnect(h.now, "reset")
	h.open(1)
	h.expect("send 1 touch")
	h.reply(1, "ok")
	h.expect("retain 1", "close 0", "close 1", "finish reset")
}

func TestPacedTextPrecedesEndOfReply(t *testing.T) {
	h := newHarness(t, Options{Pacing: true})
	h.lead = time.Millisecond
	h.submit("id")
	h.sendOutput(0, "root\n", 0)
	h.reply(0, "$")
	h.expect("send 0 id")
	h.wait(testLatency - h.lead)
	h.expect("deliver root\n")
	h.wait(h.lead)
	h.expect("deliver $")
}

func TestCancelFollowsHeldTriggerToFullMachine(t *testing.T) {
	h := newHarness(t, Options{})
	h.submit("trigger")
	h.sendInput("cancel", protocol.OutOfBand)
	h.expect("open 1 full")
	h.open(1)
	h.expect("commit decoy1 handoff", "send 1 trigger", "send 1 cancel")
}

func TestCancelFollowsHeldReplyToFullMachine(t *testing.T) {
	h := newHarness(t, Options{})
	h.submit("sleep")
	h.expect("send 0 sleep")
	h.sendOutput(0, "error", protocol.Unsupported|protocol.End)
	h.expect("open 1 full")
	h.sendInput("cancel", protocol.OutOfBand)
	h.expect()
	h.open(1)
	h.expect("send 1 sleep", "commit decoy1 handoff", "send 1 cancel")
}
