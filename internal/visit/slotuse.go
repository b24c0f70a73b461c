package visit

import "slices"

// UseSlot tells the owners that the session has a lease in used. Each change that names a slot of the session implies it.
func (m *Member) UseSlot(used Slot) { m.update(func() { m.usedSlot = used }) }

// proposeInSlot is UseSlot and propose in one request.
func (m *Member) proposeInSlot(used Slot, change func(*State)) {
	m.update(func() {
		m.usedSlot, m.proposal.isHeld = used, false
		m.proposeLocked(change)
	})
}

func (m *Member) isSlotUsedLocked() bool {
	return slices.ContainsFunc(m.owners, func(owner *ownerLink) bool { return owner.isAvailable() && owner.view != nil && owner.view.IsSlotUsed })
}

func (c *memberConn) setUsedSlot(next Slot) {
	if next == c.usedSlot {
		return
	}
	c.entry.addSlotUsers(c.usedSlot, -1)
	c.entry.addSlotUsers(next, 1)
	c.usedSlot = next
}

func (e *entry) addSlotUsers(used Slot, delta int) {
	if used == (Slot{}) {
		return
	}
	if e.slotUserCounts == nil {
		e.slotUserCounts = map[Slot]int{}
	}
	previousCount := e.slotUserCounts[used]
	if e.slotUserCounts[used] += delta; e.slotUserCounts[used] == 0 {
		delete(e.slotUserCounts, used)
	}
	if previousCount == 0 || previousCount+delta == 0 {
		e.signalMembers()
	}
}
