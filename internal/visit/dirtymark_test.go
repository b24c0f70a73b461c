package visit

import (
	"testing"
	"testing/synctest"
)

func TestSuccessorClearsOnlyItsOwnDirtyMark(t *testing.T) {
	for _, hasOtherWriter := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			p := startProxies(1)[0]
			former, other, successor := p.startWriter(t), joinSession(p.Client, 0, "other"), joinSession(p.Client, 0, testSlot.SessionID)
			defer leaveVisit(former, other, successor)
			if hasOtherWriter {
				other.MarkDirty(testSlot)
				waitForDecision(other)
			}
			successor.Fence(1)
			successor.ClearDirtyMark()
			waitForDecision(successor)
			former.MarkDirty(testSlot)
			if status := waitForDecision(former); status.Slot != testSlot || status.IsDirty() != hasOtherWriter {
				t.Errorf("the visit has the slot %v and the writer %q, with hasOtherWriter %t", status.Slot, status.Writer, hasOtherWriter)
			}
		})
	}
}

// markNextSequence is MarkUnrecorded, without its wait, for a write that no earlier snapshot has.
func (m *Member) markNextSequence(used Slot) {
	m.proposeInSlot(used, func(state *State) {
		if state.Slot == used {
			state.markUnrecorded(m.session.SessionID, state.Changes.selectSource(used).Sequence+1)
		}
	})
}
