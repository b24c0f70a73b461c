package session

// GetBufferedSize returns the total Size of the inputs and outputs that wait in the machine, or in its caller's outboxes.
func (m *Machine) GetBufferedSize() int {
	size := m.inputs.size + m.undeliveredSize + m.visit.status.QueuedSize
	for _, l := range m.legs {
		size += l.getQueuedSize() + l.unsentSize + l.deltas.size
	}
	return size
}

// GetPendingUploadSize returns the size of the input that awaits the primary or the visit's owners. It is 0 while
// a program does not read its input, since further input of the attacker may be needed to end that.
func (m *Machine) GetPendingUploadSize() int {
	if m.primary == nil || len(m.primary.flow.pausedChannels) > 0 {
		return 0
	}
	unansweredSize := 0
	for _, x := range m.exchanges {
		unansweredSize += x.uploadSize
	}
	return m.inputs.size + max(unansweredSize, m.primary.unsentSize, m.primary.deltas.size+m.visit.status.QueuedSize)
}
