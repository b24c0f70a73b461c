package session

import (
	"slices"
	"testing"

	"decoysplice/internal/protocol"
)

// runFlaggedExchange has primary 0 answer a command with reply, and lets every hold time out.
func (h *harness) runFlaggedExchange(reply string, flags protocol.Flags) {
	h.sendOnChannel(0, "write", protocol.Submit)
	h.printOnChannel(0, 0, reply, protocol.End|flags)
	h.advanceClock(2 * withholdTimeout)
}

func TestNoWriteIsConfirmedBesideAnUnrepeatableRefusal(t *testing.T) {
	for _, flags := range [][]protocol.Flags{{protocol.Persistent, protocol.Unsupported}, {protocol.Unsupported, protocol.Persistent}} {
		h := newHarness(t, Options{Retention: true, Visit: &testRecord{isRecorded: true}})
		for index, reply := range []string{"first", "second"} {
			h.runFlaggedExchange(reply, flags[index])
		}
		if !slices.Contains(h.effects, "deliver first") || slices.Contains(h.effects, "deliver second") || h.machine.closeReason == "" {
			t.Errorf("replies with the flags %v have the effects %q, expected a close in place of the second", flags, h.effects)
		}
	}
}

func TestUnrepeatableRefusalClosesNoSessionThatLacksNoSlot(t *testing.T) {
	refusalFirst := []protocol.Flags{protocol.Unsupported, protocol.Persistent}
	markDiverged := func(h *harness) { h.machine.handoff.divergedDecoys = []string{"first", "second"} }
	for name, test := range map[string]struct {
		prepare func(*harness)
		flags   []protocol.Flags
	}{
		"the rules do not escalate":    {func(h *harness) { h.ignoresUnsupported = true }, refusalFirst},
		"a refusal after a divergence": {markDiverged, refusalFirst},
		"a write after a divergence":   {markDiverged, []protocol.Flags{protocol.Persistent, protocol.Unsupported}},
	} {
		h := newHarness(t, Options{Retention: true, Visit: &testRecord{isRecorded: true}})
		test.prepare(h)
		for index, reply := range []string{"first", "second"} {
			h.runFlaggedExchange(reply, test.flags[index])
		}
		if !slices.Contains(h.effects, "deliver second") || h.machine.closeReason != "" {
			t.Errorf("%s: the effects are %q, expected both replies and no close", name, h.effects)
		}
	}
}

func TestWithheldRefusalWaitsForATargetThatMakesProgress(t *testing.T) {
	h := newHarness(t, Options{Retention: true, Visit: &testRecord{isRecorded: true}})
	const writeCount = 3
	for range writeCount {
		h.sendOnChannel(0, "write", protocol.Submit)
		h.printOnChannel(0, 0, "written", protocol.End|protocol.Persistent)
	}
	h.sendOnChannel(0, "write", protocol.Submit)
	h.printOnChannel(0, 0, "refused", protocol.End|protocol.Unsupported)
	h.openLeg(1)
	h.acknowledgeClaim(1)
	for range writeCount {
		h.advanceClock(withholdTimeout / 2)
		h.printOnChannel(1, 0, "written", protocol.End)
	}
	h.advanceClock(withholdRetryInterval)
	if h.machine.GetTier() != protocol.Full || h.machine.closeReason != "" {
		t.Errorf("the effects are %q, expected a handoff and no close", h.effects)
	}
}
