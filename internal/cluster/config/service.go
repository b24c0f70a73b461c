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
	// Ports maps each port to the name of its protocol.
	Ports map[uint16]string `yaml:"ports" json:"ports"`
}

// FindService returns the persona and protocol that answer on target.
func (d *Deployment) FindService(target netip.AddrPort) (persona, protocol string, ok bool) {
	for _, service := range d.Services {
		if protocol, ok := service.Ports[target.Port()]; ok && service.Addresses.Contains(target.Addr()) {
			return service.Persona, protocol, true
		}
	}
	return "", "", false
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
	for _, port := range sortKeys(s.Ports) {
		if port == 0 {
			v.selectPath("ports", port).reportf("port is 0, expected 1 to 65535")
		}
		v.selectPath("ports", port).requireProtocol(v.deployment.GetDecoyProtocol(s.Ports[port]))
	}
}

// validateOverlap enforces one persona per address and one protocol per port.
func (s Service) validateOverlap(v validator, earlier Service) {
	if !s.Addresses.Contains(earlier.Addresses.First) && !earlier.Addresses.Contains(s.Addresses.First) {
		return
	}
	if s.Persona != earlier.Persona {
		v.selectPath("addresses").reportf("addresses %s overlap %s, which have persona %q", s.Addresses, earlier.Addresses, earlier.Persona)
	}
	for _, port := range sortKeys(s.Ports) {
		if _, ok := earlier.Ports[port]; ok {
			v.selectPath("ports", port).reportf("port %d is already defined for addresses %s", port, earlier.Addresses)
		}
	}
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
