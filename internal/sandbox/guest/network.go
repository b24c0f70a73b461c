package guest

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"syscall"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"decoysplice/internal/sandbox/control"
)

const loopbackIndex = 1

func raiseLoopback() error {
	return netlink.LinkSetUp(&netlink.Device{LinkAttrs: netlink.LinkAttrs{Index: loopbackIndex}})
}

func addLocalRoutes(flow control.Flow) error {
	for _, address := range []netip.Addr{flow.Source.Addr(), flow.Target.Addr()} {
		err := netlink.RouteReplace(&netlink.Route{
			Dst:       netlink.NewIPNet(address.Unmap().AsSlice()),
			LinkIndex: loopbackIndex,
			Table:     unix.RT_TABLE_LOCAL,
			Type:      unix.RTN_LOCAL,
			Scope:     unix.RT_SCOPE_HOST,
		})
		if err != nil {
			return fmt.Errorf("add local route for %s: %w", address, err)
		}
	}
	return nil
}

// dialFlow returns the client socket of flow. A second connection of the same
// flow gets another source port.
func dialFlow(flow control.Flow) ([]*os.File, error) {
	source := net.TCPAddrFromAddrPort(flow.Source)
	dialer := net.Dialer{LocalAddr: source, Timeout: time.Second, KeepAlive: -1, Control: allowNonlocalBind}
	conn, err := dialer.Dial("tcp", flow.Target.String())
	if errors.Is(err, unix.EADDRINUSE) || errors.Is(err, unix.EACCES) {
		source.Port = 0
		conn, err = dialer.Dial("tcp", flow.Target.String())
	}
	// Adding a route takes a host-wide lock, which each namespace's teardown holds.
	if errors.Is(err, unix.ENETUNREACH) {
		if err = addLocalRoutes(flow); err == nil {
			conn, err = dialer.Dial("tcp", flow.Target.String())
		}
	}
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	file, err := conn.(*net.TCPConn).File()
	if err != nil {
		return nil, err
	}
	return []*os.File{file}, nil
}

// allowNonlocalBind is needed for IPv6, where a local route does not suffice.
func allowNonlocalBind(_, _ string, socket syscall.RawConn) error {
	var optionErr error
	err := socket.Control(func(descriptor uintptr) {
		optionErr = unix.SetsockoptInt(int(descriptor), unix.SOL_IP, unix.IP_FREEBIND, 1)
	})
	return errors.Join(err, optionErr)
}
