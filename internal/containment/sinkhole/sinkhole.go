// Package sinkhole answers decoys' connections and DNS queries inside the
// honeynet, so that they appear to succeed and their contents are recorded. It
// never opens a connection.
package sinkhole

import (
	"cmp"
	"context"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"runtime/debug"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"decoysplice/internal/containment/egress"
	"decoysplice/internal/decoy/fakeserver"
	"decoysplice/internal/protocol/event"
)

const (
	defaultConnectionTimeout = 30 * time.Second
	requestBurst             = 1000
)

// Options configures a Server.
type Options struct {
	// Directory holds the bodies of HTTP responses as HOST/PATH. It need not exist.
	Directory string
	// PortOffset is added to the port of each of Services.
	PortOffset uint16
	// ConnectionLimit is the limit on concurrent connections to each of Services.
	// For ExpectClient, it is the limit on all connections, and on the listeners.
	ConnectionLimit int
	// ConnectionTimeout bounds one TCP connection. The default is 30 seconds.
	ConnectionTimeout time.Duration
	// RequestsPerSecond, unless zero, delays the answers of each protocol after
	// requestBurst requests.
	RequestsPerSecond rate.Limit
	// Report receives each request before it is answered. Calls are concurrent.
	Report func(source netip.Addr, attempt event.Egress)
}

// Server is a running sinkhole.
type Server struct {
	options Options
	ctx     context.Context
	cancel  context.CancelFunc
	workers sync.WaitGroup
	// requests maps the name of a protocol to its *rate.Limiter.
	requests sync.Map
	expected expectedClients
	// serve is fakeserver.Connection.Serve, except in tests.
	serve func(fakeserver.Connection) error
}

// NewServer returns a sinkhole that has no socket until ExpectClient.
func NewServer(options Options) *Server {
	s := &Server{options: options, serve: fakeserver.Connection.Serve}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.expected.listenerTokens, s.expected.connections = make(semaphore, options.ConnectionLimit), newConnectionSet(options.ConnectionLimit)
	return s
}

// Close stops the server and its connections.
func (s *Server) Close() {
	s.expected.mutex.Lock()
	s.cancel()
	s.expected.mutex.Unlock()
	s.workers.Wait()
}

// semaphore holds one element for each token in use.
type semaphore chan struct{}

func (s semaphore) acquireToken(ctx context.Context) (isAcquired bool) {
	select {
	case s <- struct{}{}:
		return true
	case <-ctx.Done():
		return false
	}
}

func (s semaphore) releaseToken() { <-s }

// startWorker runs work, and closes socket after it or to interrupt it. A
// panic ends only that work, because one process serves many decoys.
func (s *Server) startWorker(socket io.Closer, work func()) {
	s.workers.Go(func() {
		defer socket.Close()
		defer context.AfterFunc(s.ctx, func() { socket.Close() })()
		defer func() {
			if value := recover(); value != nil {
				slog.Error("panic in the sinkhole", "value", value, "stack", string(debug.Stack()))
			}
		}()
		work()
	})
}

// startConnection serves conn with a token of connections, and then releases that.
func (s *Server) startConnection(conn *net.TCPConn, destination netip.AddrPort, connections *connectionSet) {
	tracked := connections.addConnection(conn)
	s.startWorker(conn, func() {
		defer connections.removeConnection(tracked)
		// This fails only on a closed connection, which Serve still reports.
		_ = conn.SetDeadline(time.Now().Add(cmp.Or(s.options.ConnectionTimeout, defaultConnectionTimeout)))
		source := conn.RemoteAddr().(*net.TCPAddr).AddrPort()
		_ = s.serve(fakeserver.Connection{ // It fails only with IsReproducible.
			Input: tracked, Output: tracked, Destination: destination, Directory: s.options.Directory,
			Report: func(protocolName, detail string) { s.reportRequest(source, protocolName, destination.String(), detail) },
		})
		// Closing with unread input would reset the connection, and the client could lose the reply.
		if conn.CloseWrite() == nil {
			_, _ = io.CopyN(io.Discard, conn, fakeserver.InputSizeLimit)
		}
	})
}

// answerDatagram returns the reply to packet, or nil. It reports the queried name as the
// destination, because redirection hides a datagram's original address.
func (s *Server) answerDatagram(packet []byte, source netip.AddrPort) []byte {
	reply, name, detail := fakeserver.AnswerQuery(packet)
	if reply != nil {
		s.reportRequest(source, fakeserver.DNS, name, detail)
	}
	return reply
}

func (s *Server) reportAttempt(source netip.AddrPort, protocolName, destination, detail string) {
	s.options.Report(source.Addr().Unmap(), event.Egress{Action: egress.Sinkholed, Protocol: protocolName, Destination: destination, Detail: detail})
}

// reportRequest returns when the request may be answered.
func (s *Server) reportRequest(source netip.AddrPort, protocolName, destination, detail string) {
	s.reportAttempt(source, protocolName, destination, detail)
	_ = s.getRequestLimiter(protocolName).Wait(s.ctx) // It fails only when the server closes.
}

func (s *Server) getRequestLimiter(protocolName string) *rate.Limiter {
	requests, _ := s.requests.LoadOrStore(protocolName, rate.NewLimiter(cmp.Or(s.options.RequestsPerSecond, rate.Inf), requestBurst))
	return requests.(*rate.Limiter)
}

// listenTCP avoids a multipath listener, which takes twice the kernel sockets.
func listenTCP(settings net.ListenConfig, address string) (*net.TCPListener, error) {
	settings.SetMultipathTCP(false)
	listener, err := settings.Listen(context.Background(), "tcp", address)
	if err != nil {
		return nil, err
	}
	return listener.(*net.TCPListener), nil
}
