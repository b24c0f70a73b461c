package session

import (
	"fmt"
	"testing"
)

func TestTakeoverSkipsTheLostProxysLegIDs(t *testing.T) {
	h := newHarness(t, Options{})
	h.runExchange("command", "reply")
	h.machine.HandleTakeover(h.now)
	h.machine.HandleLegClosed(h.now, 0, errDecoyCrashed)
	h.expectEffects("close 0", fmt.Sprintf("open %d cheap", 1+takeoverLegIDStep))
}
