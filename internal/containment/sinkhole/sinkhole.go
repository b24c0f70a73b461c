// Package sinkhole answers decoys' DNS, HTTP and SMTP requests inside the
// honeynet, so that they appear to succeed and their contents are recorded. It
// never opens a connection.
package sinkhole

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"

	"decoysplice/internal/containment/egress"
	"decoysplice/internal/protocol/event"
)

const (
	// connectionTimeout and inputSizeLimit bound one TCP connection.
	connectionTimeout = 30 * time.Second
	inputSizeLimit    = 16 << 20
	requestBurst      = 1000
	acceptRetryDelay  = 100 * time.Millisecond
)

// Service is a port that the sinkhole answers.
type Service struct {
	// Transport is an IP protocol number.
	Transport byte
	Port      uint16
	name      string
	// serve answers one TCP connection, and passes each request to report.
	serve func(input io.Reader, output io.Writer, directory string, report func(detail string))
	// requests is set in a running service.
	requests *rate.Limiter
}

// Services lists all services.
var Services = []Service{
	{Transport: unix.IPPROTO_UDP, Port: 53, name: "dns"},
	{Transport: unix.IPPROTO_TCP, Port: 53, name: "dns", serve: serveDNS},
	{Transport: unix.IPPROTO_TCP, Port: 80, name: "http", serve: serveHTTP},
	{Transport: unix.IPPROTO_TCP, Port: 25, name: "smtp", serve: serveSMTP},
}

// Options configures a Server.
type Options struct {
	// Directory holds the bodies of HTTP responses as HOST/PATH. It need not exist.
	Directory string
	// PortOffset is added to the port of each service.
	PortOffset uint16
	// ConnectionLimit is the limit on concurrent connections to each service.
	ConnectionLimit int
	// RequestsPerSecond, unless zero, delays the answers of each service after
	// requestBurst requests.
	RequestsPerSecond rate.Limit
	// SkipUsedPorts leaves out a service whose port is in use.
	SkipUsedPorts bool
	// Report receives each request before it is answered. Calls are concurrent.
	Report func(source netip.Addr, attempt event.Egress)
}

// Server is a running sinkhole.
type Server struct {
	options  Options
	services []Service
	ctx      context.Context
	cancel   context.CancelFunc
	workers  sync.WaitGroup
}

// Listen starts a sinkhole on all addresses of the calling thread's network
// namespace.
func Listen(options Options) (*Server, error) {
	s := &Server{options: options}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	for _, service := range Services {
		if err := s.startService(service); err == nil {
			s.services = append(s.services, service)
		} else if !options.SkipUsedPorts || !errors.Is(err, unix.EADDRINUSE) {
			s.Close()
			return nil, fmt.Errorf("start the %s sinkhole: %w", service.name, err)
		}
	}
	return s, nil
}

// ServesPort reports whether the server runs the service with that transport
// and port.
func (s *Server) ServesPort(transport byte, port uint16) bool {
	return slices.ContainsFunc(s.services, func(service Service) bool { return service.Transport == transport && service.Port == port })
}

// Close stops the server and its connections.
func (s *Server) Close() {
	s.cancel()
	s.workers.Wait()
}

func (s *Server) startService(service Service) error {
	service.requests = rate.NewLimiter(cmp.Or(s.options.RequestsPerSecond, rate.Inf), requestBurst)
	port := int(service.Port + s.options.PortOffset)
	if service.Transport == unix.IPPROTO_UDP {
		conn, err := net.ListenUDP("udp", &net.UDPAddr{Port: port})
		if err == nil {
			enablePacketInfo(conn)
			s.startWorker(conn, func() { s.answerDatagrams(conn, service) })
		}
		return err
	}
	// A multipath listener takes twice the kernel sockets.
	var settings net.ListenConfig
	settings.SetMultipathTCP(false)
	listener, err := settings.Listen(s.ctx, "tcp", fmt.Sprint(":", port))
	if err == nil {
		s.startWorker(listener, func() { s.acceptConnections(listener, service) })
	}
	return err
}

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

func (s *Server) acceptConnections(listener net.Listener, service Service) {
	// Further connections wait in the kernel's backlog.
	tokens := make(chan struct{}, s.options.ConnectionLimit)
	for {
		tokens <- struct{}{}
		conn, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			<-tokens
			time.Sleep(acceptRetryDelay)
			continue
		}
		s.startWorker(conn, func() {
			defer func() { <-tokens }()
			s.serveConnection(conn.(*net.TCPConn), service)
		})
	}
}

func (s *Server) serveConnection(conn *net.TCPConn, service Service) {
	if conn.SetDeadline(time.Now().Add(connectionTimeout)) != nil {
		return
	}
	source, destination := conn.RemoteAddr().(*net.TCPAddr).AddrPort(), getOriginalDestination(conn)
	service.serve(io.LimitReader(conn, inputSizeLimit), conn, s.options.Directory, func(detail string) {
		s.reportRequest(service, source, destination, detail)
	})
}

func (s *Server) reportRequest(service Service, source netip.AddrPort, destination, detail string) {
	s.options.Report(source.Addr().Unmap(), event.Egress{Action: egress.Sinkholed, Protocol: service.name, Destination: destination, Detail: detail})
	_ = service.requests.Wait(s.ctx) // It fails only when the server closes.
}

// getOriginalDestination returns the address that the client dialed, also if
// the connection was redirected.
func getOriginalDestination(conn *net.TCPConn) string {
	destination := conn.LocalAddr().String()
	if raw, err := conn.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			// IPv6Mreq is the getsockopt wrapper whose buffer holds a sockaddr_in.
			if value, err := unix.GetsockoptIPv6Mreq(int(fd), unix.IPPROTO_IP, unix.SO_ORIGINAL_DST); err == nil {
				address := value.Multiaddr
				destination = netip.AddrPortFrom(netip.AddrFrom4([4]byte(address[4:])), binary.BigEndian.Uint16(address[2:])).String()
			}
		})
	}
	return destination
}
