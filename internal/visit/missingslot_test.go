package visit

import (
	"testing"
	"testing/synctest"
	"time"

	"decoysplice/internal/base/testenv"
)

func TestMissingSlotIsRestoredOnlyWithoutALaterOne(t *testing.T) {
	replacement := Slot{Decoy: "full-2", SessionID: testSlot.SessionID, Leg: 1}
	for name, test := range map[string]struct {
		changeVisit func(writer *Member)
		expected    Slot
	}{
		"no change":    {changeVisit: func(*Member) {}, expected: testSlot},
		"another slot": {changeVisit: func(writer *Member) { writer.SetSlot(replacement, 0) }, expected: replacement},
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
				test.changeVisit(writer)
				writer.RestoreSlot(testSlot)
				if state := commitChanges(); state.Slot != test.expected || state.MissingSlot != (Slot{}) {
					t.Errorf("the state is %+v, expected the slot %v and no missing slot", state, test.expected)
				}
			})
		})
	}
}
