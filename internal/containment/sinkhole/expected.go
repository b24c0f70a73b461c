package sinkhole

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"decoysplice/internal/dataplane/namespace"
	"decoysplice/internal/decoy/fakeserver"
)

// A program can list the sockets of its network namespace. A listener there therefore exists
// only from a client's system call until its arrival, and only at the address that it dials.
// A UDP socket is connected to port 0 of its clients' address, so it is never listed as a listener.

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
	// Source is the address of the clients of a UDP endpoint.
	Source netip.Addr
}

type expectedClients struct {
	listenerTokens semaphore
	connections    *connectionSet

	mutex     sync.Mutex
	listeners map[Endpoint]*temporaryListener
}

// temporaryListener is guarded by expectedClients.mutex.
type temporaryListener struct {
	endpoint Endpoint
	socket   interface {
		SetDeadline(time.Time) error
		Close() error
	}
	deadline time.Time
	// pendingCount is the number of expected TCP clients that have not arrived.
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
	listener.pendingCount++
	listener.extendDeadline()
	return nil
}

func (s *Server) startListener(file *os.File, endpoint Endpoint) error {
	if err := s.ctx.Err(); err != nil {
		return err
	}
	listener := &temporaryListener{endpoint: endpoint}
	var serve func()
	err := namespace.Run(file, func() error {
		if endpoint.Transport == unix.IPPROTO_TCP {
			socket, err := listenTCP(net.ListenConfig{Control: allowAnyAddress}, endpoint.Address.String())
			listener.socket, serve = socket, func() { s.acceptExpected(listener, socket) }
			return err
		}
		socket, err := openConnectedSocket(endpoint)
		listener.socket, serve = socket, func() { s.answerExpected(file, listener, socket) }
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

func (e *expectedClients) extendDeadline(listener *temporaryListener) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	listener.extendDeadline()
}

// isEndedBy reports whether err is not a timeout that a new client has outdated.
func (l *temporaryListener) isEndedBy(err error) bool {
	return !errors.Is(err, os.ErrDeadlineExceeded) || !time.Now().Before(l.deadline)
}

// acceptExpected reports each connection that the kernel has completed, also one that it cannot serve in time.
func (s *Server) acceptExpected(listener *temporaryListener, socket *net.TCPListener) {
	e, destination := &s.expected, listener.endpoint.Address
	for isRemoved := false; !isRemoved; {
		conn, err := socket.AcceptTCP()
		isRemoved = e.removeListenerIf(listener, func() bool {
			if err != nil {
				return listener.isEndedBy(err)
			}
			listener.pendingCount--
			return listener.pendingCount <= 0
		})
		if err != nil {
			continue
		}
		ctx, cancel := context.WithTimeout(s.ctx, ClientTimeout)
		if e.connections.acquireToken(ctx) {
			s.startConnection(conn, destination, e.connections)
		} else {
			s.reportRequest(conn.RemoteAddr().(*net.TCPAddr).AddrPort(), fakeserver.TCP, destination.String(), "")
			conn.Close()
		}
		cancel()
		e.extendDeadline(listener) // After its deadline, a listener does not return even a queued connection.
	}
}
