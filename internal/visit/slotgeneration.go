package visit

// slotGeneration is the highest generation that the host of Slot has reported. A host's copy of
// the slot with a lower one is from an old disk.
type slotGeneration struct {
	Slot       Slot   `json:"slot"`
	Generation uint64 `json:"generation"`
}

// GetSlotGeneration returns the lowest generation with which slot is current.
func (s State) GetSlotGeneration(slot Slot) uint64 {
	if s.SlotGeneration.Slot != slot {
		return 0
	}
	return s.SlotGeneration.Generation
}

// RaiseSlotGeneration records what the host of used has reported, no later than the member's next change.
func (m *Member) RaiseSlotGeneration(used Slot, generation uint64) {
	m.propose(func(state *State) {
		if state.Slot == used && generation > state.GetSlotGeneration(used) {
			state.SlotGeneration = slotGeneration{used, generation}
		}
	})
}
