package sinkhole

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"time"

	"github.com/miekg/dns"
	"golang.org/x/net/ipv4"
	"golang.org/x/net/ipv6"
	"golang.org/x/sys/unix"

	"decoysplice/internal/decoy/fakeserver"
)

const acceptRetryDelay = 100 * time.Millisecond

// OtherPorts is the Port of the service to which all remaining TCP ports are redirected.
const OtherPorts = 0

// Service is a permanent listener.
type Service struct {
	// Transport is an IP protocol number.
	Transport byte
	Port      uint16
}

// Services lists the listeners of Listen. The usual ports have their own, so that a port scan cannot take their connections.
var Services = []Service{
	{unix.IPPROTO_UDP, fakeserver.DNSPort}, {unix.IPPROTO_TCP, fakeserver.DNSPort}, {unix.IPPROTO_TCP, 80}, {unix.IPPROTO_TCP, 25}, {unix.IPPROTO_TCP, OtherPorts},
}

// Listen starts a sinkhole on all addresses of the calling thread's network
// namespace.
func Listen(options Options) (*Server, error) {
	s := NewServer(options)
	for _, service := range Services {
		if err := s.startService(service); err != nil {
			s.Close()
			return nil, fmt.Errorf("start the sinkhole: %w", err)
		}
	}
	return s, nil
}

func (s *Server) startService(service Service) error {
	port := int(service.Port + s.options.PortOffset)
	if service.Transport == unix.IPPROTO_UDP {
		conn, err := net.ListenUDP("udp", &net.UDPAddr{Port: port})
		if err == nil {
			enablePacketInfo(conn)
			s.startWorker(conn, func() { s.answerDatagrams(conn) })
		}
		return err
	}
	listener, err := listenTCP(net.ListenConfig{}, fmt.Sprint(":", port))
	if err == nil {
		s.startWorker(listener, func() { s.acceptConnections(listener) })
	}
	return err
}

func (s *Server) acceptConnections(listener *net.TCPListener) {
	// Further connections wait in the kernel's backlog.
	for connections := newConnectionSet(s.options.ConnectionLimit); connections.tokens.acquireToken(s.ctx); {
		conn, err := listener.AcceptTCP()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			connections.tokens.releaseToken()
			time.Sleep(acceptRetryDelay)
			continue
		}
		s.startConnection(conn, getOriginalDestination(conn), connections)
	}
}

// getOriginalDestination returns the address that the client dialed, also if
// the connection was redirected.
func getOriginalDestination(conn *net.TCPConn) netip.AddrPort {
	local := conn.LocalAddr().(*net.TCPAddr).AddrPort()
	destination := netip.AddrPortFrom(local.Addr().Unmap(), local.Port())
	if raw, err := conn.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			// IPv6Mreq is the getsockopt wrapper whose buffer holds a sockaddr_in.
			if value, err := unix.GetsockoptIPv6Mreq(int(fd), unix.IPPROTO_IP, unix.SO_ORIGINAL_DST); err == nil {
				address := value.Multiaddr
				destination = netip.AddrPortFrom(netip.AddrFrom4([4]byte(address[4:])), binary.BigEndian.Uint16(address[2:]))
			}
		})
	}
	return destination
}

// enablePacketInfo lets a reply come from the address that was queried. The
// option of an address family that the kernel lacks fails harmlessly.
func enablePacketInfo(conn *net.UDPConn) {
	_ = ipv4.NewPacketConn(conn).SetControlMessage(ipv4.FlagDst, true)
	_ = ipv6.NewPacketConn(conn).SetControlMessage(ipv6.FlagDst, true)
}

func (s *Server) answerDatagrams(conn *net.UDPConn) {
	packet := make([]byte, fakeserver.QuerySizeLimit)
	for {
		length, session, err := dns.ReadFromSessionUDP(conn, packet)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			continue
		}
		if reply := s.answerDatagram(packet[:length], session.RemoteAddr().(*net.UDPAddr).AddrPort()); reply != nil {
			_, _ = dns.WriteToSessionUDP(conn, reply, session) // the client retries
		}
	}
}
