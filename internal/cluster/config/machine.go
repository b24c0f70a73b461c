package config

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/generic"
)

// listenerLimit bounds the ports that a slot shows, and rangeListenerLimit those of one range.
const listenerLimit, rangeListenerLimit = 32, 8

// ListListeners returns the ports of address in ascending order, or nil if they have only one protocol,
// which its own decoys serve.
func (d *Deployment) ListListeners(address netip.Addr) (listeners []protocol.Listener) {
	for _, service := range d.Services {
		if service.Addresses.Contains(address) {
			for ports, name := range service.Ports {
				listeners = append(listeners, d.listRangeListeners(address, ports, name)...)
			}
		}
	}
	if !slices.ContainsFunc(listeners, func(listener protocol.Listener) bool {
		return listener.Protocol != d.GetDecoyProtocol(listeners[0].Protocol)
	}) {
		return nil
	}
	slices.SortFunc(listeners, func(a, b protocol.Listener) int { return cmp.Compare(a.Port, b.Port) })
	return listeners[:min(len(listeners), listenerLimit)]
}

// listRangeListeners omits a raw range, which stands for no server.
func (d *Deployment) listRangeListeners(address netip.Addr, ports PortRange, protocolName string) (listeners []protocol.Listener) {
	if protocolName == generic.RawName && !ports.IsSingle() {
		return nil
	}
	for port := int(ports.First); port <= min(int(ports.Last), int(ports.First)+rangeListenerLimit-1); port++ {
		if endpoint, _ := d.FindService(netip.AddrPortFrom(address, uint16(port))); endpoint.Ports == ports {
			listeners = append(listeners, protocol.Listener{Port: uint16(port), Protocol: protocolName})
		}
	}
	return listeners
}

// ListAddressProtocols returns the protocol of each port of address.
func (d *Deployment) ListAddressProtocols(address netip.Addr) (names []string) {
	for _, service := range d.Services {
		if service.Addresses.Contains(address) {
			names = slices.AppendSeq(names, maps.Values(service.Ports))
		}
	}
	return names
}

// ListSlotProtocols returns the protocols of listeners that one sandbox can serve together. The first names their visit.
func (d *Deployment) ListSlotProtocols(listeners []protocol.Listener) []string {
	return slices.DeleteFunc(slices.Clone(protocol.SlotProtocols), func(name string) bool {
		return !slices.ContainsFunc(listeners, func(listener protocol.Listener) bool { return d.GetDecoyProtocol(listener.Protocol) == name })
	})
}

// ServesInOneSlot reports whether each decoy of personaName that serves one of protocolNames is a
// bundled emulator, or a machine with slots that serves all of them.
func (d *Deployment) ServesInOneSlot(personaName string, protocolNames []string) bool {
	for _, host := range d.ListDecoyHosts() {
		for _, member := range host.Decoys {
			servedCount := 0
			for _, name := range protocolNames {
				if member.Persona == personaName && host.ServesProtocol(member, name) {
					servedCount++
				}
			}
			lacksProtocol := member.Tier == protocol.Full && servedCount < len(protocolNames)
			if servedCount > 0 && (host.hasOwnImage() || lacksProtocol) {
				return false
			}
		}
	}
	return true
}

func (h DecoyHost) hasOwnImage() bool { return h.External != nil || h.IsSingleSlot() }

// CanShowMachine reports whether member can be the machine that binding describes. That holds for
// each decoy of a new visit, but a change of the deployment can add others while a visit lasts.
func (h DecoyHost) CanShowMachine(member Decoy, binding *protocol.Binding) bool {
	if h.hasOwnImage() {
		return !binding.IsVaried && len(binding.Listeners) == 0
	}
	return member.Tier != protocol.Full || !binding.SharesSlot() || !slices.ContainsFunc(protocol.SlotProtocols, func(name string) bool {
		return binding.SharesSlotWith(name) && !h.ServesProtocol(member, name)
	})
}
