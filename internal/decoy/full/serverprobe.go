package full

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"os"
	"slices"
	"time"

	"decoysplice/internal/base/sleep"
	"decoysplice/internal/decoy/sandbox"
	"decoysplice/internal/protocol"
)

// ProbeServer implements decoy.ServerProber for a database. That is hung while one of its
// processes is stopped, or while none is runnable and it answers no new connection.
// In a slot with several services, the visit's own shell may have stopped it.
func (s *sandboxSlot) ProbeServer(ctx context.Context) error {
	if services := s.listServices(); len(services) == 1 {
		return services[0].probeServer(ctx)
	}
	return nil
}

func (s *slotService) probeServer(ctx context.Context) error {
	const timeout, pollInterval = 30 * time.Second, 250 * time.Millisecond
	if s.daemon == nil || s.daemon.dialect == nil {
		return nil
	}
	deadline := time.Now().Add(timeout)
	for ; time.Now().Before(deadline) && ctx.Err() == nil; sleep.For(ctx, pollInterval) {
		switch programs := slices.DeleteFunc(s.sandbox.ListPrograms(), func(program sandbox.Program) bool { return !s.isOwnProgram(program) }); {
		case slices.ContainsFunc(programs, func(program sandbox.Program) bool { return program.IsStopped }):
		case slices.ContainsFunc(programs, func(program sandbox.Program) bool { return program.IsRunnable }):
			return nil
		default:
			return s.waitForAccept(ctx, deadline)
		}
	}
	return errors.New("a process of the server is stopped")
}

// waitForAccept takes a greeting, a close and a refusal as answers.
func (s *slotService) waitForAccept(ctx context.Context, deadline time.Time) error {
	s.logins.mutex.RLock()
	defer s.logins.mutex.RUnlock()
	loopback := netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), 0)
	conn, err := s.daemon.dial(ctx, s.sandbox, protocol.Binding{Source: loopback, Target: loopback})
	if err == nil {
		defer conn.Close()
		_ = errors.Join(conn.SetDeadline(deadline), conn.(*net.TCPConn).CloseWrite()) // Read then fails too
		_, err = conn.Read(make([]byte, 1))
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return err
	}
	return nil
}

// ProbeServer implements decoy.ServerProber.
func (s *speculativeSlot) ProbeServer(ctx context.Context) error {
	if slot := s.getReadySlot(); slot != nil {
		return slot.ProbeServer(ctx)
	}
	return nil
}
