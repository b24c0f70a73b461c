package link

import (
	"context"
	"errors"
	"io"
	"net"
	"time"

	"decoysplice/internal/protocol"
)

// halfCloseTimeout bounds the wait for output after a detached leg's last input.
const halfCloseTimeout = 10 * time.Second

// DetachableConn is implemented by a session that supports Leg.Detach.
type DetachableConn interface {
	// AcceptDetached returns the server side of the session's protocol on conn.
	// sendEvent reaches the handleEvent argument of Leg.Detach.
	AcceptDetached(conn net.Conn, setup DetachSetup, sendEvent func([]byte)) (protocol.Conn, error)
}

// serveDetached handles a detach frame. It returns nil only after a refusal.
func (r *relay) serveDetached(frame Frame) error {
	var request detachRequest
	if err := frame.Decode(frameDetach, &request); err != nil {
		return err
	}
	detachment := r.control.addDetachment(request.ID, func([]byte) {})
	defer detachment.Close()
	if err := r.switchOutput(request, detachment); errors.Is(err, ErrRefused) {
		return r.connection.writeFrame(frameRefuse, nil)
	} else if err != nil {
		return err
	}
	context.AfterFunc(detachment.ended, func() { _ = r.abortOnError(ErrDetached) })
	for {
		input, err := r.detached.Read()
		if errors.Is(err, io.EOF) {
			break
		}
		if err != nil {
			return err
		}
		_ = r.session.Write(input) // as in writeInput
	}
	_ = r.session.Write(protocol.Message{Kind: protocol.KindCloseWrite, Flags: protocol.Continue})
	select {
	case <-r.outputDone:
	case <-time.After(halfCloseTimeout):
	}
	return ErrDetached
}

// switchOutput sets r.detached if the client has all output so far.
func (r *relay) switchOutput(request detachRequest, detachment *Detachment) (err error) {
	r.outputMutex.Lock()
	defer r.outputMutex.Unlock()
	session, isDetachable := r.session.(DetachableConn)
	connection, isDedicated := r.connection.(*stream)
	if r.hasSentEnd {
		// No frame may follow the end frame.
		return newTypeError(frameDetach)
	}
	if !isDetachable || !isDedicated || r.outputCount != request.OutputCount {
		return ErrRefused
	}
	if err := r.connection.writeFrame(frameAccept, nil); err != nil {
		return err
	}
	connection.forbidWrites(ErrDetached)
	if <-detachment.started.Done(); detachment.ended.Err() != nil {
		return ErrDetached
	}
	r.detached, err = session.AcceptDetached(connection.getTransport(), request.Setup, detachment.sendEvent)
	return err
}
