package guest

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"

	"decoysplice/internal/decoy/sandbox/control"
)

const loopbackIndex = 1

// sendRouteRequest sends one rtnetlink message and waits for its acknowledgment.
// A netlink library would add package net to the start of every guest.
func sendRouteRequest(messageType, flags uint16, body []byte) error {
	socket, err := openSocketUnintercepted(unix.AF_NETLINK, unix.SOCK_RAW|unix.SOCK_CLOEXEC, unix.NETLINK_ROUTE)
	if err != nil {
		return os.NewSyscallError("socket", err)
	}
	defer unix.Close(socket)
	message := append(make([]byte, unix.SizeofNlMsghdr), body...)
	binary.NativeEndian.PutUint32(message, uint32(len(message)))
	binary.NativeEndian.PutUint16(message[4:], messageType)
	binary.NativeEndian.PutUint16(message[6:], flags|unix.NLM_F_REQUEST|unix.NLM_F_ACK)
	if _, err := unix.Write(socket, message); err != nil {
		return err
	}
	var acknowledgment [unix.SizeofNlMsghdr + 4]byte // the rest is discarded
	if _, err := unix.Read(socket, acknowledgment[:]); err != nil {
		return err
	}
	if code := int32(binary.NativeEndian.Uint32(acknowledgment[unix.SizeofNlMsghdr:])); code != 0 {
		return unix.Errno(-code)
	}
	return nil
}

func raiseLoopback() error {
	var body []byte
	for _, field := range []uint32{0, loopbackIndex, unix.IFF_UP, unix.IFF_UP} { // struct ifinfomsg
		body = binary.NativeEndian.AppendUint32(body, field)
	}
	return os.NewSyscallError("raise the loopback interface", sendRouteRequest(unix.RTM_NEWLINK, 0, body))
}

func addLocalRoute(address netip.Addr) error {
	family, _ := convertAddress(netip.AddrPortFrom(address, 0))
	body := []byte{ // struct rtmsg
		byte(family), byte(address.BitLen()), 0, 0, unix.RT_TABLE_LOCAL, unix.RTPROT_BOOT, unix.RT_SCOPE_HOST, unix.RTN_LOCAL, 0, 0, 0, 0,
	}
	for kind, value := range map[uint16][]byte{unix.RTA_DST: address.AsSlice(), unix.RTA_OIF: binary.NativeEndian.AppendUint32(nil, loopbackIndex)} {
		body = binary.NativeEndian.AppendUint16(body, uint16(unix.SizeofRtAttr+len(value)))
		body = append(binary.NativeEndian.AppendUint16(body, kind), value...)
	}
	if err := sendRouteRequest(unix.RTM_NEWROUTE, unix.NLM_F_CREATE|unix.NLM_F_REPLACE, body); err != nil {
		return fmt.Errorf("add local route for %s: %w", address, err)
	}
	return nil
}

func convertAddress(address netip.AddrPort) (family int, converted unix.Sockaddr) {
	if ip := address.Addr().Unmap(); ip.Is4() {
		return unix.AF_INET, &unix.SockaddrInet4{Addr: ip.As4(), Port: int(address.Port())}
	}
	return unix.AF_INET6, &unix.SockaddrInet6{Addr: address.Addr().As16(), Port: int(address.Port())}
}

// dialFlow returns the client socket of flow. A second connection of the same
// flow gets another source port.
func dialFlow(flow control.Dial) (control.Reply, error) {
	socket, err := connectSocket(flow)
	if errors.Is(err, unix.EADDRINUSE) || errors.Is(err, unix.EACCES) {
		flow.Source = netip.AddrPortFrom(flow.Source.Addr(), 0)
		socket, err = connectSocket(flow)
	}
	// Adding a route takes a host-wide lock, which each namespace's teardown holds.
	if errors.Is(err, unix.ENETUNREACH) {
		if err = errors.Join(addLocalRoute(flow.Source.Addr().Unmap()), addLocalRoute(flow.Target.Addr().Unmap())); err == nil {
			socket, err = connectSocket(flow)
		}
	}
	if err != nil {
		return control.Reply{}, fmt.Errorf("connect from %s to %s: %w", flow.Source, flow.Target, err)
	}
	return control.Reply{Descriptors: []int{socket}}, nil
}

// connectSocket does not block. On loopback the handshake is complete or refused
// when connect returns, unless the server's backlog is full.
func connectSocket(flow control.Dial) (_ int, err error) {
	_, source := convertAddress(flow.Source)
	family, _ := convertAddress(flow.Target)
	socket, err := openSocketUnintercepted(family, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return -1, err
	}
	defer func() {
		if err != nil {
			unix.Close(socket)
		}
	}()
	// For IPv6, a local route does not suffice to bind an address.
	if err := errors.Join(unix.SetsockoptInt(socket, unix.SOL_IP, unix.IP_FREEBIND, 1), unix.Bind(socket, source)); err != nil {
		return -1, err
	}
	if err := connectUnintercepted(socket, flow.Target); !errors.Is(err, unix.EINPROGRESS) {
		return socket, err
	}
	code, err := unix.GetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_ERROR)
	if code != 0 {
		err = unix.Errno(code)
	}
	return socket, err
}

// connectUnintercepted passes exemptionMark.
func connectUnintercepted(socket int, target netip.AddrPort) error {
	family, _ := convertAddress(target)
	address := binary.BigEndian.AppendUint16(binary.NativeEndian.AppendUint16(nil, uint16(family)), target.Port())
	if family == unix.AF_INET {
		address = slices.Concat(address, target.Addr().Unmap().AsSlice(), make([]byte, 8))
	} else {
		address = slices.Concat(address, make([]byte, 4), target.Addr().AsSlice(), make([]byte, 4))
	}
	if _, _, errno := unix.Syscall6(unix.SYS_CONNECT, uintptr(socket), uintptr(unsafe.Pointer(&address[0])), uintptr(len(address)), exemptionMark, 0, 0); errno != 0 {
		return errno
	}
	return nil
}

// listenForSSH returns a socket like sshd's for each address family of the kernel.
func listenForSSH() (sockets []int) {
	const port, backlog = 22, 128
	for _, address := range []netip.Addr{netip.IPv4Unspecified(), netip.IPv6Unspecified()} {
		family, local := convertAddress(netip.AddrPortFrom(address, port))
		socket, err := unix.Socket(family, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
		if address.Is6() {
			err = errors.Join(err, unix.SetsockoptInt(socket, unix.SOL_IPV6, unix.IPV6_V6ONLY, 1))
		}
		err = errors.Join(err, unix.Bind(socket, local), unix.Listen(socket, backlog))
		if err != nil {
			unix.Close(socket)
			continue
		}
		sockets = append(sockets, socket)
	}
	return sockets
}
