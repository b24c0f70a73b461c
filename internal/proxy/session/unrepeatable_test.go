package session

import (
	"slices"
	"testing"

	"decoysplice/internal/protocol"
)

func TestNoWriteIsConfirmedBesideAnUnrepeatableRefusal(t *testing.T) {
	for _, flags := range [][]protocol.Flags{{protocol.Persistent, protocol.Unsupported}, {protocol.Unsupported, protocol.Persistent}} {
		h := newHarness(t, Options{Retention: true, Visit: &testRecord{isRecorded: true}})
		for index, reply := range []string{"first", "second"} {
			h.sendOnChannel(0, "write", protocol.Submit)
			h.printOnChannel(0, 0, reply, protocol.End|flags[index])
			for range 2 * withholdTimeout / withholdRetryInterval {
				h.advanceClock(withholdRetryInterval)
			}
		}
		if !slices.Contains(h.effects, "deliver first") || slices.Contains(h.effects, "deliver second") || h.machine.closeReason == "" {
			t.Errorf("replies with the flags %v have the effects %q, expected a close in place of the second", flags, h.effects)
		}
	}
}
