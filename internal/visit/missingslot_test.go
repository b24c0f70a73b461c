package visit

import (
	"testing"
	"testing/synctest"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/protocol"
)

func TestMissingSlotIsRestoredOnlyWithoutALaterOne(t *testing.T) {
	replacement := Slot{Decoy: "full-2", SessionID: testSlot.SessionID, Leg: 1}
	for name, test := range map[string]struct {
		changeVisit func(t *testing.T, writer *Member)
		expected    Slot
	}{
		"no change": {changeVisit: func(*testing.T, *Member) {}, expected: testSlot},
		"write without slot": {changeVisit: func(t *testing.T, writer *Member) {
			writer.Append(1, protocol.Delta{})
			if writer.WaitForVersion(t.Context(), 1) == nil {
				t.Error("a delta was appended beside the writes of the missing slot")
			}
		}, expected: testSlot},
		"another slot": {changeVisit: func(_ *testing.T, writer *Member) { writer.SetSlot(replacement, 0) }, expected: replacement},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := newTestCluster(3)
				writer := joinSession(c.Client, 0, testSlot.SessionID)
				defer func() { writer.Leave(); <-writer.Done(); time.Sleep(2 * returnTTL) }()
				commitChanges := func() State {
					state, err := writer.WaitForChanges(t.Context())
					testenv.RequireNoError(t, err)
					return state
				}
				_, err := writer.Enter(t.Context())
				testenv.RequireNoError(t, err)
				writer.SetSlot(testSlot, 0)
				writer.MarkDirty(testSlot)
				commitChanges()
				if !writer.RemoveSlot(testSlot, true) || commitChanges().HasSlot() {
					t.Fatal("RemoveSlot kept the slot of a connected writer")
				}
				test.changeVisit(t, writer)
				writer.RestoreSlot(testSlot)
				if state := commitChanges(); state.Slot != test.expected || state.MissingSlot != (Slot{}) {
					t.Errorf("the state is %+v, expected the slot %v and no missing slot", state, test.expected)
				}
			})
		})
	}
}
