package config

import (
	"net/netip"
	"time"
)

// maxInterfaceNameLength is the kernel's IFNAMSIZ without the terminator.
const maxInterfaceNameLength = 15

// MinimumMTU is the least that IPv6 allows.
const MinimumMTU = 1280

// Switch is a node that steers attackers' flows to proxies.
type Switch struct {
	Node `yaml:",inline"`
	// Uplink is the interface on which attackers' packets arrive and leave.
	Uplink string `yaml:"uplink"`
}

func (s *Switch) validate(v validator) {
	if s.Uplink == "" || len(s.Uplink) > maxInterfaceNameLength {
		v.selectPath("uplink").reportf("uplink is %q, expected an interface name of 1 to %d bytes", s.Uplink, maxInterfaceNameLength)
	}
}

// Steering holds what switches and proxies must agree on.
type Steering struct {
	// TunnelPort is the UDP port of the VXLAN tunnels.
	TunnelPort uint16 `yaml:"tunnel_port,omitempty"`
	// MTU is the largest packet exchanged with an attacker, who sees it as the MSS.
	MTU uint16 `yaml:"mtu,omitempty"`
	// EvictionTimeout is how long a proxy may be silent before its established
	// flows are reset. A proxy whose process has exited is evicted at once.
	EvictionTimeout time.Duration `yaml:"eviction_timeout,omitempty"`
	// LossTimeout replaces EvictionTimeout if not even the proxy's kernel answers.
	LossTimeout time.Duration `yaml:"loss_timeout,omitempty"`
}

var defaultSteering = Steering{TunnelPort: 4789, MTU: 1500, EvictionTimeout: 30 * time.Second, LossTimeout: 1200 * time.Millisecond}

func (s Steering) validate(v validator) {
	if s.TunnelPort == 0 {
		v.selectPath("tunnel_port").reportf("tunnel_port is 0, expected 1 to 65535")
	}
	if s.MTU < MinimumMTU {
		v.selectPath("mtu").reportf("mtu is %d, expected at least %d", s.MTU, MinimumMTU)
	}
	if s.EvictionTimeout < time.Second {
		v.selectPath("eviction_timeout").reportf("eviction_timeout is %s, expected at least 1s", s.EvictionTimeout)
	}
	if s.LossTimeout < time.Second {
		v.selectPath("loss_timeout").reportf("loss_timeout is %s, expected at least 1s", s.LossTimeout)
	}
}

// GetTunnelID reduces the address of a switch or proxy to 24 bits. The ids of a
// valid deployment are distinct.
func GetTunnelID(address netip.Addr) uint32 {
	const largestPrime = 1<<24 - 3
	var id uint32
	for _, octet := range address.AsSlice() {
		id = (id<<8 | uint32(octet)) % largestPrime
	}
	return id
}

// validateTunnelEndpoints checks that each switch and proxy can own a tunnel
// device, which takes all tunnel packets of its IP address.
func (d *Deployment) validateTunnelEndpoints(v validator) {
	owners := map[uint32]Node{}
	var first netip.Addr
	validateEndpoints := func(key string, nodes []Node) {
		for index, node := range nodes {
			ip, position := node.Address.Addr(), v.selectPath(key, index, "address")
			if !ip.IsValid() {
				continue
			}
			if owner, ok := owners[GetTunnelID(ip)]; ok && owner.Address.Addr() == ip {
				position.reportf("IP address %s is also that of %q: each switch and proxy needs its own machine or network namespace", ip, owner.Name)
			} else if ok {
				position.reportf("IP address %s has the same tunnel id as %s of %q: change either address", ip, owner.Address.Addr(), owner.Name)
			}
			owners[GetTunnelID(ip)] = node
			if !first.IsValid() {
				first = ip
			}
			if ip.Is4() != first.Is4() {
				position.reportf("IP addresses %s and %s differ in family: all switches and proxies need the same one", ip, first)
			}
		}
	}
	validateEndpoints("switches", listNodes(d.Switches))
	validateEndpoints("proxies", listNodes(d.Proxies))
}
