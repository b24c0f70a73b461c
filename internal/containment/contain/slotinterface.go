package contain

import (
	"errors"
	"fmt"
	"net/netip"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"decoysplice/internal/dataplane/namespace"
	"decoysplice/internal/decoy/hostmodel"
)

// AddInterface gives a bound slot an eth0 with its public address. The device
// has no peer and discards all frames, and the local routes take precedence over
// its routes, so it changes only what the slot's programs list.
func (s *Slot) AddInterface() error {
	address := s.binding.Load().Target.Addr().Unmap()
	network := hostmodel.DeriveNetwork(address)
	prefix, gateway := network.Prefix, network.Gateway
	return namespace.Run(s.namespace, func() error {
		device, err := addDiscardingDevice(address)
		if err != nil {
			return err
		}
		// The kernel keeps the local and main IPv4 tables in one trie, in which the
		// subnet would be a longer match than the local default route.
		if err := addLocalRoute(prefix.Masked()); err != nil {
			return err
		}
		return errors.Join(netlink.LinkSetARPOn(device), netlink.LinkSetMulticastOn(device),
			netlink.LinkSetIP6AddrGenMode(device, noGeneratedAddress), netlink.LinkSetUp(device),
			addLinkLocalAddress(device, address),
			netlink.AddrAdd(device, &netlink.Addr{IPNet: namespace.ConvertPrefix(prefix), Flags: unix.IFA_F_NODAD}),
			netlink.RouteAdd(&netlink.Route{LinkIndex: device.Attrs().Index, Gw: gateway.AsSlice()}),
			// Without it, the observer would see only the ARP requests of a socket that is bound to the device.
			netlink.NeighSet(&netlink.Neigh{
				LinkIndex: device.Attrs().Index, State: netlink.NUD_PERMANENT, IP: gateway.AsSlice(), HardwareAddr: hostmodel.DeriveHardwareAddress(gateway),
			}))
	})
}

// addDiscardingDevice uses whichever of two equivalent drivers the kernel has.
func addDiscardingDevice(address netip.Addr) (device netlink.Link, err error) {
	attributes := netlink.LinkAttrs{Name: "eth0", TxQLen: 1000, HardwareAddr: hostmodel.DeriveHardwareAddress(address)}
	for _, device = range []netlink.Link{&netlink.Dummy{LinkAttrs: attributes}, &netlink.Ifb{LinkAttrs: attributes}} {
		if err = netlink.LinkAdd(device); err == nil {
			return device, nil
		}
	}
	return nil, fmt.Errorf("add eth0 as a dummy or ifb device: %w", err)
}

// noGeneratedAddress is IN6_ADDR_GEN_MODE_NONE.
const noGeneratedAddress = 1

// addLinkLocalAddress adds the address that the kernel would, which would at first be listed as tentative.
func addLinkLocalAddress(device netlink.Link, address netip.Addr) error {
	prefix := netip.PrefixFrom(hostmodel.DeriveLinkLocalAddress(address), 64)
	return netlink.AddrAdd(device, &netlink.Addr{IPNet: namespace.ConvertPrefix(prefix), Flags: unix.IFA_F_NODAD})
}
