package session

import (
	"strings"
	"testing"
	"time"

	"decoysplice/internal/protocol"
)

func TestTargetMayEndAnUnreadOutputBeforeThePrimary(t *testing.T) {
	const closeKind, pieceSize = protocol.FirstKind + 1, 64 << 10
	piece := strings.Repeat("x", pieceSize)
	for name, test := range map[string]struct {
		primaryCount, targetCount int
		isFinished, isPromoted    bool
	}{
		"a running command":           {primaryCount: 8, targetCount: 4, isPromoted: true},
		"a running, long command":     {primaryCount: 40, targetCount: 4, isPromoted: true},
		"a command that ends":         {primaryCount: 8, targetCount: 4, isFinished: true, isPromoted: true},
		"an end in the verified text": {primaryCount: 8, targetCount: 2},
	} {
		h := newHarness(t, Options{FollowerDebt: time.Nanosecond})
		h.channelKinds.Close = closeKind
		h.sendOnChannel(1, "write", protocol.Submit)
		h.machine.Escalate(h.now, testTrigger)
		h.advanceClock(time.Second) // The hold ends.
		h.openLeg(1)
		h.machine.HandleInput(protocol.Message{Channel: 1, Kind: closeKind, Flags: protocol.Continue})
		for range test.primaryCount {
			h.printOnChannel(0, 1, piece, 0)
			h.machine.HandleDelivered(h.machine.undeliveredSize)
			h.advanceClock(time.Second)
		}
		end := protocol.Message{Channel: 1, Kind: closeKind, Flags: protocol.End}
		if test.isFinished {
			h.machine.HandleOutput(h.now, 0, end)
			h.advanceClock(time.Second)
		}
		for range test.targetCount {
			h.printOnChannel(1, 1, piece, 0)
		}
		h.machine.HandleOutput(h.now, 1, end)
		h.acknowledgeClaim(1)
		h.machine.Escalate(h.now, testTrigger)
		h.advanceClock(time.Second)
		if isPromoted := h.machine.GetTier() == protocol.Full; isPromoted != test.isPromoted {
			t.Errorf("%s: the promotion is %t, expected %t; the effects are %q", name, isPromoted, test.isPromoted, h.effects)
		}
	}
}
