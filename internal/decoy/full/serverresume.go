package full

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"decoysplice/internal/decoy/sandbox"
	"decoysplice/internal/protocol"
)

// sharedStartTimeout is how long a restore waits for one server of a slot with several services. The visit can make a
// start hang, and both databases together must leave a login's timeout of 50 s to the others.
const sharedStartTimeout = 20 * time.Second

// resumeServers leaves a broken database down if the slot's other services still have files to serve.
func (s *sandboxSlot) resumeServers(ctx context.Context, binding protocol.Binding, header sandboxHeader) error {
	for _, protocolName := range header.AddedServices {
		source, err := s.origin.machine.findSandboxService(protocolName)
		if err != nil {
			return err
		}
		s.addService(source)
	}
	isShared, timeout := binding.SharesSlot() || len(header.AddedServices) > 0, startTimeout
	if isShared {
		timeout = sharedStartTimeout
	}
	for _, service := range s.listServices() {
		switch err := service.resumeServer(ctx, header, timeout); {
		case err == nil:
		case ctx.Err() != nil || !isShared:
			return err
		default:
			s.hasFailedServer = true
			slog.Warn("a server of a restored slot stays down", "session", binding.SessionID, "error", err)
		}
	}
	return nil
}

// HasFailedServer implements decoy.RestoredSlot.
func (s *sandboxSlot) HasFailedServer() bool { return s.hasFailedServer }

// resumeServer precedes the binding. A start that exceeds timeout goes on, unless the server would lack the rows of a dump.
func (s *slotService) resumeServer(ctx context.Context, header sandboxHeader, timeout time.Duration) error {
	d := s.daemon
	if s.mayLackRows = slices.Contains(header.UnflushedServers, s.protocolName); s.mayLackRows {
		return fmt.Errorf("the server of %s was not flushed, and may have lost its rows", s.protocolName)
	}
	if d == nil || d.bindScript != "" || !header.IsShutDown && slices.Contains(header.StoppedServers, s.protocolName) {
		return nil
	}
	err := s.startSavedServer(ctx, header, timeout)
	loadRows := s.findRowLoader(header)
	if loadRows == nil {
		return err
	}
	if err == nil {
		if err = loadRows(ctx); err == nil {
			return nil
		}
		err, s.mayLackRows = fmt.Errorf("load the rows of %s: %w", d.program, err), true
	}
	// Its clients must not read the tables without their rows. Only the server and its script have that user yet.
	return errors.Join(err, s.sandbox.Run(ctx, sandbox.Command{Script: "kill -KILL -1 || true", User: d.user}, nil))
}

func (s *slotService) startSavedServer(ctx context.Context, header sandboxHeader, timeout time.Duration) error {
	d := s.daemon
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if header.IsShutDown && d.rebootScript != "" {
		if err := runBeforeBinding(ctx, s.sandbox, d.buildCommand(d.rebootScript, header.listDumpVariables()...), nil); err != nil {
			return fmt.Errorf("reboot %s: %w", d.program, err)
		}
	}
	return d.startBeforeBinding(ctx, s.sandbox, d.resumeScript)
}

// findRowLoader returns nil unless header may have a dump of this server.
func (s *slotService) findRowLoader(header sandboxHeader) func(context.Context) error {
	switch d := s.daemon; {
	case header.HasUnloggedDump && d.unloggedScript != "":
		return s.loadUnloggedTables
	case (header.HasDump || header.CrashDumpID != "") && d.loadScript != "":
		return func(ctx context.Context) error {
			return runBeforeBinding(ctx, s.sandbox, d.buildClientCommand(d.loadScript, header.listDumpVariables()...), nil)
		}
	}
	return nil
}
