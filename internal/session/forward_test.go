package session

import (
	"testing"

	"decoysplice/internal/protocol"
)

const forwardKind, forwardResultKind = protocol.FirstKind + 4, protocol.FirstKind + 5

// startForward has primary 0 take a forwarded connection on channel 1.
func (h *harness) startForward() {
	h.channelKinds = ChannelKinds{Open: protocol.FirstKind + 1, EOF: protocol.FirstKind + 2, Close: protocol.FirstKind + 3, Forward: forwardKind}
	h.machine.HandleInput(protocol.Message{Channel: 1, Kind: h.channelKinds.Open, Flags: protocol.Continue, Data: []byte("open")})
	h.machine.HandleInput(protocol.Message{Channel: 1, Kind: forwardKind, Data: []byte("connect")})
	h.advanceClock(0)
}

func (h *harness) confirmForward(id LegID) {
	h.machine.HandleOutput(h.now, id, protocol.Message{Channel: 1, Kind: forwardResultKind})
}

func TestReplayOfAForwardWaitsForEachReplyAndIsRepeated(t *testing.T) {
	const dataFlags = protocol.Continue | protocol.Stream | protocol.Opaque
	h := newHarness(t, Options{})
	h.startForward()
	h.confirmForward(0)
	h.advanceClock(testLatency)
	h.sendOnChannel(1, "request", dataFlags)
	h.advanceClock(0)
	h.printOnChannel(0, 1, "reply", protocol.Opaque)
	h.advanceClock(testLatency)
	h.submitCommand("trigger")
	h.advanceClock(0)
	h.effects = nil

	h.openLeg(1)
	h.expectEffects("send 1 open", "send 1 connect")
	h.expectSentFlags(protocol.Repeated)
	h.confirmForward(1)
	h.expectEffects("send 1 request")
	h.expectSentFlags(dataFlags | protocol.Repeated)
	h.printOnChannel(1, 1, "rep", protocol.Opaque)
	h.expectEffects()
	h.printOnChannel(1, 1, "ly", protocol.Opaque)
	h.expectEffects("commit decoy1 handoff", "send 1 trigger")
	h.expectSentFlags(0)
}

func TestRefusedForwardIsNotRepeatedAfterAnotherChannelsOutput(t *testing.T) {
	for _, isConfirmed := range []bool{false, true} {
		h := newHarness(t, Options{})
		h.startForward()
		if isConfirmed {
			h.confirmForward(0)
			h.advanceClock(testLatency)
			h.sendOnChannel(1, "handshake", protocol.Continue|protocol.Stream|protocol.Opaque)
			h.advanceClock(0)
		}
		h.printOnChannel(0, 0, "greeting", 0)
		h.advanceClock(testLatency)
		h.printOnChannel(0, 1, "", protocol.Unsupported)
		h.advanceClock(0)
		h.effects = nil

		h.openLeg(1)
		h.expectEffects("send 1 open", "send 1 connect")
		if !isConfirmed {
			h.expectSentFlags(0)
			continue
		}
		h.expectSentFlags(protocol.Repeated)
		h.confirmForward(1)
		h.expectEffects("send 1 handshake")
		h.expectSentFlags(protocol.Continue | protocol.Stream | protocol.Opaque)
	}
}
