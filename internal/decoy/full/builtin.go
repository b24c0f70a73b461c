package full

import (
	"context"
	"log/slog"
	"net"
	"os"
	"runtime/debug"

	"golang.org/x/sys/unix"

	"decoysplice/internal/decoy"
	"decoysplice/internal/decoy/sandbox"
	"decoysplice/internal/protocol"
)

// builtinServer holds the state of one slot. Serve may be called concurrently.
type builtinServer interface {
	Serve(conn net.Conn) error
}

// builtinService runs a server per slot in this process.
type builtinService struct {
	adapter   protocol.Adapter
	newServer func(protocol.Binding) builtinServer
}

func (s builtinService) Acquire(_ context.Context, binding protocol.Binding) (decoy.Slot, error) {
	return s.newSlot(binding), nil
}

func (s builtinService) newSlot(binding protocol.Binding) *builtinSlot {
	ctx, cancel := context.WithCancel(context.Background())
	return &builtinSlot{adapter: s.adapter, server: s.newServer(binding), ctx: ctx, cancel: cancel}
}

func (s builtinService) acquireSpeculative(ctx context.Context, binding protocol.Binding) (decoy.Slot, error) {
	return s.Acquire(ctx, binding)
}

func (builtinService) close() {}

type builtinSlot struct {
	adapter  protocol.Adapter
	server   builtinServer
	ctx      context.Context // ends with the slot
	cancel   context.CancelFunc
	recovery recoveryState
	records  recordState
}

// Open uses a socket pair, because net.Pipe has no buffer for pipelined input.
func (s *builtinSlot) Open(ctx context.Context, binding protocol.Binding) (protocol.Conn, error) {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, os.NewSyscallError("socketpair", err)
	}
	serverConn, err := sandbox.ConvertToConn(pair[1])
	if err != nil {
		unix.Close(pair[0])
		return nil, err
	}
	go s.serve(serverConn)
	clientConn, err := sandbox.ConvertToConn(pair[0])
	if err != nil {
		return nil, err
	}
	conn, err := connectAdapter(ctx, s.adapter, clientConn, protocol.Server{Binding: binding})
	if err != nil {
		return nil, err
	}
	return s.addState(conn), nil
}

func (s *builtinSlot) serve(conn net.Conn) {
	defer conn.Close()
	defer context.AfterFunc(s.ctx, func() { conn.Close() })()
	defer func() {
		if value := recover(); value != nil {
			slog.Error("panic in a slot's server", "value", value, "stack", string(debug.Stack()))
		}
	}()
	if err := s.server.Serve(recordedConn{conn, &s.recovery}); err != nil {
		slog.Debug("a slot's server ended its connection", "error", err)
	}
}

func (s *builtinSlot) Close() error {
	s.cancel()
	return nil
}

// connectAdapter closes conn if the login fails.
func connectAdapter(ctx context.Context, adapter protocol.Adapter, conn net.Conn, server protocol.Server) (protocol.Conn, error) {
	session, err := adapter.Connect(ctx, conn, server)
	if err != nil {
		conn.Close()
		return nil, err
	}
	return session, nil
}
