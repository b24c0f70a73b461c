package link

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"time"

	"decoysplice/internal/persona"
)

// A detached leg is a plain TCP connection that carries the bytes of the
// session's own protocol:
//
//	client                          server
//	detach (leg)              ->
//	                          <-    accept or refuse (leg; the last frame if accept)
//	start (control)           ->    serves the protocol on the TCP connection
//	                          <-    events (control)
//	end (control)             <->
//
// The server sends no raw byte before start, so none can enter the client's
// TLS buffer or socket.

// ErrDetached is the result of Leg.Read after a successful Detach.
var ErrDetached = errors.New("the leg is detached")

// DetachSetup holds the parts of a persona and identity that an adapter needs.
type DetachSetup struct {
	Hostname string            `json:"hostname"`
	Accounts []persona.Account `json:"accounts,omitempty"`
	// Certificates is a DER chain, and PrivateKey its PKCS #8 key.
	Certificates [][]byte `json:"certificates,omitempty"`
	PrivateKey   []byte   `json:"private_key,omitempty"`
}

type detachRequest struct {
	ID string `json:"id"`
	// OutputCount is the number of messages that the client has processed.
	OutputCount int         `json:"output_count"`
	Setup       DetachSetup `json:"setup"`
}

// detachmentSignal is a control frame about one detached leg.
type detachmentSignal struct {
	ID    string `json:"id"`
	Start bool   `json:"start,omitempty"`
	End   bool   `json:"end,omitempty"`
	Event []byte `json:"event,omitempty"`
}

// Detachment is one side's handle for the signals of a detached leg.
type Detachment struct {
	control *Control
	id      string
	// started ends when the peer signals the start, and ended when it signals the end.
	started, ended         context.Context
	markStarted, markEnded context.CancelFunc
	handleEvent            func([]byte)
}

func (c *Control) addDetachment(id string, handleEvent func([]byte)) *Detachment {
	d := &Detachment{control: c, id: id, handleEvent: handleEvent}
	d.ended, d.markEnded = context.WithCancel(c.ctx)
	d.started, d.markStarted = context.WithCancel(d.ended)
	c.detachments.Store(id, d)
	return d
}

func (c *Control) handleDetachmentSignal(frame Frame) error {
	var signal detachmentSignal
	if err := frame.Decode(frameDetachmentSignal, &signal); err != nil {
		return err
	}
	found, _ := c.detachments.Load(signal.ID)
	switch d, ok := found.(*Detachment); {
	case !ok:
	case signal.Start:
		d.markStarted()
	case signal.End:
		d.markEnded()
	default:
		d.handleEvent(signal.Event)
	}
	return nil
}

// Start lets the server use the connection.
func (d *Detachment) Start() {
	d.control.Send(frameDetachmentSignal, detachmentSignal{ID: d.id, Start: true})
}

func (d *Detachment) sendEvent(encoded []byte) {
	d.control.Send(frameDetachmentSignal, detachmentSignal{ID: d.id, Event: encoded})
}

// WaitEnd returns nil when the peer has closed its socket, which may still have
// unsent bytes. It returns an error if ctx or the incarnation ends.
func (d *Detachment) WaitEnd(ctx context.Context) error {
	select {
	case <-d.ended.Done():
		return context.Cause(d.control.ctx)
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// Close signals the end to the peer.
func (d *Detachment) Close() {
	d.markEnded()
	d.control.detachments.Delete(d.id)
	d.control.Send(frameDetachmentSignal, detachmentSignal{ID: d.id, End: true})
}

// GetTransport returns the connection below the encryption of a leg that was
// opened with OpenRequest.Detachable.
func (l *Leg) GetTransport() net.Conn { return l.connection.(*stream).getTransport() }

// Detach turns the leg's transport into a plain connection. The server passes
// setup to DetachableConn.AcceptDetached. It refuses, and the leg continues, if
// it has sent more than outputCount messages.
//
// Another goroutine must be calling Read, and none may call Write. The caller
// closes both the result and the leg.
func (l *Leg) Detach(outputCount int, setup DetachSetup, handleEvent func([]byte)) (*Detachment, error) {
	// Holding writers until the reply keeps an end frame out of the raw stream.
	if !l.beginWrite() {
		return nil, net.ErrClosed
	}
	defer l.writers.RUnlock()
	request := detachRequest{ID: rand.Text(), OutputCount: outputCount, Setup: setup}
	reply := make(chan error, 1)
	l.detachReply.Store(&reply)
	err := writeJSON(l.connection, frameDetach, request)
	if err == nil {
		select {
		case err = <-reply:
		case <-time.After(serverTimeout):
			l.closeConnection()
			err = fmt.Errorf("no reply to the detach frame within %s", serverTimeout)
		}
	}
	if !errors.Is(err, ErrDetached) {
		return nil, err
	}
	l.connection.(*stream).forbidWrites(ErrDetached)
	return l.client.addDetachment(request.ID, handleEvent), nil
}

// finishDetach passes result to a pending Detach, and reports whether there is one.
func (l *Leg) finishDetach(result error) bool {
	reply := l.detachReply.Swap(nil)
	if reply != nil {
		*reply <- result
	}
	return reply != nil
}
