package config

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"strings"

	"decoysplice/internal/protocol/adapters"
)

// Service gives a range of public addresses a persona and open TCP ports.
type Service struct {
	Addresses AddressRange `yaml:"addresses" json:"addresses"`
	Persona   string       `yaml:"persona" json:"persona"`
	Ports     Ports        `yaml:"ports" json:"ports"`
}

// HashesAddressesOnly reports whether a range that contains port has a protocol with that trait.
func (s Service) HashesAddressesOnly(port uint16) bool {
	for ports, protocolName := range s.Ports {
		if ports.Contains(port) && adapters.GetDescriptor(protocolName).HashesAddressesOnly {
			return true
		}
	}
	return false
}

// Endpoint is what answers on one port of a public address.
type Endpoint struct {
	Persona, Protocol string
	// Ports is the innermost range that has the port.
	Ports PortRange
}

// FindService returns what answers on target.
func (d *Deployment) FindService(target netip.AddrPort) (found Endpoint, ok bool) {
	for _, service := range d.Services {
		if !service.Addresses.Contains(target.Addr()) {
			continue
		}
		if protocolName, ok := service.Ports[NewPort(target.Port())]; ok {
			return Endpoint{Persona: service.Persona, Protocol: protocolName, Ports: NewPort(target.Port())}, true
		}
		for ports, protocolName := range service.Ports {
			if ports.Contains(target.Port()) && (!ok || found.Ports.containsRange(ports)) {
				found, ok = Endpoint{Persona: service.Persona, Protocol: protocolName, Ports: ports}, true
			}
		}
	}
	return found, ok
}

// ListServiceProtocols returns the protocols that a port can have: the built-in ones and the operator's.
func (d *Deployment) ListServiceProtocols() []string {
	names := slices.DeleteFunc(adapters.ListNames(), d.definesProtocol)
	return append(names, sortKeys(d.Protocols)...)
}

// ListProtocols returns the protocols that decoys, personas and rules can name.
func (d *Deployment) ListProtocols() []string {
	return slices.DeleteFunc(d.ListServiceProtocols(), func(name string) bool { return d.GetDecoyProtocol(name) != name })
}

// GetDecoyProtocol returns the protocol whose decoys serve a port with protocolName.
func (d *Deployment) GetDecoyProtocol(protocolName string) string {
	if d.definesProtocol(protocolName) {
		return protocolName
	}
	return cmp.Or(adapters.GetDescriptor(protocolName).DecoyProtocol, protocolName)
}

func (d *Deployment) definesProtocol(name string) bool {
	_, isDefined := d.Protocols[name]
	return isDefined
}

func (d *Deployment) validateProtocols(v validator) {
	for _, name := range sortKeys(d.Protocols) {
		// A protocol that borrows another's decoys may be replaced, to give it decoys of its own.
		if adapters.GetDescriptor(name).DecoyProtocol == name {
			v.selectPath(name).reportf("protocol %q is built in and cannot be redefined", name)
		}
		if err := d.Protocols[name].Validate(); err != nil {
			v.selectPath(name).reportf("protocol %q: %w", name, err)
		}
	}
}

func (d *Deployment) validateServices(v validator) {
	if len(d.Services) == 0 {
		v.reportf("services has 0 entries, expected at least 1")
	}
	for index, service := range d.Services {
		service.validate(v.selectPath(index))
		for _, earlier := range d.Services[:index] {
			service.validateOverlap(v.selectPath(index), earlier)
		}
	}
}

func (s Service) validate(v validator) {
	if !s.Addresses.First.IsValid() {
		v.reportf("service has no addresses")
	}
	v.selectPath("persona").requirePersona(s.Persona)
	if len(s.Ports) == 0 {
		v.selectPath("ports").reportf("service has no ports")
	}
	for _, ports := range s.Ports.ListRanges() {
		v.selectPath("ports", ports).requireProtocol(v.deployment.GetDecoyProtocol(s.Ports[ports]))
	}
	s.Ports.validateOverlap(v.selectPath("ports"), s.Ports, s.Addresses, true)
}

// validateOverlap enforces one persona per address and one protocol per port.
func (s Service) validateOverlap(v validator, earlier Service) {
	if !s.Addresses.Contains(earlier.Addresses.First) && !earlier.Addresses.Contains(s.Addresses.First) {
		return
	}
	if s.Persona != earlier.Persona {
		v.selectPath("addresses").reportf("addresses %s overlap %s, which have persona %q", s.Addresses, earlier.Addresses, earlier.Persona)
	}
	s.Ports.validateOverlap(v.selectPath("ports"), earlier.Ports, earlier.Addresses, false)
}

// AddressRange is an inclusive range of addresses of one family. Its text is an
// address, a prefix, or two addresses joined by a hyphen.
type AddressRange struct {
	First, Last netip.Addr
}

// Contains reports whether address is in the range.
func (r AddressRange) Contains(address netip.Addr) bool {
	address = address.Unmap()
	return address.IsValid() && r.First.Compare(address) <= 0 && address.Compare(r.Last) <= 0
}

func (r AddressRange) String() string {
	if r.First == r.Last {
		return r.First.String()
	}
	return r.First.String() + "-" + r.Last.String()
}

// MarshalText implements encoding.TextMarshaler.
func (r AddressRange) MarshalText() ([]byte, error) { return []byte(r.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (r *AddressRange) UnmarshalText(text []byte) (err error) {
	*r, err = ParseAddressRange(string(text))
	return err
}

// ParseAddressRange parses the text of an AddressRange.
func ParseAddressRange(text string) (AddressRange, error) {
	if prefix, err := netip.ParsePrefix(text); err == nil {
		if prefix != prefix.Masked() {
			return AddressRange{}, fmt.Errorf("prefix %s has host bits set, expected %s", prefix, prefix.Masked())
		}
		return convertPrefix(prefix), nil
	}
	firstText, lastText, isRange := strings.Cut(text, "-")
	if !isRange {
		lastText = firstText
	}
	first, firstErr := netip.ParseAddr(strings.TrimSpace(firstText))
	last, lastErr := netip.ParseAddr(strings.TrimSpace(lastText))
	if firstErr != nil || lastErr != nil {
		return AddressRange{}, fmt.Errorf("%q is not an address, a prefix or a range FIRST-LAST", text)
	}
	if first.Is4() != last.Is4() || last.Less(first) {
		return AddressRange{}, fmt.Errorf("range %q must ascend within one address family", text)
	}
	return AddressRange{First: first, Last: last}, nil
}

func convertPrefix(prefix netip.Prefix) AddressRange {
	octets := prefix.Addr().AsSlice()
	for bit := prefix.Bits(); bit < 8*len(octets); bit++ {
		octets[bit/8] |= 0x80 >> (bit % 8)
	}
	last, _ := netip.AddrFromSlice(octets)
	return AddressRange{First: prefix.Addr(), Last: last}
}
