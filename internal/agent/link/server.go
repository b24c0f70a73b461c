package link

import (
	"context"
	"crypto/rand"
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
	// concurrent, and ctx ends with the incarnation. An error is sent to the
	// client as a refusal.
	Open(ctx context.Context, request OpenRequest) (protocol.Conn, error)
	// HandleFrame receives a control frame. An error ends the incarnation.
	HandleFrame(frame Frame) error
}

// ProbeForwarder is a Handler whose decoys are behind further links.
type ProbeForwarder interface {
	// ForwardProbe has the contract of Client.Probe.
	ForwardProbe(ctx context.Context, decoyName string)
}

// AcceptFunc returns the handler of a new incarnation, which ends with ctx. It
// must not block, and so may call control.Send only from another goroutine.
type AcceptFunc func(ctx context.Context, control *Control) Handler

type server struct {
	accept AcceptFunc
	// workers counts the goroutines of connections and channels.
	workers      sync.WaitGroup
	incarnations sync.Map // hello.Incarnation to *incarnation
}

type incarnation struct {
	multiplexer *multiplexer
	handler     Handler
	control     *Control
}

// Serve answers clients until ctx is canceled. It closes listener and returns
// after all sessions have been closed.
func Serve(ctx context.Context, listener net.Listener, accept AcceptFunc) {
	s := &server{accept: accept}
	defer s.workers.Wait()
	netio.ServeConnections(ctx, listener, func(conn net.Conn) { s.serveConnection(ctx, newStream(conn)) })
}

func (s *server) serveConnection(ctx context.Context, connection *stream) {
	defer connection.Close()
	handshakeContext, cancel := context.WithTimeout(ctx, handshakeTimeout)
	stop := context.AfterFunc(handshakeContext, func() { connection.Close() })
	greeting, err := readHello(connection, frameHello)
	stop()
	cancel()
	if err != nil {
		if !errors.Is(err, io.EOF) && ctx.Err() == nil {
			slog.Warn("link handshake failed", "peer", connection.conn.RemoteAddr(), "error", err)
		}
		return
	}
	if greeting.Incarnation == "" {
		s.serveControl(ctx, connection)
	} else if owner, ok := s.incarnations.Load(greeting.Incarnation); ok {
		err := owner.(*incarnation).serveConnection(connection, greeting.Lane)
		slog.Debug("link connection closed", "peer", connection.conn.RemoteAddr(), "cause", err)
	}
}

func (s *server) serveControl(ctx context.Context, connection *stream) {
	// The incarnation is registered before the client can name it, and the
	// welcome precedes the frames of the handler: writeMutex delays them all.
	id := rand.Text()
	connection.writeMutex.Lock()
	connection.queueFrame(frameWelcome, encodeHello(hello{Incarnation: id}))
	control := newControl(ctx, connection, clientTimeout)
	handler := s.accept(control.ctx, control)
	owner := &incarnation{control: control, handler: handler}
	owner.multiplexer = newMultiplexer(control, func(opened *channel) {
		s.workers.Go(func() { _ = owner.serveLeg(opened) }) // A reset tells the client of an error.
	})
	s.incarnations.Store(id, owner)
	defer s.incarnations.Delete(id)
	connection.writeMutex.Unlock()
	connection.scheduleFlush()
	cause := control.receiveFrames(handler.HandleFrame)
	slog.Info("link incarnation ended", "peer", connection.conn.RemoteAddr(), "cause", cause)
}

// serveConnection serves a lane, or a detachable leg if laneIndex is nil.
func (i *incarnation) serveConnection(connection *stream, laneIndex *int) error {
	defer context.AfterFunc(i.control.ctx, func() { connection.Close() })()
	connection.queueFrame(frameWelcome, encodeHello(hello{}))
	if laneIndex == nil {
		connection.scheduleFlush()
		return i.serveLeg(connection)
	}
	if err := i.multiplexer.attachLane(*laneIndex, connection); err != nil {
		return err
	}
	connection.scheduleFlush()
	i.multiplexer.runLane(*laneIndex)
	return context.Cause(i.control.ctx)
}

func (i *incarnation) serveLeg(connection frameConn) (err error) {
	defer connection.Close()
	defer recoverPanic(&err)
	frame, err := connection.readFrame()
	if err != nil {
		return err
	}
	var request OpenRequest
	if err := frame.Decode(frameOpen, &request); err != nil {
		return err
	}
	if request.Probe {
		if forwarder, ok := i.handler.(ProbeForwarder); ok {
			forwarder.ForwardProbe(i.control.ctx, request.Decoy)
		}
		return connection.writeFrame(frameRefuse, nil)
	}
	session, err := i.handler.Open(i.control.ctx, request)
	if err != nil {
		return connection.writeFrame(frameRefuse, []byte(err.Error()))
	}
	return relaySession(i.control, connection, session)
}

// recoverPanic, when deferred, turns a panic into *err, so that it ends only
// one session.
func recoverPanic(err *error) {
	if value := recover(); value != nil {
		slog.Error("panic in decoy session", "value", value, "stack", string(debug.Stack()))
		*err = fmt.Errorf("panic in decoy session: %v", value)
	}
}
