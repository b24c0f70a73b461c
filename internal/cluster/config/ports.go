package config

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
)

// PortRange is an inclusive range of TCP ports. Its text is a port, two joined by a hyphen, or "*" for all.
type PortRange struct {
	First, Last uint16
}

// AllPorts is the range "*".
var AllPorts = PortRange{First: 1, Last: math.MaxUint16}

// NewPort returns the range of one port.
func NewPort(port uint16) PortRange { return PortRange{First: port, Last: port} }

// Contains reports whether port is in the range.
func (r PortRange) Contains(port uint16) bool { return r.First <= port && port <= r.Last }

// IsSingle reports whether the range has one port.
func (r PortRange) IsSingle() bool { return r.First == r.Last }

func (r PortRange) containsRange(other PortRange) bool {
	return r.Contains(other.First) && r.Contains(other.Last)
}

func (r PortRange) String() string {
	switch {
	case r == AllPorts:
		return "*"
	case r.IsSingle():
		return strconv.Itoa(int(r.First))
	}
	return fmt.Sprintf("%d-%d", r.First, r.Last)
}

// MarshalText implements encoding.TextMarshaler.
func (r PortRange) MarshalText() ([]byte, error) { return []byte(r.String()), nil }

// MarshalYAML leaves a single port without quotes.
func (r PortRange) MarshalYAML() (any, error) {
	if r.IsSingle() {
		return r.First, nil
	}
	return r.String(), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (r *PortRange) UnmarshalText(text []byte) error {
	if string(text) == "*" {
		*r = AllPorts
		return nil
	}
	firstText, lastText, isRange := strings.Cut(string(text), "-")
	base := 10
	if !isRange {
		lastText, base = firstText, 0 // A single port is any integer of YAML.
	}
	first, firstErr := strconv.ParseUint(strings.TrimSpace(firstText), base, 16)
	last, lastErr := strconv.ParseUint(strings.TrimSpace(lastText), base, 16)
	if firstErr != nil || lastErr != nil || first == 0 || last < first {
		return fmt.Errorf(`port is %q, expected 1 to 65535, an ascending range FIRST-LAST of those, or "*"`, text)
	}
	*r = PortRange{First: uint16(first), Last: uint16(last)}
	return nil
}

// Ports maps ranges to the names of their protocols. Of nested ranges, the innermost applies.
type Ports map[PortRange]string

// ListRanges returns the keys by their first port, inner ones first.
func (p Ports) ListRanges() []PortRange {
	return slices.SortedFunc(maps.Keys(p), func(a, b PortRange) int { return cmp.Or(cmp.Compare(a.First, b.First), cmp.Compare(a.Last, b.Last)) })
}

// validateOverlap reports each range for which earlier has one that is equal, or that overlaps it in part.
func (p Ports) validateOverlap(v validator, earlier Ports, earlierAddresses AddressRange, allowsEqual bool) {
	for _, ports := range p.ListRanges() {
		for other := range earlier {
			switch {
			case ports == other && !allowsEqual:
				v.selectPath(ports).reportf("port %s is already defined for addresses %s", ports, earlierAddresses)
			case ports.First > other.Last || other.First > ports.Last || ports.containsRange(other) || other.containsRange(ports):
			case !allowsEqual || other.First < ports.First:
				v.selectPath(ports).reportf("ports %s overlap %s of addresses %s in part, expected one range inside the other", ports, other, earlierAddresses)
			}
		}
	}
}
