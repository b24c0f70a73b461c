package full

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"net/netip"
	"regexp"
	"time"

	"decoysplice/internal/decoy"
	"decoysplice/internal/decoy/sandbox"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/mysql"
	"decoysplice/internal/protocol/shell"
)

// resetTimeout bounds a reset, after which the slot is destroyed.
const resetTimeout = 2 * time.Second

// isResettableInput reports whether a slot that has run input may be reused.
func (s *sandboxService) isResettableInput(input protocol.Message) bool {
	if s.daemon == nil {
		return input.Has(protocol.Emulated) || input.Kind == shell.KindClose || input.Kind == protocol.KindCloseWrite || input.IsFlowControl()
	}
	return s.daemon.isResettableInput(input)
}

// recycleSlot resets or destroys a slot whose only session had binding and resettable
// inputs. journal/slot-reset.md reviews what could pass to the next session.
func (s *sandboxService) recycleSlot(used *sandboxSlot, binding protocol.Binding) error {
	ctx, cancel := context.WithTimeout(s.pool.ctx, resetTimeout)
	defer cancel()
	next := &sandboxSlot{sandbox: used.sandbox, daemon: used.daemon, namespace: used.namespace, attachment: used.attachment}
	err := errors.ErrUnsupported
	switch {
	case used.hasInterface.Load():
	case s.daemon == nil && binding.Login.User == s.options.User:
		next.sandbox, err = used.sandbox.Reset(ctx)
	// With one user id, the server could write a plugin, which could read its freed memory.
	case s.daemon != nil && s.daemon.isResettableInput != nil && binding.Login.User == s.daemon.defaultLogin && sandbox.HasIDRanges():
		err = waitForIdleMySQL(ctx, used, binding)
	}
	if err != nil {
		slog.Debug("slot is destroyed instead of reset", "protocol", binding.Protocol, "reason", err)
		return used.Close()
	}
	return s.pool.putBack(next)
}

const mySQLValue = `(@{0,2}[\w.]+|'[^'\\]*'|(connection_id|current_user|database|now|schema|user|uuid|version)\(\))`

// statelessMySQLQuery matches one statement that reads no table and changes only its session.
var statelessMySQLQuery = regexp.MustCompile(`(?i)^(` +
	`select ` + mySQLValue + `(, ?` + mySQLValue + `)*( limit \d+)?|set (names \w+|(autocommit|@\w+) ?= ?` + mySQLValue + `)|` +
	`show (databases|grants|tables|(global |session )?variables( like '[\w%]+')?)|begin|commit|rollback);?$`)

// isStatelessMySQLInput examines the packet that the server gets, not Message.Command.
func isStatelessMySQLInput(input protocol.Message) bool {
	const headerSize = 4
	if input.Kind != mysql.KindCommand || len(input.Data) <= headerSize {
		return input.Kind == protocol.KindCloseWrite
	}
	payload := input.Data[headerSize:]
	isWholePacket := bytes.Equal(input.Data, mysql.EncodePacket(0, payload))
	return isWholePacket && (payload[0] == mysql.CommandQuit || payload[0] == mysql.CommandPing ||
		payload[0] == mysql.CommandQuery && statelessMySQLQuery.Match(payload[1:]))
}

// waitForIdleMySQL returns when the server has ended the connection of binding.
func waitForIdleMySQL(ctx context.Context, slot *sandboxSlot, binding protocol.Binding) error {
	query := mysql.NewQuery("SELECT CONCAT('count=', COUNT(*), ';') AS c FROM information_schema.PROCESSLIST")
	binding.Source = netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), 0)
	binding.Target = binding.Source
	for {
		replies, err := decoy.RunProbe(ctx, func(binding protocol.Binding) (protocol.Conn, error) { return slot.Open(ctx, binding) }, binding, query)
		if err != nil || bytes.Contains(replies[1], []byte("count=1;")) {
			return err
		}
		time.Sleep(resetTimeout / 100)
	}
}
