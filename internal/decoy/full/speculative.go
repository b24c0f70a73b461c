package full

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
)

// deferredSetupLimit is the number of channels that a session can set up without a sandbox.
const deferredSetupLimit = 10

// speculativeSlot is a slot that only replays until it is claimed. A shell takes its
// sandbox at its first program, so a follower that replays nothing costs none. If the
// slot is never claimed, a shell's sandbox is reset for another session.
type speculativeSlot struct {
	service     *sandboxService
	binding     protocol.Binding
	ctx         context.Context
	cancel      context.CancelFunc
	claimed     chan struct{}
	markClaimed func()
	hasSession  atomic.Bool
	// hasUnsafeInput is set before an input that forbids a reset is written.
	hasUnsafeInput atomic.Bool
	recovery       deferredRecovery

	mutex sync.Mutex
	slot  *sandboxSlot
}

func newSpeculativeSlot(service *sandboxService, binding protocol.Binding) *speculativeSlot {
	s := &speculativeSlot{service: service, binding: binding, claimed: make(chan struct{})}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.markClaimed = sync.OnceFunc(func() { close(s.claimed) })
	return s
}

func (s *speculativeSlot) isClaimed() bool {
	select {
	case <-s.claimed:
		return true
	default:
		return false
	}
}

func (s *speculativeSlot) ensureSlot(ctx context.Context) (_ *sandboxSlot, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.ctx.Err() != nil || s.slot != nil {
		return s.slot, s.ctx.Err()
	}
	if s.isClaimed() {
		s.slot, err = s.service.acquireSandbox(ctx, s.binding, nil)
	} else {
		s.slot, err = s.service.acquireSandbox(ctx, s.binding, s.claimed)
	}
	s.recovery.update(func() { s.recovery.slot = s.slot })
	return s.slot, err
}

// Claim implements decoy.SpeculativeSlot.
func (s *speculativeSlot) Claim() error {
	s.markClaimed()
	slot, err := s.ensureSlot(s.ctx)
	if err == nil {
		slot.sandbox.SetYielding(false)
		slot.publishRecording()
	}
	return err
}

// Open claims the slot for a second session, which is never a replay alone.
func (s *speculativeSlot) Open(ctx context.Context, binding protocol.Binding) (protocol.Conn, error) {
	isShared := s.hasSession.Swap(true)
	if isShared {
		if err := s.Claim(); err != nil {
			return nil, err
		}
	} else if s.service.daemon == nil && s.ctx.Err() == nil {
		conn := &lazyShellConn{slot: s, binding: binding}
		conn.deferredConn = newDeferredConn(s.ctx, shell.NewSandboxGreeting(), conn.openSession)
		return conn, nil
	}
	slot, err := s.ensureSlot(ctx)
	if err != nil {
		return nil, err
	}
	return slot.Open(ctx, binding)
}

// Probe succeeds while the slot has no sandbox, or waits for one.
func (s *speculativeSlot) Probe(ctx context.Context) error {
	if slot := s.getReadySlot(); slot != nil {
		return slot.Probe(ctx)
	}
	return nil
}

func (s *speculativeSlot) getReadySlot() *sandboxSlot {
	isLocked := s.mutex.TryLock()
	if !isLocked {
		return nil
	}
	defer s.mutex.Unlock()
	return s.slot
}

// inspectInputs fails once the slot is closed, so no input passes unnoticed by Close.
func (s *speculativeSlot) inspectInputs(inputs []protocol.Message) error {
	for _, input := range inputs {
		if !s.hasUnsafeInput.Load() && !isResettableInput(input) {
			s.hasUnsafeInput.Store(true)
		}
	}
	return s.ctx.Err()
}

func (s *speculativeSlot) Close() error {
	s.cancel()
	s.mutex.Lock()
	slot := s.slot
	s.slot = nil
	s.mutex.Unlock()
	switch {
	case slot == nil:
		return nil
	case s.isClaimed() || s.hasUnsafeInput.Load():
		return slot.Close()
	default:
		return s.service.recycleSlot(slot, s.binding)
	}
}

// lazyShellConn defers the inputs that have no reply and need no sandbox.
type lazyShellConn struct {
	*deferredConn
	slot    *speculativeSlot
	binding protocol.Binding

	sandboxSlot *sandboxSlot       // owned by Write
	deferred    []protocol.Message // owned by Write
}

func (c *lazyShellConn) Write(inputs ...protocol.Message) error {
	if err := c.slot.inspectInputs(inputs); err != nil {
		return err
	}
	if err := c.PrepareWrite(inputs); err != nil {
		return err
	}
	if c.conn == nil {
		c.deferred = append(c.deferred, inputs...)
		return nil
	}
	if c.slot.hasUnsafeInput.Load() { // it may run a program before the claim arrives
		c.sandboxSlot.startRecording()
	}
	return c.conn.Write(inputs...)
}

// PrepareWrite takes the sandbox if inputs need it. It implements standin.Preparer.
func (c *lazyShellConn) PrepareWrite(inputs []protocol.Message) error {
	needsSandbox := func(input protocol.Message) bool {
		return input.Kind != shell.KindSetup && input.Kind != protocol.KindQuota
	}
	if c.conn != nil || len(c.deferred)+len(inputs) <= deferredSetupLimit && !slices.ContainsFunc(inputs, needsSandbox) {
		return nil
	}
	if err := c.ensureSession(); err != nil {
		return err
	}
	return c.conn.Write(c.deferred...)
}

func (c *lazyShellConn) openSession(ctx context.Context) (conn protocol.Conn, err error) {
	if c.sandboxSlot, err = c.slot.ensureSlot(ctx); err == nil {
		conn, err = c.sandboxSlot.Open(ctx, c.binding)
	}
	if err != nil && ctx.Err() == nil {
		slog.Warn("cannot open a shell session", "session", c.binding.SessionID, "error", err)
	}
	return conn, err
}
