package learn

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"decoysplice/internal/decoy"
	"decoysplice/internal/decoy/full"
	"decoysplice/internal/node/decoyhost"
	"decoysplice/internal/persona"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/adapters"
	"decoysplice/internal/protocol/event"
)

// LearnLocal learns from a sandbox machine that it runs in this process. The
// default for options.Protocols is every protocol that the machine serves.
func LearnLocal(ctx context.Context, options Options) (*persona.Persona, error) { //nolint:revive // a variant of Learn
	sandboxes, err := full.New(full.Options{
		Adapters:       adapters.New(nil),
		Protocols:      options.Protocols,
		Real:           options.Real,
		CacheDirectory: options.CacheDirectory,
		WarmSlotCount:  1,
		Network:        decoyhost.SlotNetwork{Record: func(event.Egress) {}},
	})
	if err != nil {
		return nil, fmt.Errorf("start the sandbox machine: %w", err)
	}
	defer sandboxes.Close()
	options.Protocols = sandboxes.Protocols()
	return Learn(ctx, newSlotOpener(ctx, sandboxes, cmp.Or(options.ReplyTimeout, DefaultReplyTimeout)), options)
}

// NewMachineOpener returns an Opener that gives each session a slot of its own.
func NewMachineOpener(ctx context.Context, machine decoy.Machine) Opener {
	return newSlotOpener(ctx, machine, DefaultReplyTimeout)
}

// newSlotOpener replaces a slot that has not opened its session within timeout.
func newSlotOpener(ctx context.Context, machine decoy.Machine, timeout time.Duration) Opener {
	const attemptLimit = 3
	return func(binding protocol.Binding) (conn protocol.Conn, err error) {
		for range attemptLimit {
			openContext, cancel := context.WithTimeout(ctx, timeout)
			conn, err = openSlot(openContext, machine, binding)
			isTimedOut := err != nil && openContext.Err() != nil && ctx.Err() == nil
			if cancel(); !isTimedOut {
				return conn, err
			}
			slog.Warn("a slot has not opened its session", "protocol", binding.Protocol, "timeout", timeout, "error", err)
		}
		return nil, fmt.Errorf("none of %d slots opened a session within %s: %w", attemptLimit, timeout, err)
	}
}

func openSlot(ctx context.Context, machine decoy.Machine, binding protocol.Binding) (protocol.Conn, error) {
	slot, err := machine.Acquire(ctx, binding)
	if err != nil {
		return nil, err
	}
	conn, err := slot.Open(ctx, binding)
	if err != nil {
		return nil, errors.Join(err, slot.Close())
	}
	return slotConn{conn, sync.OnceValue(slot.Close)}, nil
}

// slotConn is a session that owns its slot.
type slotConn struct {
	protocol.Conn
	closeSlot func() error
}

func (c slotConn) Close() error { return errors.Join(c.Conn.Close(), c.closeSlot()) }
