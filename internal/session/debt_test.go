package session

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"decoysplice/internal/protocol"
	"decoysplice/internal/session/forecast"
)

const testIdleTimeout = 10 * time.Millisecond

func newDeferringHarness(t *testing.T) *harness {
	t.Helper()
	h := newHarness(t, Options{FollowerDebt: time.Millisecond})
	h.allowances = map[string]forecast.Allowance{
		"survey": {Debt: time.Second, IdleTimeout: forecast.NoTimeout},
		"last":   {Debt: time.Second, IdleTimeout: testIdleTimeout},
		"job 1m": {Debt: time.Second, IdleTimeout: forecast.NoTimeout},
		"":       {Debt: 3 * time.Millisecond, IdleTimeout: forecast.NoTimeout},
	}
	return h
}

func TestReplayStartsWhenTheSessionStaysAfterItsLastCommand(t *testing.T) {
	h := newDeferringHarness(t)
	h.runExchange("survey", "a")
	h.advanceClock(time.Minute)
	h.runExchange("last", "b")
	h.advanceClock(testIdleTimeout - 1)
	h.expectEffects()
	h.advanceClock(1)
	h.openLeg(1)
	h.sendReply(1, "a")
	h.expectEffects("open 1 full", "send 1 survey", "send 1 last")
	h.sendReply(1, "b")
	h.runExchange("survey", "c")
	h.advanceClock(time.Minute)
	h.expectEffects()
	h.submitCommand("trigger")
	h.expectEffects("claim 1", "send 1 survey")
}

func TestTerminalLinesAreReplayedInBursts(t *testing.T) {
	h := newDeferringHarness(t)
	h.runExchange("last", "a")
	h.advanceClock(testIdleTimeout)
	h.openLeg(1)
	h.sendReply(1, "a")
	h.expectEffects("open 1 full", "send 1 last")
	h.sendInput("last", protocol.Interactive|protocol.Submit)
	h.expectEffects("send 0 last")
	h.sendReply(0, "b")
	h.expectEffects("deliver b")
	h.advanceClock(burstTimeout - 1)
	h.runExchange("last", "c")
	h.advanceClock(testIdleTimeout)
	h.sendReply(1, "b")
	h.expectEffects("send 1 last", "send 1 last")
}

func TestPastedLineWaitsForItsEnterKey(t *testing.T) {
	h := newDeferringHarness(t)
	h.runExchange("last", "a")
	h.advanceClock(testIdleTimeout)
	h.openLeg(1)
	h.sendReply(1, "a")
	h.expectEffects("open 1 full", "send 1 last")
	h.advanceClock(burstTimeout)
	h.sendInput("text", protocol.Interactive)
	h.advanceClock(pasteTimeout - 1)
	h.expectEffects("send 0 text")
	h.advanceClock(1)
	h.sendInput("k", protocol.Interactive)
	h.expectEffects("send 1 text", "send 0 k", "send 1 k")
}

func TestReplayOfABackgroundJobIsNotDeferred(t *testing.T) {
	h := newDeferringHarness(t)
	h.submitCommand("job 1m")
	h.expectEffects("send 0 job 1m", "open 1 full")
}

func TestOverloadDefersAShortReplayUntilTheTrigger(t *testing.T) {
	h := newDeferringHarness(t)
	h.overloaded = true
	for range overloadDebt / testLatency {
		h.runExchange("last", "a")
		h.advanceClock(time.Second)
	}
	h.runExchange("last", "a")
	h.advanceClock(testIdleTimeout)
	h.expectEffects("open 1 full")
}

func TestUploadIsReplayedOnlyBeyondItsAllowance(t *testing.T) {
	const blockSize, blockCount = 128 << 10, 40
	h := newDeferringHarness(t)
	h.allowances[""] = forecast.Allowance{Debt: 20*blockSize*replayTimePerByte - triggerSlack - time.Millisecond/2, IdleTimeout: forecast.NoTimeout}
	sentCount := 0
	for index := range blockCount {
		input := protocol.Message{Kind: protocol.FirstKind, Flags: protocol.Opaque, Data: make([]byte, blockSize)}
		h.machine.HandleInput(input)
		h.advanceClock(0)
		h.machine.HandleSent(0, input.Size())
		h.sendReply(0, "ok")
		for ; len(h.effects) > 0; h.effects = h.effects[1:] {
			switch effect := h.effects[0]; {
			case effect == "open 1 full" && index != 20:
				t.Fatalf("the target is opened at block %d, expected 20", index)
			case effect == "open 1 full":
				h.openLeg(1)
			case strings.HasPrefix(effect, "send 1"):
				sentCount++
				h.machine.HandleSent(1, input.Size())
				h.sendReply(1, "ok")
			}
			h.advanceClock(0)
		}
	}
	if sentCount < 19 || sentCount > 22 {
		t.Fatalf("the target has been sent %d of %d blocks, expected about 20", sentCount, blockCount)
	}
}

// runSurvey runs commands on the channels from 1 on, and then has a trigger open target 1.
func runSurvey(t *testing.T, commands ...string) *harness {
	t.Helper()
	h := newHarness(t, Options{})
	h.channelKinds = ChannelKinds{Open: protocol.FirstKind + 1, EOF: protocol.FirstKind + 2, Close: protocol.FirstKind + 3}
	h.greetingFlags |= protocol.Emulated
	for index, command := range commands {
		number := uint32(index + 1)
		h.machine.HandleInput(protocol.Message{Channel: number, Kind: h.channelKinds.Open, Flags: protocol.Continue, Data: []byte("open")})
		h.sendOnChannel(number, command, protocol.Submit)
		h.advanceClock(0)
		h.finishChannel(0, number, "ok")
		h.advanceClock(0)
		h.machine.HandleInput(protocol.Message{Channel: number, Kind: h.channelKinds.Close, Flags: protocol.Continue, Data: fmt.Append(nil, "close ", number)})
	}
	h.submitCommand("trigger")
	h.advanceClock(0)
	h.effects = nil
	h.openLeg(1)
	return h
}

func (h *harness) finishChannel(id LegID, number uint32, text string) {
	h.printOnChannel(id, number, text, 0)
	h.machine.HandleOutput(h.now, id, protocol.Message{Channel: number, Kind: h.channelKinds.Close, Flags: protocol.End})
}

func TestIndependentCommandsAreReplayedTogetherAndAllVerified(t *testing.T) {
	h := runSurvey(t, "probe a", "probe b", "write", "probe c")
	h.expectEffects("send 1 open", "send 1 probe a", "send 1 open", "send 1 probe b", "send 1 open")
	h.finishChannel(1, 2, "ok")
	h.expectEffects()
	h.finishChannel(1, 1, "ok")
	h.expectEffects("send 1 close 1", "send 1 close 2", "send 1 write")
	h.finishChannel(1, 3, "ok")
	h.expectEffects("send 1 close 3", "send 1 open", "send 1 probe c")
	h.finishChannel(1, 4, "ok")
	h.expectEffects("send 1 close 4", "commit decoy1 handoff", "send 1 trigger")
}

func TestDivergenceOfParallelCommandsLeavesTwoReplaysInLockstep(t *testing.T) {
	h := runSurvey(t, "probe a", "probe b")
	h.advanceClock(0)
	h.effects = nil
	h.finishChannel(1, 1, "ok")
	h.finishChannel(1, 2, "other")
	h.expectEffects("send 1 close 1", "close 1", "open 2 full")
	h.openLeg(2)
	h.expectEffects("send 2 open", "send 2 probe a")
	h.finishChannel(2, 1, "other")
	h.expectEffects("close 2", "open 3 full")
}
