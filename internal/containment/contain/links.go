package contain

import (
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/netip"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netns"
	"golang.org/x/sys/unix"

	"decoysplice/internal/dataplane/namespace"
)

// linkSet is the interfaces of one network namespace.
type linkSet struct {
	handle    *netlink.Handle // nil until open has succeeded
	namespace netns.NsHandle
}

// open selects the namespace of the calling thread.
func (s *linkSet) open() (err error) {
	if s.namespace, err = netns.GetFromPath("/proc/thread-self/ns/net"); err != nil {
		return fmt.Errorf("open the network namespace: %w", err)
	}
	if s.handle, err = netlink.NewHandle(unix.NETLINK_ROUTE); err != nil {
		return errors.Join(fmt.Errorf("connect to rtnetlink: %w", err), s.namespace.Close())
	}
	return nil
}

func (s *linkSet) close() {
	if s.handle != nil {
		s.handle.Close()
		s.namespace.Close()
	}
}

// maxAliasSize is the kernel's limit.
const maxAliasSize = 255

// savedAddress is an element of the JSON array in an interface's alias. A move to another
// namespace deletes the addresses and keeps the alias, so a crash at any step loses nothing.
type savedAddress struct {
	Local netip.Prefix `json:"local"`
	Peer  netip.Prefix `json:"peer,omitzero"`
}

func parseAlias(alias string) (addresses []savedAddress) {
	if json.Unmarshal([]byte(alias), &addresses) != nil {
		return nil
	}
	return addresses
}

// parsePrefix returns the zero value for nil.
func parsePrefix(network *net.IPNet) netip.Prefix {
	prefix, _ := netip.ParsePrefix(network.String())
	return prefix
}

// moveInterface returns device as target has it: down, and without addresses or a master.
func (s *linkSet) moveInterface(device netlink.Link, target *linkSet) (netlink.Link, error) {
	name := device.Attrs().Name
	err := s.saveAddresses(device)
	if err == nil {
		err = s.handle.LinkSetNsFd(device, int(target.namespace))
	}
	if err != nil {
		return nil, fmt.Errorf("move interface %s to another network namespace: %w", name, err)
	}
	return target.handle.LinkByName(name)
}

func (s *linkSet) saveAddresses(device netlink.Link) error {
	current, err := s.handle.AddrList(device, unix.AF_INET)
	switch {
	case err != nil:
		return err
	case len(current) == 0 && len(parseAlias(device.Attrs().Alias)) == 0:
		return errors.New("it has no IPv4 address")
	case len(current) == 0:
		return nil
	}
	var addresses []savedAddress
	for _, address := range current {
		addresses = append(addresses, savedAddress{Local: parsePrefix(address.IPNet), Peer: parsePrefix(address.Peer)})
	}
	alias, err := json.Marshal(addresses)
	if err != nil {
		return err
	}
	if len(alias) > maxAliasSize {
		return fmt.Errorf("its %d IPv4 addresses take %d bytes of its alias, expected at most %d: remove some", len(addresses), len(alias), maxAliasSize)
	}
	return s.handle.LinkSetAlias(device, string(alias))
}

// restoreAddresses gives device its saved addresses, unless it has an address.
func (s *linkSet) restoreAddresses(device netlink.Link) error {
	current, err := s.handle.AddrList(device, unix.AF_INET)
	if err != nil || len(current) > 0 {
		return err
	}
	for _, saved := range parseAlias(device.Attrs().Alias) {
		address := &netlink.Addr{IPNet: namespace.ConvertPrefix(saved.Local)}
		if saved.Peer.IsValid() {
			address.Peer = namespace.ConvertPrefix(saved.Peer)
		}
		if err := s.handle.AddrAdd(device, address); err != nil {
			return fmt.Errorf("add the address %s to interface %s: %w", saved.Local, device.Attrs().Name, err)
		}
	}
	return nil
}
