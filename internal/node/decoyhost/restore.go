package decoyhost

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"

	"decoysplice/internal/decoy"
	"decoysplice/internal/link"
	"decoysplice/internal/protocol"
)

// restoreConn serves link.TransferRestore.
type restoreConn struct {
	ctx             context.Context
	cancel          context.CancelCauseFunc
	inputs, outputs chan protocol.Message
}

// openRestore registers a slot that has no state until its snapshot has arrived.
func (a *agentHandler) openRestore(request link.OpenRequest) (protocol.Conn, error) {
	slot := a.registerSlot(nil, request)
	conn := &restoreConn{inputs: make(chan protocol.Message), outputs: make(chan protocol.Message)}
	conn.ctx, conn.cancel = context.WithCancelCause(slot.lifetime)
	a.workers.Go(func() {
		if err := conn.restoreSlot(slot); err != nil && conn.ctx.Err() == nil {
			slog.Warn("cannot restore a visit's archive", "session", slot.firstSessionID, "error", err)
			conn.cancel(err)
		}
	})
	return leasedConn{Conn: conn, host: a.host, slot: slot}, nil
}

func (c *restoreConn) restoreSlot(slot *leasedSlot) error {
	if err := c.waitForTurn(slot); err != nil {
		return err
	}
	c.sendOutput(protocol.EndMarker(0))
	err := slot.restoreSnapshot(c.ctx, &link.SnapshotReader{ReadChunk: func() (protocol.Message, error) { return c.receiveMessage(c.inputs) }})
	if slot.restores.finishRestore(); err != nil {
		return err
	}
	result := protocol.EndMarker(0)
	if restored, isSandbox := slot.getResident().(decoy.RestoredSlot); isSandbox && restored.HasFailedServer() {
		result.Flags |= protocol.Approximate
	}
	c.sendOutput(result)
	return nil
}

func (c *restoreConn) waitForTurn(slot *leasedSlot) error {
	for {
		switch err := slot.restores.waitForTurn(c.ctx, slot.header.Binding.StartTime); {
		case errors.Is(err, link.ErrRestoreQueued):
			c.sendOutput(protocol.Message{})
		case !errors.Is(err, link.ErrHostNotReady):
			return err
		}
	}
}

// restoreSnapshot takes the identity of the machine from the untrusted snapshot, and that of the visit from the slot's request.
func (s *suspendableSlot) restoreSnapshot(ctx context.Context, snapshot io.Reader) error {
	ctx, cancel := context.WithTimeout(ctx, archiveTimeout)
	defer cancel()
	return decodeArchive(snapshot, func(header archiveHeader, snapshot *bufio.Reader) error {
		requested, binding := s.header.Binding, header.Binding
		if binding.GetVisitProtocol() != requested.GetVisitProtocol() {
			return fmt.Errorf("the snapshot has the protocol %.32q, expected %q", binding.GetVisitProtocol(), requested.GetVisitProtocol())
		}
		binding.SessionID, binding.Leg, binding.Source, binding.Target = requested.SessionID, requested.Leg, requested.Source, requested.Target
		resident, err := s.machine.RestoreSnapshot(ctx, binding, snapshot)
		if err != nil {
			return err
		}
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if ctx.Err() != nil { // Close may have run.
			return errors.Join(ctx.Err(), resident.Close())
		}
		s.resident = resident
		s.restoredBinding.Store(&binding)
		return nil
	})
}

func (c *restoreConn) sendOutput(output protocol.Message) { _ = c.sendMessage(c.outputs, output) } // The next step fails too.

func (c *restoreConn) sendMessage(channel chan<- protocol.Message, message protocol.Message) error {
	select {
	case channel <- message:
		return nil
	case <-c.ctx.Done():
		return context.Cause(c.ctx)
	}
}

func (c *restoreConn) receiveMessage(channel <-chan protocol.Message) (protocol.Message, error) {
	select {
	case message := <-channel:
		return message, nil
	case <-c.ctx.Done():
		return protocol.Message{}, context.Cause(c.ctx)
	}
}

func (c *restoreConn) Read() (protocol.Message, error) { return c.receiveMessage(c.outputs) }

func (c *restoreConn) Write(inputs ...protocol.Message) error {
	for _, input := range inputs {
		if err := c.sendMessage(c.inputs, input); err != nil {
			return err
		}
	}
	return nil
}

func (c *restoreConn) Close() error {
	c.cancel(nil)
	return nil
}
