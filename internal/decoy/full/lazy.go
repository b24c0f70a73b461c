package full

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"

	"decoysplice/internal/decoy"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
)

// deferredSetupLimit is the number of channels that a session can set up without a sandbox.
const deferredSetupLimit = 10

// lazyShellSlot takes a sandbox only when one of its sessions needs it, so a
// follower that replays nothing costs none.
type lazyShellSlot struct {
	acquire func(context.Context) (decoy.Slot, error)
	ctx     context.Context
	cancel  context.CancelFunc

	mutex         sync.Mutex
	slot          decoy.Slot
	isSpeculative bool
}

func newLazyShellSlot(acquire func(context.Context) (decoy.Slot, error)) *lazyShellSlot {
	ctx, cancel := context.WithCancel(context.Background())
	return &lazyShellSlot{acquire: acquire, ctx: ctx, cancel: cancel}
}

func (s *lazyShellSlot) ensureSlot() (_ decoy.Slot, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err = s.ctx.Err(); err == nil && s.slot == nil {
		if s.slot, err = s.acquire(s.ctx); s.isSpeculative {
			s.applyPriorityLocked()
		}
	}
	return s.slot, err
}

func (s *lazyShellSlot) SetSpeculative(isSpeculative bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isSpeculative = isSpeculative
	s.applyPriorityLocked()
}

func (s *lazyShellSlot) applyPriorityLocked() {
	if slot, ok := s.slot.(decoy.PrioritizedSlot); ok {
		slot.SetSpeculative(s.isSpeculative)
	}
}

func (s *lazyShellSlot) Open(_ context.Context, binding protocol.Binding) (protocol.Conn, error) {
	if err := s.ctx.Err(); err != nil {
		return nil, fmt.Errorf("open a destroyed slot: %w", err)
	}
	ctx, cancel := context.WithCancel(s.ctx)
	return &lazyShellConn{slot: s, binding: binding, ctx: ctx, cancel: cancel, opened: make(chan struct{})}, nil
}

func (s *lazyShellSlot) Close() error {
	s.cancel()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.slot == nil {
		return nil
	}
	return s.slot.Close()
}

// lazyShellConn supplies the empty greeting itself, and defers KindSetup inputs,
// which have no reply.
type lazyShellConn struct {
	slot    *lazyShellSlot
	binding protocol.Binding
	ctx     context.Context
	cancel  context.CancelFunc
	opened  chan struct{}
	conn    protocol.Conn // set before opened is closed

	hasGreeted bool               // owned by Read
	deferred   []protocol.Message // owned by Write
}

func (c *lazyShellConn) Read() (protocol.Message, error) {
	if !c.hasGreeted {
		c.hasGreeted = true
		return shell.NewGreeting(), nil
	}
	select {
	case <-c.opened:
		return c.conn.Read()
	case <-c.ctx.Done():
		return protocol.Message{}, net.ErrClosed
	}
}

func (c *lazyShellConn) Write(inputs ...protocol.Message) error {
	if err := c.PrepareWrite(inputs); err != nil {
		return err
	}
	if c.conn == nil {
		c.deferred = append(c.deferred, inputs...)
		return nil
	}
	return c.conn.Write(inputs...)
}

// PrepareWrite takes the sandbox if inputs need it. It implements standin.Preparer.
func (c *lazyShellConn) PrepareWrite(inputs []protocol.Message) error {
	needsSandbox := func(input protocol.Message) bool { return input.Kind != shell.KindSetup }
	if c.conn != nil || len(c.deferred)+len(inputs) <= deferredSetupLimit && !slices.ContainsFunc(inputs, needsSandbox) {
		return nil
	}
	err := c.openSession()
	if err != nil && c.ctx.Err() == nil {
		slog.Warn("cannot open a shell session", "session", c.binding.SessionID, "error", err)
		c.cancel()
	}
	return err
}

func (c *lazyShellConn) openSession() error {
	if err := c.ctx.Err(); err != nil {
		return err
	}
	slot, err := c.slot.ensureSlot()
	if err != nil {
		return err
	}
	conn, err := slot.Open(c.ctx, c.binding)
	if err != nil {
		return err
	}
	context.AfterFunc(c.ctx, func() { conn.Close() })
	if _, err := conn.Read(); err != nil {
		return fmt.Errorf("read the greeting: %w", err)
	}
	c.conn = conn
	close(c.opened)
	return conn.Write(c.deferred...)
}

func (c *lazyShellConn) Close() error {
	c.cancel()
	return nil
}
