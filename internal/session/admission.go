package session

import "decoysplice/internal/protocol"

// VisitRecord orders a session's replies after the changes of its visit's record.
type VisitRecord interface {
	// AdmitOutput reports whether the primary's next output may be delivered.
	// isWrite is set if that confirms a write of a cheap decoy. After false, the
	// caller calls Advance when the result may have changed.
	AdmitOutput(isWrite bool) bool
	// HasFullMachines reports whether the inventory has one for the visit, even an unavailable one.
	HasFullMachines() bool
}

// admitOutput counts a write as unsaved before its delivery, since the visit
// withdraws its slot for it even if the attacker then leaves.
func (m *Machine) admitOutput(output protocol.Message) bool {
	if m.options.Visit == nil || !m.options.Retention {
		return true
	}
	isWrite := m.tier == protocol.Cheap && output.Has(protocol.Persistent)
	m.visit.isUnsaved = m.visit.isUnsaved || isWrite
	return m.options.Visit.AdmitOutput(isWrite)
}

// mustSaveWrites reports whether later connections expect the writes of the cheap primary.
func (m *Machine) mustSaveWrites() bool {
	return m.options.Visit != nil && m.mayReplaceSlot() && m.options.Visit.HasFullMachines()
}
