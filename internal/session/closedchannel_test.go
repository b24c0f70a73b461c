package session

import (
	"testing"

	"decoysplice/internal/protocol"
)

func TestCommandThatIsRefusedAfterItsChannelHasClosedRunsInASlot(t *testing.T) {
	for _, flags := range []protocol.Flags{0, protocol.Approximate} {
		h := newVisitHarness(t)
		h.channelKinds.Close = protocol.FirstKind
		h.sendOnChannel(1, "write", protocol.Submit)
		h.machine.HandleInput(protocol.Message{Channel: 1, Kind: h.channelKinds.Close, Flags: protocol.Continue, Data: []byte("close")})
		h.expectEffects("send 0 write", "send 0 close")
		h.printOnChannel(0, 1, "", protocol.Unsupported|flags)
		h.machine.HandleOutput(h.now, 0, protocol.Message{Channel: 1, Kind: h.channelKinds.Close, Flags: protocol.End})
		h.expectEffects("open 1 full")
		h.openLeg(1)
		h.expectEffects("send 1 write", "send 1 close", "retain 1", "commit decoy1 handoff")
	}
}
