package record

import "slices"

// ReleaseHistory says which batches need no copy, although a release can be revoked.
//
// Element i holds the batches whose state has changed more than i times, so an odd count
// means released. The elements only grow, and so histories merge in any order.
type ReleaseHistory []BatchSet

// AddChange notes that batches have changed more than index times.
func (h *ReleaseHistory) AddChange(index int, batches BatchSet) {
	if batches.IsEmpty() {
		return
	}
	*h = append(*h, make(ReleaseHistory, max(0, index+1-len(*h)))...)
	for earlier := range index + 1 {
		(*h)[earlier].AddSet(batches)
	}
}

// AddHistory merges other.
func (h *ReleaseHistory) AddHistory(other ReleaseHistory) {
	for index, batches := range other {
		h.AddChange(index, batches)
	}
}

// ReleaseBatches reports whether a member of batches was not released.
func (h *ReleaseHistory) ReleaseBatches(batches BatchSet) bool { return h.changeState(0, batches) }

// RevokeReleases reports whether a member of batches was released.
func (h *ReleaseHistory) RevokeReleases(batches BatchSet) bool { return h.changeState(1, batches) }

// changeState adds a change to the members of batches whose count has parity.
func (h *ReleaseHistory) changeState(parity int, batches BatchSet) (isChanged bool) {
	for index := parity; index <= len(*h); index += 2 {
		changed := batches.Subtract(h.GetChange(index))
		if index > 0 {
			changed = changed.Intersect((*h)[index-1])
		}
		h.AddChange(index, changed)
		isChanged = isChanged || !changed.IsEmpty()
	}
	return isChanged
}

// GetChange returns the element index, which may be past the end.
func (h ReleaseHistory) GetChange(index int) BatchSet {
	if index >= len(h) {
		return BatchSet{}
	}
	return h[index]
}

// ListReleased returns a new set of the batches that are released.
func (h ReleaseHistory) ListReleased() (released BatchSet) {
	for index := 0; index < len(h); index += 2 {
		released.AddSet(h[index].Subtract(h.GetChange(index + 1)))
	}
	return released
}

// SelectBatches returns a new history of the members of batches.
func (h ReleaseHistory) SelectBatches(batches BatchSet) (selected ReleaseHistory) {
	for _, changed := range h {
		selected = append(selected, batches.Intersect(changed))
	}
	return slices.DeleteFunc(selected, BatchSet.IsEmpty)
}

// Clone returns an independent copy.
func (h ReleaseHistory) Clone() (cloned ReleaseHistory) {
	cloned.AddHistory(h)
	return cloned
}
