package sinkhole

import (
	"context"
	"errors"
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// allowAnyAddress is needed for IPv6, where a local route does not suffice to bind an address.
// SO_REUSEPORT shares the port with a slot's imitated server, which has the same user.
func allowAnyAddress(_, _ string, raw syscall.RawConn) error {
	return controlSocket(raw, func(descriptor int) error {
		return errors.Join(unix.SetsockoptInt(descriptor, unix.SOL_IP, unix.IP_FREEBIND, 1), unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1))
	})
}

func controlSocket(raw syscall.RawConn, control func(descriptor int) error) (err error) {
	if rawErr := raw.Control(func(descriptor uintptr) { err = control(int(descriptor)) }); rawErr != nil {
		return rawErr
	}
	return err
}

// openConnectedSocket returns a UDP socket at endpoint.Address that receives from every port of endpoint.Source.
// net.Dial would not permit replies to those ports.
func openConnectedSocket(endpoint Endpoint) (*net.UDPConn, error) {
	// SO_REUSEPORT shares the address with the sockets for other sources, but not with a slot's own server.
	settings := net.ListenConfig{Control: func(network, address string, raw syscall.RawConn) error {
		return errors.Join(allowAnyAddress(network, address, raw),
			controlSocket(raw, func(descriptor int) error {
				return unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1)
			}))
	}}
	conn, err := settings.ListenPacket(context.Background(), "udp", endpoint.Address.String())
	if err != nil {
		return nil, err
	}
	var peer unix.Sockaddr = &unix.SockaddrInet6{Addr: endpoint.Source.As16()}
	if endpoint.Source.Is4() {
		peer = &unix.SockaddrInet4{Addr: endpoint.Source.As4()}
	}
	socket := conn.(*net.UDPConn)
	raw, err := socket.SyscallConn()
	if err == nil {
		err = controlSocket(raw, func(descriptor int) error { return unix.Connect(descriptor, peer) })
	}
	if err != nil {
		return nil, errors.Join(err, socket.Close())
	}
	return socket, nil
}
