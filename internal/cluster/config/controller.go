package config

import (
	"cmp"
	"net/netip"
	"slices"
)

// Controller is a member of the control plane.
type Controller struct {
	Node `yaml:",inline"`
	// PeerPort carries replication between controllers. It defaults to the port
	// of Address plus one.
	PeerPort uint16 `yaml:"peer_port,omitempty"`
}

// PeerAddress returns where the other controllers reach this one's etcd.
func (c Controller) PeerAddress() netip.AddrPort {
	return netip.AddrPortFrom(c.Address.Addr(), c.PeerPort)
}

// MergeControllers returns preferred, followed by the controllers of others that have another address.
func MergeControllers(preferred, others []Controller) []Controller {
	merged := slices.Clone(preferred)
	for _, other := range others {
		if !slices.ContainsFunc(preferred, func(node Controller) bool { return node.Address == other.Address }) {
			merged = append(merged, other)
		}
	}
	return merged
}

func (c *Controller) validate(v validator) {
	c.PeerPort = cmp.Or(c.PeerPort, c.Address.Port()+1)
	if c.PeerPort == 0 {
		v.selectPath("address").reportf("controller %q listens on port 65535 and needs a peer_port", c.Name)
	}
}
