package visit

// countOnlyCopies returns, by the decoy's name, the visits that would lose a confirmed write with it.
func (d *Directory) countOnlyCopies() map[string]float64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	counts := map[string]float64{}
	for _, e := range d.entries {
		switch state := e.record.State; {
		case state.IsDirty() && state.HasSlot():
			counts[state.Slot.Decoy]++
		case state.Pin.Writer != "" && state.isLogOpen():
			counts[state.Pin.Decoy]++
		}
	}
	return counts
}
