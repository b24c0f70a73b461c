package lab

import (
	"encoding/binary"
	"net"
	"net/netip"
)

// The lab's address plan. No address is routed outside its namespaces.
var (
	// SourcePrefix and SourcePrefix6 are local to the attacker's namespace.
	SourcePrefix  = netip.MustParsePrefix("198.18.0.0/15")
	SourcePrefix6 = netip.MustParsePrefix("2001:db8:a::/64")

	publicPrefix     = netip.MustParsePrefix("100.64.0.0/16")
	publicPrefix6    = netip.MustParsePrefix("2001:db8:64::/64")
	internetPrefix   = netip.MustParsePrefix("192.0.2.0/24")
	managementPrefix = netip.MustParsePrefix("10.200.0.0/16")
	// Each host's operator namespace has an address above those of the nodes.
	operatorBase = netip.MustParseAddr("10.200.240.0")
	// Each decoy host's link is a /30.
	decoyLinkBase = netip.MustParseAddr("10.201.0.0")
	// Each link to the internet namespace is a /30 and a /126.
	internetLinkBase  = netip.MustParseAddr("10.202.0.0")
	internetLinkBase6 = netip.MustParseAddr("2001:db8:202::")
)

const (
	nodePort  = 7400
	decoyPort = 7500
	// DefaultHostTunnelPort is the default of Options.HostTunnelPort.
	DefaultHostTunnelPort = 4790
)

func offsetAddress(base netip.Addr, offset int) netip.Addr {
	octets := base.AsSlice()
	low := octets[len(octets)-4:]
	binary.BigEndian.PutUint32(low, binary.BigEndian.Uint32(low)+uint32(offset))
	address, _ := netip.AddrFromSlice(octets)
	return address
}

// getLinkAddresses returns the router's and the other end's address on the
// point-to-point link with the given index.
func getLinkAddresses(base netip.Addr, index int) (router, other netip.Addr) {
	return offsetAddress(base, 4*index+1), offsetAddress(base, 4*index+2)
}

func getLinkPrefix(address netip.Addr) netip.Prefix {
	return netip.PrefixFrom(address, address.BitLen()-2)
}

// GetOperatorAddress returns the address of a host's operator namespace.
func GetOperatorAddress(hostIndex int) netip.Addr { return offsetAddress(operatorBase, hostIndex+1) }

// getHardwareAddress derives the MAC address from a management address, so that
// hosts need no broadcasts to find each other's nodes.
func getHardwareAddress(address netip.Addr) net.HardwareAddr {
	return append([]byte{0x02, 0x1a}, address.AsSlice()...)
}
