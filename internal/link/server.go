package link

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"runtime/debug"
	"sync"

	"decoysplice/internal/base/netio"
	"decoysplice/internal/protocol"
)

// Handler serves one incarnation of a client.
type Handler interface {
	// Open starts a session, which the server closes exactly once. Calls are
	// concurrent. ctx ends with the leg, which another client may take over. An
	// error is sent to the client as a refusal.
	Open(ctx context.Context, request OpenRequest) (protocol.Conn, error)
	// HandleFrame receives a control frame. An error ends the incarnation.
	HandleFrame(frame Frame) error
}

// ProbeForwarder is a Handler whose decoys are behind further links.
type ProbeForwarder interface {
	// ForwardProbe has the contract of Client.Probe.
	ForwardProbe(ctx context.Context, decoyName string) (isAnswered bool)
}

// AcceptFunc returns the handler of a new incarnation, which ends with ctx. It
// must not block.
type AcceptFunc func(ctx context.Context, control *Control) Handler

type server struct {
	ctx     context.Context
	accept  AcceptFunc
	workers sync.WaitGroup
	// bulkLanes maps hello.Connection to the channel that passes its bulk lane to
	// the goroutine of its interactive lane.
	bulkLanes    sync.Map
	incarnations sync.Map // hello.Incarnation to *incarnation

	mutex      sync.Mutex
	legs       map[uint64]*serverLeg
	legsByName map[legName]*serverLeg
}

// Serve answers clients until ctx is canceled. It closes listener and returns
// after all sessions have been closed.
func Serve(ctx context.Context, listener net.Listener, accept AcceptFunc) {
	s := newServer(ctx, accept)
	defer s.workers.Wait()
	netio.ServeConnections(ctx, listener, s.serveAuthenticated)
}

// NewConnHandler is Serve for connections that another server has accepted.
func NewConnHandler(ctx context.Context, accept AcceptFunc) func(net.Conn) {
	return newServer(ctx, accept).serveAuthenticated
}

func newServer(ctx context.Context, accept AcceptFunc) *server {
	return &server{ctx: ctx, accept: accept, legs: map[uint64]*serverLeg{}, legsByName: map[legName]*serverLeg{}}
}

func (s *server) serveAuthenticated(conn net.Conn) {
	err := s.serveSocket(newStream(conn))
	if err != nil && !errors.Is(err, io.EOF) && s.ctx.Err() == nil {
		slog.Warn("link handshake failed", "peer", conn.RemoteAddr(), "error", err)
	}
}

// serveSocket returns an error only for a failed handshake.
func (s *server) serveSocket(socket *stream) error {
	handshake, cancel := context.WithTimeout(s.ctx, handshakeTimeout)
	defer cancel()
	keepOpen := context.AfterFunc(handshake, func() { socket.Close() })
	greeting, err := readHello(socket, frameHello)
	if err != nil {
		if greeting.Version != 0 {
			_ = writeHello(socket, frameWelcome, hello{}) // The client then names the versions too.
		}
		return err
	}
	if greeting.TransportOf != 0 {
		keepOpen()
		s.serveTransport(socket, greeting.TransportOf)
		return nil
	}
	stored, _ := s.bulkLanes.LoadOrStore(greeting.Connection, make(chan *stream))
	defer s.bulkLanes.Delete(greeting.Connection)
	bulkLanes := stored.(chan *stream)
	if greeting.LaneIndex == bulkLane {
		select {
		case bulkLanes <- socket:
			keepOpen()
		case <-handshake.Done():
		}
		return nil
	}
	select {
	case bulk := <-bulkLanes:
		keepOpen()
		s.serveConnection(laneStreams{interactiveLane: socket, bulkLane: bulk}, greeting)
	case <-handshake.Done():
	}
	return nil
}

func (s *server) serveConnection(sockets laneStreams, greeting hello) {
	defer sockets.closeAll()
	stored, _ := s.incarnations.Load(greeting.Incarnation)
	switch owner, exists := stored.(*incarnation); {
	case exists && greeting.IsShortcut:
		owner.serveShortcut(sockets)
	case exists:
		owner.serveReplacement(sockets, greeting.AttemptIndex)
	case greeting.AttemptIndex == 0 && !greeting.IsShortcut:
		s.serveIncarnation(sockets, greeting)
	default:
		sockets.sendWelcome(hello{IsExpired: true})
	}
}

// sendWelcome leaves an error to the next read or write.
func (s laneStreams) sendWelcome(welcome hello) {
	for _, socket := range s {
		_ = writeHello(socket, frameWelcome, welcome)
	}
}

func (s *server) findLeg(id uint64) *serverLeg {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.legs[id]
}

// recoverPanic, when deferred, turns a panic into *err, so that it ends only
// one session.
func recoverPanic(err *error) {
	if value := recover(); value != nil {
		slog.Error("panic in decoy session", "value", value, "stack", string(debug.Stack()))
		*err = fmt.Errorf("panic in decoy session: %v", value)
	}
}
