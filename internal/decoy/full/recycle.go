package full

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"decoysplice/internal/decoy/sandbox"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
)

// resetTimeout bounds a reset, after which the slot is destroyed.
const resetTimeout = 2 * time.Second

// isResettableInput reports whether a shell that has run input may be reused.
func isResettableInput(input protocol.Message) bool {
	return input.Has(protocol.Emulated) || input.Kind == shell.KindClose || input.Kind == protocol.KindCloseWrite || input.IsFlowControl() || input.IsStateMessage()
}

// recycleSlot resets or destroys a slot whose only session had binding and resettable
// inputs. journal/slot-reset.md reviews what could pass to the next session. A server is
// never reused, because its counters and its heap show earlier statements.
func (s *sandboxService) recycleSlot(used *sandboxSlot, binding protocol.Binding) error {
	ctx, cancel := context.WithTimeout(s.pool.ctx, resetTimeout)
	defer cancel()
	var box *sandbox.Sandbox
	err := errors.ErrUnsupported
	if !used.hasInterface.Load() && s.daemon == nil && binding.Login.User == s.options.User {
		box, err = used.sandbox.Reset(ctx)
	}
	if err != nil {
		slog.Debug("slot is destroyed instead of reset", "protocol", binding.Protocol, "reason", err)
		return used.Close()
	}
	next := s.newSlot(box)
	next.namespace, next.attachment = used.namespace, used.attachment
	return s.pool.putBack(next)
}
