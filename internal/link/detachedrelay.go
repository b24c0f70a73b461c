package link

import (
	"context"
	"errors"
	"io"
	"net"

	"decoysplice/internal/protocol"
)

// DetachableConn is implemented by a session that supports Leg.Detach.
type DetachableConn interface {
	// AcceptDetached returns the server side of the session's protocol on conn.
	// sendEvent reaches the handleEvent argument of Leg.Detach.
	AcceptDetached(conn net.Conn, setup DetachSetup, sendEvent func([]byte)) (protocol.Conn, error)
}

// serveTransport serves the transport of the leg id until either ends. The leg
// survives the loss of a transport that it has not moved to.
func (s *server) serveTransport(transport *stream, id uint64) {
	defer transport.Close()
	leg := s.findLeg(id)
	if leg == nil || leg.relay.Load() == nil {
		return
	}
	defer context.AfterFunc(leg.ctx, func() { transport.Close() })()
	for err := writeHello(transport, frameWelcome, hello{}); err == nil; err = transport.writeJSON(frameDetachReply, false) {
		var request detachRequest
		if err := transport.readJSON(frameDetach, &request); err != nil {
			return
		}
		if err := leg.relay.Load().serveDetached(transport, request); !errors.Is(err, ErrRefused) {
			leg.cancel(err)
			return
		}
	}
}

// serveDetached returns ErrRefused, or else why the detached session ended.
func (r *relay) serveDetached(transport *stream, request detachRequest) (err error) {
	defer recoverPanic(&err)
	detachment := r.leg.owner.Load().control.addDetachment(request.ID, func([]byte) {})
	defer detachment.Close()
	if err := r.switchOutput(transport, request, detachment); err != nil {
		return err
	}
	context.AfterFunc(detachment.ended, func() { r.leg.cancel(ErrDetached) })
	for {
		input, err := r.detached.Read()
		if errors.Is(err, io.EOF) {
			break
		}
		if err != nil {
			return err
		}
		r.replies.addInput(input)
		_ = r.session.Write(input) // as in copyInput
	}
	halfClose := protocol.Message{Kind: protocol.KindCloseWrite, Flags: protocol.Continue}
	r.replies.addInput(halfClose)
	_ = r.session.Write(halfClose)
	r.waitForOutput()
	return ErrDetached
}

// switchOutput sets r.detached if no message is on its way in either direction.
func (r *relay) switchOutput(transport *stream, request detachRequest, detachment *Detachment) (err error) {
	r.outputMutex.Lock()
	defer r.outputMutex.Unlock()
	session, isDetachable := r.session.(DetachableConn)
	if !isDetachable || r.hasSentEnd || r.outputCount != request.OutputCount || r.inputCount.Load() != int64(request.InputCount) {
		return ErrRefused
	}
	if err := transport.writeJSON(frameDetachReply, true); err != nil {
		return err
	}
	<-detachment.started.Done()
	if detachment.ended.Err() != nil {
		return ErrDetached
	}
	conn, err := session.AcceptDetached(transport.getTransport(), request.Setup, detachment.sendEvent)
	if err == nil {
		r.detached = &admittedConn{Conn: conn, detachment: detachment}
	}
	return err
}

// admittedConn holds an output until the client has admitted it, since the client does not see it.
type admittedConn struct {
	protocol.Conn
	detachment        *Detachment
	hasFinalAdmission bool
}

func (c *admittedConn) Write(outputs ...protocol.Message) error {
	for _, output := range outputs {
		if err := c.writeOutput(output); err != nil {
			return err
		}
	}
	return nil
}

func (c *admittedConn) writeOutput(output protocol.Message) error {
	if IsChangeMessage(output) {
		return c.detachment.sendChange(output)
	}
	if !c.hasFinalAdmission {
		var isAdmitted bool
		if c.hasFinalAdmission, isAdmitted = c.detachment.requestAdmission(); !isAdmitted {
			return ErrDetached
		}
	}
	return c.Conn.Write(output)
}
