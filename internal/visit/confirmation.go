package visit

import "context"

// A clean visit can get another slot at any time. A reply that changes nothing must therefore wait until a majority
// of the owners has named its slot after the input, or it could show an older state than a confirmed write.

// RequireConfirmation follows each input to a slot. Only the first call with isEarly after a ConfirmSlot sends a
// request, which overlaps the slot's work. Any later request serves as well.
func (m *Member) RequireConfirmation(isEarly bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, owner := range m.owners {
		owner.confirmSequence = owner.sequence + 1
	}
	if isEarly && !m.hasEarlyConfirmation && !m.proposal.isHeld {
		m.hasEarlyConfirmation = true
		m.requestConfirmationLocked()
	}
}

func (m *Member) requestConfirmationLocked() {
	for _, owner := range m.owners {
		owner.sequence = max(owner.sequence, owner.confirmSequence)
		owner.startWriterLocked()
	}
}

// ConfirmSlot returns nil if used was the visit's slot after the latest RequireConfirmation. It fails as AppendChanges does.
func (m *Member) ConfirmSlot(ctx context.Context, used Slot) error {
	m.mutex.Lock()
	m.hasEarlyConfirmation = false
	m.requestConfirmationLocked()
	sequences := make(map[*ownerLink]int, len(m.owners))
	for _, owner := range m.owners {
		sequences[owner] = owner.confirmSequence
	}
	m.waitUntilLocked(ctx, func() bool {
		return m.hasQuorumLocked(func(owner *ownerLink) bool { return owner.view.Sequence >= sequences[owner] })
	})
	isConfirmed := ctx.Err() == nil && m.record.Slot == used
	if m.mutex.Unlock(); isConfirmed {
		return nil
	}
	_, err := m.readSlotState(ctx, used)
	return err
}
