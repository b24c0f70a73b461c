package config

import (
	"reflect"
	"slices"
	"strings"
)

// IsEquivalent reports whether a host that runs with h can keep its sessions under other.
// It ignores how the file spells the settings, Decoy.Drained and SinkholeDirectory.
func (h DecoyHost) IsEquivalent(other DecoyHost) bool {
	return h.Name == other.Name && reflect.DeepEqual(h.buildCanonicalForm(), other.buildCanonicalForm())
}

// buildCanonicalForm returns a copy with explicit defaults, sorted lists and nil for empty ones.
func (h DecoyHost) buildCanonicalForm() DecoyHost {
	if h.IsVM() {
		settings := h.GetVM()
		settings.ResetCommand = append([]string(nil), settings.ResetCommand...)
		settings.Whole = h.IsSingleSlot()
		if settings.QEMU != nil {
			settings.QEMU = new(settings.GetGuestSize())
		}
		if settings.Libvirt != nil {
			settings.Libvirt = new(*settings.Libvirt)
			settings.Libvirt.URI = settings.Libvirt.getURI()
		}
		h.VM = &settings
	}
	if h.External != nil {
		h.External = new(*h.External)
		h.External.ResetCommand = nil // h.VM has it
	}
	h.SinkholeDirectory, h.SlotDirectory = "", ""
	h.Decoys = slices.SortedFunc(slices.Values(h.Decoys), func(a, b Decoy) int { return strings.Compare(a.Name, b.Name) })
	for index := range h.Decoys {
		member := &h.Decoys[index]
		member.Drained, member.SessionLimit, member.Protocols = false, h.GetSlotLimit(*member), slices.Sorted(slices.Values(member.Protocols))
	}
	return h
}
