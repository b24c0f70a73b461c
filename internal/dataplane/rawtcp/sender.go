package rawtcp

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"decoysplice/internal/dataplane/namespace"
)

// Route selects how packets leave the host. The zero value is ordinary routing.
type Route struct {
	Device string
	Mark   uint32
	// Priority is the SO_PRIORITY of the packets.
	Priority int
}

// BindTransparently makes the socket fd use the route, with any local address.
func (r Route) BindTransparently(fd int) error {
	return errors.Join(unix.SetsockoptInt(fd, unix.SOL_IP, unix.IP_TRANSPARENT, 1),
		unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_MARK, int(r.Mark)), unix.BindToDevice(fd, r.Device))
}

// Sender sends segments with any source address. It is safe for concurrent use.
type Sender struct{ ipv4, ipv6 net.PacketConn }

var packetBuffers = sync.Pool{New: func() any { return new([]byte) }}

// OpenSender needs CAP_NET_RAW. Send needs no capability.
func OpenSender(route Route) (*Sender, error) {
	config := net.ListenConfig{Control: func(_, _ string, socket syscall.RawConn) error {
		return Control(socket, func(fd int) error {
			return errors.Join(unix.BindToDevice(fd, route.Device),
				unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_MARK, int(route.Mark)),
				unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_PRIORITY, route.Priority))
		})
	}}
	s := &Sender{}
	var err error
	if s.ipv4, err = config.ListenPacket(context.Background(), fmt.Sprint("ip4:", unix.IPPROTO_RAW), ""); err != nil {
		return nil, fmt.Errorf("open a raw socket, which needs CAP_NET_RAW: %w", err)
	}
	if namespace.SupportsIPv6() {
		if s.ipv6, err = config.ListenPacket(context.Background(), fmt.Sprint("ip6:", unix.IPPROTO_RAW), ""); err != nil {
			return nil, errors.Join(err, s.ipv4.Close())
		}
	}
	return s, nil
}

// Send sends segment, which must fit the route's MTU. The system call bypasses the
// Go scheduler, which would move the processor to another thread during it.
func (s *Sender) Send(segment Segment) error {
	socket, destination := s.ipv6, segment.Destination.Addr()
	address, addressSize := unsafe.Pointer(&unix.RawSockaddrInet6{Family: unix.AF_INET6, Addr: destination.As16()}), unix.SizeofSockaddrInet6
	if destination.Is4() {
		socket = s.ipv4
		address, addressSize = unsafe.Pointer(&unix.RawSockaddrInet4{Family: unix.AF_INET, Addr: destination.As4()}), unix.SizeofSockaddrInet4
	}
	raw, err := socket.(syscall.Conn).SyscallConn()
	if err != nil {
		return err
	}
	buffer := packetBuffers.Get().(*[]byte)
	defer packetBuffers.Put(buffer)
	*buffer = segment.Encode(*buffer)
	var errno unix.Errno
	err = raw.Write(func(fd uintptr) bool {
		_, _, errno = unix.RawSyscall6(unix.SYS_SENDTO, fd, uintptr(unsafe.Pointer(&(*buffer)[0])), uintptr(len(*buffer)), 0, uintptr(address), uintptr(addressSize))
		return errno != unix.EAGAIN
	})
	if err == nil && errno != 0 {
		return os.NewSyscallError("sendto", errno)
	}
	return err
}

// Close closes the raw sockets.
func (s *Sender) Close() error {
	if s.ipv6 == nil {
		return s.ipv4.Close()
	}
	return errors.Join(s.ipv4.Close(), s.ipv6.Close())
}
