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
	"time"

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

// AcceptFunc returns the handler of a new incarnation, which ends with ctx. It
// must not block, and so may call control.Send only from another goroutine.
type AcceptFunc func(ctx context.Context, control *Control) Handler

type server struct {
	accept       AcceptFunc
	incarnations sync.Map // hello.Incarnation to *incarnation
}

type incarnation struct {
	ctx     context.Context
	handler Handler
	control *Control
}

// Serve answers clients until ctx is canceled. It closes listener and returns
// after all sessions have been closed.
func Serve(ctx context.Context, listener net.Listener, accept AcceptFunc) {
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	var connections sync.WaitGroup
	defer connections.Wait()
	s := &server{accept: accept}
	for {
		switch conn, err := listener.Accept(); {
		case errors.Is(err, net.ErrClosed):
			return
		case err != nil:
			slog.Warn("link accept failed", "error", err)
			time.Sleep(maximumRetryDelay)
		default:
			connections.Go(func() { s.serveConnection(ctx, newStream(conn)) })
		}
	}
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
		err := owner.(*incarnation).serveLegs(connection)
		slog.Debug("link connection closed", "peer", connection.conn.RemoteAddr(), "cause", err)
	}
}

func (s *server) serveControl(ctx context.Context, connection *stream) {
	// The incarnation is registered before the client can name it, and the
	// welcome precedes the frames of the handler: writeMutex delays them all.
	id := rand.Text()
	connection.writeMutex.Lock()
	connection.queueFrame(frameWelcome, encodeHello(id))
	control := newControl(ctx, connection, clientTimeout)
	handler := s.accept(control.ctx, control)
	s.incarnations.Store(id, &incarnation{ctx: control.ctx, handler: handler, control: control})
	defer s.incarnations.Delete(id)
	connection.writeMutex.Unlock()
	connection.scheduleFlush()
	cause := control.receiveFrames(handler.HandleFrame)
	slog.Info("link incarnation ended", "peer", connection.conn.RemoteAddr(), "cause", cause)
}

// serveLegs serves one leg after another until the connection fails.
func (i *incarnation) serveLegs(connection *stream) (err error) {
	defer context.AfterFunc(i.ctx, func() { connection.Close() })()
	defer recoverPanic(&err)
	for err == nil {
		err = i.serveLeg(connection)
	}
	return err
}

func (i *incarnation) serveLeg(connection *stream) error {
	frame, err := connection.readFrame()
	if err != nil {
		return err
	}
	var request OpenRequest
	if err := frame.Decode(frameOpen, &request); err != nil {
		return err
	}
	session, err := i.handler.Open(i.ctx, request)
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
