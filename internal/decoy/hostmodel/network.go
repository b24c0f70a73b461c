package hostmodel

import (
	"crypto/sha256"
	"net"
	"net/netip"
)

// Network is the configuration of the interface that has a public address.
type Network struct {
	// Prefix holds the address and the length of its subnet.
	Prefix  netip.Prefix
	Gateway netip.Addr
}

// DeriveNetwork returns the configuration for address.
func DeriveNetwork(address netip.Addr) Network {
	prefix := netip.PrefixFrom(address, 24)
	if address.Is6() {
		prefix = netip.PrefixFrom(address, 64)
	}
	gateway := prefix.Masked().Addr().Next()
	if gateway == address {
		gateway = ReplaceLastByte(address, 254)
	}
	return Network{prefix, gateway}
}

// ReplaceLastByte returns another address in the subnet of address.
func ReplaceLastByte(address netip.Addr, value byte) netip.Addr {
	octets := address.As16()
	octets[len(octets)-1] = value
	return netip.AddrFrom16(octets).Unmap()
}

// DeriveHardwareAddress returns the MAC address of the interface that has address.
func DeriveHardwareAddress(address netip.Addr) net.HardwareAddr {
	digest := sha256.Sum256(address.AsSlice())
	return append(net.HardwareAddr{0x52, 0x54, 0x00}, digest[:3]...)
}

// DeriveLinkLocalAddress returns the IPv6 address that EUI-64 gives the interface that has address.
func DeriveLinkLocalAddress(address netip.Addr) netip.Addr {
	mac := DeriveHardwareAddress(address)
	return netip.AddrFrom16([16]byte{0xfe, 0x80, 8: mac[0] ^ 2, mac[1], mac[2], 0xff, 0xfe, mac[3], mac[4], mac[5]})
}
