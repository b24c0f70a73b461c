package sinkhole

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"os"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"decoysplice/internal/dataplane/namespace"
	"decoysplice/internal/decoy/fakeserver"
)

// A program can list the sockets of its network namespace. A listener there therefore exists
// only from a client's system call until its arrival, and only at the address that it dials.

const (
	// ClientTimeout is how long a listener waits for an expected client.
	ClientTimeout = 10 * time.Second
	// listenerTimeout is how long ExpectClient waits at the limit on listeners.
	listenerTimeout = 2 * time.Second
)

var errListenerLimit = errors.New("the sinkhole has reached its limit on listeners")

// Endpoint is what a client dials.
type Endpoint struct {
	// Transport is an IP protocol number.
	Transport byte
	Address   netip.AddrPort
}

type expectedClients struct {
	listenerTokens, connectionTokens semaphore

	mutex     sync.Mutex
	listeners map[Endpoint]*temporaryListener
}

// temporaryListener is guarded by expectedClients.mutex.
type temporaryListener struct {
	endpoint Endpoint
	socket   interface {
		syscall.Conn
		SetDeadline(time.Time) error
		Close() error
	}
	deadline time.Time
	// pendingCount is the number of expected clients that have not arrived.
	pendingCount int
}

// ExpectClient answers the next client of endpoint in the network namespace of file, in which that
// address must be local. It fails if a program there listens on the port.
func (s *Server) ExpectClient(file *os.File, endpoint Endpoint) error {
	ctx, cancel := context.WithTimeout(s.ctx, listenerTimeout)
	defer cancel()
	e := &s.expected
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.listeners[endpoint] == nil {
		e.mutex.Unlock()
		isAcquired := e.listenerTokens.acquireToken(ctx)
		if e.mutex.Lock(); !isAcquired {
			return errListenerLimit
		}
		if e.listeners[endpoint] != nil {
			e.listenerTokens.releaseToken()
		} else if err := s.startListener(file, endpoint); err != nil {
			e.listenerTokens.releaseToken()
			return err
		}
	}
	listener := e.listeners[endpoint]
	if listener.pendingCount++; endpoint.Transport == unix.IPPROTO_UDP {
		listener.setPeer(netip.AddrPort{})
	}
	listener.extendDeadline()
	return nil
}

func (s *Server) startListener(file *os.File, endpoint Endpoint) error {
	if err := s.ctx.Err(); err != nil {
		return err
	}
	// For IPv6, a local route does not suffice to bind an address.
	settings := net.ListenConfig{Control: func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(descriptor uintptr) { _ = unix.SetsockoptInt(int(descriptor), unix.SOL_IP, unix.IP_FREEBIND, 1) })
	}}
	listener := &temporaryListener{endpoint: endpoint}
	var serve func()
	err := namespace.Run(file, func() error {
		if endpoint.Transport == unix.IPPROTO_TCP {
			socket, err := listenTCP(settings, endpoint.Address.String())
			listener.socket, serve = socket, func() { s.acceptExpected(listener, socket) }
			return err
		}
		conn, err := settings.ListenPacket(s.ctx, "udp", endpoint.Address.String())
		socket, _ := conn.(*net.UDPConn)
		listener.socket, serve = socket, func() { s.answerExpected(listener, socket) }
		return err
	})
	if err != nil {
		return err
	}
	if s.expected.listeners == nil {
		s.expected.listeners = map[Endpoint]*temporaryListener{}
	}
	s.expected.listeners[endpoint] = listener
	s.startWorker(listener.socket, func() {
		defer s.expected.removeListenerIf(listener, func() bool { return true })
		serve()
	})
	return nil
}

// removeListenerIf evaluates condition with the mutex held. It accepts a listener that has been removed.
func (e *expectedClients) removeListenerIf(listener *temporaryListener, condition func() bool) (isRemoved bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if isRemoved = condition(); isRemoved && e.listeners[listener.endpoint] == listener {
		delete(e.listeners, listener.endpoint)
		listener.socket.Close()
		e.listenerTokens.releaseToken()
	}
	return isRemoved
}

func (l *temporaryListener) extendDeadline() {
	l.deadline = time.Now().Add(ClientTimeout)
	_ = l.socket.SetDeadline(l.deadline) // It fails only when the server closes.
}

// isEndedBy reports whether err is not a timeout that a new client has outdated.
func (l *temporaryListener) isEndedBy(err error) bool {
	return !errors.Is(err, os.ErrDeadlineExceeded) || !time.Now().Before(l.deadline)
}

func (s *Server) acceptExpected(listener *temporaryListener, socket *net.TCPListener) {
	tokens := s.expected.connectionTokens
	for isRemoved := false; !isRemoved && tokens.acquireToken(s.ctx); {
		conn, err := socket.AcceptTCP()
		isRemoved = s.expected.removeListenerIf(listener, func() bool {
			if err != nil {
				return listener.isEndedBy(err)
			}
			listener.pendingCount--
			return listener.pendingCount <= 0
		})
		if err != nil {
			tokens.releaseToken()
		} else {
			s.startConnection(conn, listener.endpoint.Address, tokens)
		}
	}
}

// answerExpected connects socket to the last expected client, which may send further
// queries. A connected socket is not listed as a listener.
func (s *Server) answerExpected(listener *temporaryListener, socket *net.UDPConn) {
	const rememberedClientLimit = 256
	packet, clients := make([]byte, fakeserver.QuerySizeLimit), map[netip.AddrPort]bool{}
	for {
		length, client, err := socket.ReadFromUDPAddrPort(packet)
		if errors.Is(err, unix.ECONNREFUSED) { // A client has left before its reply.
			continue
		} else if err != nil {
			if s.expected.removeListenerIf(listener, func() bool { return listener.isEndedBy(err) }) {
				return
			}
			continue
		}
		s.expected.mutex.Lock()
		if len(clients) == rememberedClientLimit {
			clear(clients)
		}
		if !clients[client] {
			listener.pendingCount = max(listener.pendingCount-1, 0)
		}
		if clients[client] = true; listener.pendingCount == 0 {
			listener.setPeer(client)
		}
		listener.extendDeadline()
		s.expected.mutex.Unlock()
		if reply := s.answerDatagram(packet[:length], client); reply != nil {
			_, _ = socket.WriteToUDPAddrPort(reply, client) // the client retries
		}
	}
}

// setPeer connects a UDP socket, or disconnects it if peer is the zero value. After a failure it only stays visible.
func (l *temporaryListener) setPeer(peer netip.AddrPort) {
	raw, err := l.socket.SyscallConn()
	if err != nil {
		return
	}
	_ = raw.Control(func(descriptor uintptr) {
		switch address, port := peer.Addr(), int(peer.Port()); {
		case address.Is4():
			_ = unix.Connect(int(descriptor), &unix.SockaddrInet4{Addr: address.As4(), Port: port})
		case address.Is6():
			_ = unix.Connect(int(descriptor), &unix.SockaddrInet6{Addr: address.As16(), Port: port})
		default:
			unspecified := unix.RawSockaddr{Family: unix.AF_UNSPEC}
			_, _, _ = unix.Syscall(unix.SYS_CONNECT, descriptor, uintptr(unsafe.Pointer(&unspecified)), unsafe.Sizeof(unspecified))
		}
	})
}
