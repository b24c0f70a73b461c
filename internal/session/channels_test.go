package session

import (
	"slices"
	"strings"
	"testing"
	"time"

	"decoysplice/internal/protocol"
)

func TestBulkOutputStarvesNoOtherChannel(t *testing.T) {
	h := newFullHarness(t, Options{}, "download")
	h.sendOnChannel(1, "id", protocol.Submit)
	for range 10 {
		h.printOnChannel(1, 0, strings.Repeat("x", sendWindow), 0)
	}
	h.printOnChannel(1, 1, "root", protocol.End)
	for range 2 {
		h.machine.HandleDelivered(h.machine.undeliveredSize)
		h.advanceClock(0)
	}
	if !slices.Contains(h.effects, "deliver root") {
		t.Errorf("the effects are %q, expected the second channel's reply", h.effects)
	}
}

func TestClosedChannelKeepsNoExchange(t *testing.T) {
	h := newFullHarness(t, Options{}, "id")
	h.sendReply(1, "root")
	h.channelKinds = ChannelKinds{Open: protocol.FirstKind + 1, Close: protocol.FirstKind + 2}
	h.machine.HandleInput(protocol.Message{Channel: 1, Kind: h.channelKinds.Open, Flags: protocol.Continue})
	for range 3 * pipelineLimit {
		h.sendOnChannel(1, "read", 0)
	}
	h.machine.HandleOutput(h.now, 1, protocol.Message{Channel: 1, Kind: h.channelKinds.Close, Flags: protocol.End})
	h.advanceClock(0)
	if !h.machine.IsAnswered() {
		t.Errorf("%d exchanges are open, and %d bytes of input wait", len(h.machine.exchanges), h.machine.GetQueuedInputSize())
	}
}

func TestRawClientThatOnlyHalfClosesGetsLaterOutput(t *testing.T) {
	h := newHarness(t, Options{})
	h.isRaw = true
	h.machine.HandleDelivered(h.machine.undeliveredSize)
	h.machine.HandleInput(protocol.Message{Kind: protocol.KindCloseWrite, Flags: protocol.Continue})
	h.advanceClock(0)
	h.advanceClock(closeTimeout / 2)
	h.sendOutput(0, "banner", protocol.Stream)
	h.expectEffects("send 0 ", "deliver banner")
	h.machine.HandleDelivered(h.machine.undeliveredSize)
	h.advanceClock(closeTimeout)
	h.expectEffects("close 0", "finish attacker closed")
}

func TestHalfCloseWaitsForASlowReplyAndASlowReader(t *testing.T) {
	h := newFullHarness(t, Options{}, "query")
	h.machine.HandleDelivered(h.machine.undeliveredSize)
	h.machine.HandleInput(protocol.Message{Kind: protocol.KindCloseWrite, Flags: protocol.Continue})
	h.advanceClock(time.Minute)
	h.printOnChannel(1, 0, strings.Repeat("x", sendWindow), 0)
	h.printOnChannel(1, 0, "rest", protocol.End)
	h.advanceClock(time.Minute)
	h.machine.HandleDelivered(h.machine.undeliveredSize)
	h.expectEffects("send 1 ", "deliver "+strings.Repeat("x", 20), "deliver rest")
	h.machine.HandleDelivered(h.machine.undeliveredSize)
	h.expectEffects("close 1", "finish attacker closed")
}
