package labtest

import (
	"errors"
	"fmt"
	"net"
	"os"
	"testing"

	"github.com/vishvananda/netlink"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/dataplane/namespace"
)

// CreateHosts returns network namespaces that stand for hosts, with 10.9.0.1 and
// up on eth0, and one for the Ethernet bridge between them. It needs root.
func CreateHosts(t testing.TB, hostCount int) (ethernet *os.File, hosts []*os.File) {
	t.Helper()
	createNamespace := func() *os.File {
		file, err := namespace.Create()
		testenv.RequireNoError(t, err)
		t.Cleanup(func() { file.Close() })
		if namespace.SupportsIPv6() {
			testenv.RequireNoError(t, namespace.Run(file, func() error { return namespace.WriteSysctls(map[string]string{"ipv6/conf/default/disable_ipv6": "1"}) }))
		}
		return file
	}
	ethernet = createNamespace()
	bridge := &netlink.Bridge{LinkAttrs: netlink.LinkAttrs{Name: "ethernet", Flags: net.FlagUp}}
	testenv.RequireNoError(t, namespace.Run(ethernet, func() error { return netlink.LinkAdd(bridge) }))
	for index := range hostCount {
		host := createNamespace()
		port := netlink.NewVeth(netlink.LinkAttrs{Name: fmt.Sprint("port", index), Flags: net.FlagUp, MasterIndex: bridge.Index})
		port.PeerName, port.PeerNamespace = "eth0", netlink.NsFd(host.Fd())
		testenv.RequireNoError(t, namespace.Run(ethernet, func() error { return netlink.LinkAdd(port) }))
		testenv.RequireNoError(t, namespace.Run(host, func() error {
			link := &netlink.Device{LinkAttrs: netlink.LinkAttrs{Name: port.PeerName}}
			address := &net.IPNet{IP: net.IP{10, 9, 0, byte(index + 1)}, Mask: net.CIDRMask(24, 32)}
			return errors.Join(netlink.AddrAdd(link, &netlink.Addr{IPNet: address}), netlink.LinkSetUp(link))
		}))
		hosts = append(hosts, host)
	}
	return ethernet, hosts
}
