package config

import (
	"reflect"
	"slices"
	"strings"

	"decoysplice/internal/protocol"
)

// IsEquivalent reports whether a host that runs with h needs no restart for other.
// It ignores how the file spells the settings, SinkholeDirectory, and the limits and
// timeouts that only the agent applies.
func (h DecoyHost) IsEquivalent(other DecoyHost) bool {
	return h.Name == other.Name && reflect.DeepEqual(h.buildCanonicalForm(), other.buildCanonicalForm())
}

// HasSameLink reports whether both are bundled hosts that an agent reaches in the same way.
func (h DecoyHost) HasSameLink(other DecoyHost) bool {
	return h.Name == other.Name && h.Interface == other.Interface && h.Address == other.Address && h.Port == other.Port &&
		h.External == nil && other.External == nil && h.IsVM() == other.IsVM()
}

// ListRemovedDecoys returns the decoys of earlier, an agent of a previous inventory, whose sessions and slots d ends.
func (d *Deployment) ListRemovedDecoys(earlier Agent) (names []string) {
	agent, _ := Find(d.Agents, earlier.Name) // A removed one has no host.
	for _, host := range earlier.Hosts {
		index := slices.IndexFunc(agent.Hosts, func(next DecoyHost) bool { return host.HasSameLink(next) || host.IsEquivalent(next) })
		for _, member := range host.Decoys {
			isSame := func(next Decoy) bool { return next.Name == member.Name && next.Tier == member.Tier }
			if index < 0 || !slices.ContainsFunc(agent.Hosts[index].Decoys, isSame) {
				names = append(names, member.Name)
			}
		}
	}
	return names
}

// buildCanonicalForm returns a copy with explicit defaults, sorted lists and nil for empty ones.
func (h DecoyHost) buildCanonicalForm() DecoyHost {
	if h.IsVM() {
		settings := h.GetVM()
		settings.ResetCommand = append([]string(nil), settings.ResetCommand...)
		settings.Lifetime, settings.DrainTimeout, settings.StartTimeout = 0, 0, 0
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
		member.Drained, member.SessionLimit, member.Protocols = false, 0, slices.Sorted(slices.Values(member.Protocols))
		if member.Tier == protocol.Full || h.External != nil {
			member.Persona = ""
		}
	}
	return h
}
