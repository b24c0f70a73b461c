package link

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"decoysplice/internal/persona"
	"decoysplice/internal/protocol"
)

// A detachable leg has an idle TCP connection of its own, the transport. After
// Detach, that carries the bytes of the session's own protocol:
//
//	client                          server
//	detach (transport)        ->
//	                          <-    reply (transport; the last frame if it accepts)
//	start (control)           ->    serves the protocol on the TCP connection
//	                          <-    events (control)
//	                          <-    changes (control)
//	admission (control)       <->   before the first output, or before each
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
	// InputCount is the number of messages that the client has written.
	InputCount int `json:"input_count"`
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
	// Admission is the server's request, and the client's consent.
	Admission bool `json:"admission,omitempty"`
	// IsFinal extends that consent to all later outputs.
	IsFinal bool `json:"final,omitempty"`
	// Change precedes the request for the output that follows it.
	Change *ChangeMessage `json:"change,omitempty"`
}

// Detachment is one side's handle for the signals of a detached leg.
type Detachment struct {
	control *Control
	id      string
	// started ends when the peer signals the start, and ended when it signals the end.
	started, ended         context.Context
	markStarted, markEnded context.CancelFunc
	handleEvent            func([]byte)
	// handleChange is nil unless each output needs an admission.
	handleChange atomic.Pointer[func(ChangeMessage)]
	// admissions has the IsFinal of the peer's unprocessed signal with Admission.
	admissions chan bool
}

func (c *Control) addDetachment(id string, handleEvent func([]byte)) *Detachment {
	d := &Detachment{control: c, id: id, handleEvent: handleEvent, admissions: make(chan bool, 1)}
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
	case signal.Change != nil:
		if handleChange := d.handleChange.Load(); handleChange != nil {
			(*handleChange)(*signal.Change)
		}
	case signal.Admission:
		select {
		case d.admissions <- signal.IsFinal:
		default: // A server has one request at a time.
		}
	default:
		d.handleEvent(signal.Event)
	}
	return nil
}

// Start lets the server use the connection. Its first output waits for a call of admitOutput, which may block. After
// false, the server sends nothing more. Unless handleChange is nil, each output does, after the ChangeMessages that
// precede it. handleChange must not block.
func (d *Detachment) Start(admitOutput func() bool, handleChange func(ChangeMessage)) {
	if handleChange != nil {
		d.handleChange.Store(&handleChange)
	}
	d.control.Send(frameDetachmentSignal, detachmentSignal{ID: d.id, Start: true})
	go func() {
		for {
			if _, isReceived := d.receiveAdmission(); !isReceived || !admitOutput() {
				return
			}
			d.control.Send(frameDetachmentSignal, detachmentSignal{ID: d.id, Admission: true, IsFinal: handleChange == nil})
		}
	}()
}

// receiveAdmission reports false if the detachment ends first.
func (d *Detachment) receiveAdmission() (isFinal, isReceived bool) {
	select {
	case isFinal = <-d.admissions:
		return isFinal, true
	case <-d.ended.Done():
		return false, false
	}
}

func (d *Detachment) requestAdmission() (isFinal, isAdmitted bool) {
	d.control.Send(frameDetachmentSignal, detachmentSignal{ID: d.id, Admission: true})
	return d.receiveAdmission()
}

func (d *Detachment) sendChange(output protocol.Message) error {
	change, err := DecodeChangeMessage(output)
	if err == nil {
		d.control.Send(frameDetachmentSignal, detachmentSignal{ID: d.id, Change: &change})
	}
	return err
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

func (l *Leg) dialTransport(ctx context.Context) error {
	transport, err := dialStream(ctx, l.client.dial, hello{TransportOf: l.id})
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.transport = transport
	return err
}

func (l *Leg) closeTransportLocked() {
	if l.transport != nil {
		l.transport.Close()
	}
}

// GetTransport returns the socket below the encryption of the transport of a leg
// that was opened with OpenRequest.Detachable.
func (l *Leg) GetTransport() net.Conn { return l.transport.getTransport() }

// Detach moves the session to the leg's transport. The server passes setup to
// DetachableConn.AcceptDetached. It refuses, and the leg continues, if it has
// sent more than outputCount messages or has not processed all input.
//
// No goroutine may call Write. The caller closes both the result and the leg.
func (l *Leg) Detach(outputCount int, setup DetachSetup, handleEvent func([]byte)) (*Detachment, error) {
	request := detachRequest{ID: rand.Text(), InputCount: l.GetInputCount(), OutputCount: outputCount, Setup: setup}
	defer time.AfterFunc(serverTimeout, func() { l.transport.Close() }).Stop()
	var isAccepted bool
	err := l.transport.writeJSON(frameDetach, request)
	if err == nil {
		err = l.transport.readJSON(frameDetachReply, &isAccepted)
	}
	switch {
	case err != nil:
		err = fmt.Errorf("detach the leg: %w", rejectEOF(err))
		l.abort(err) // The server may have moved the session.
		return nil, err
	case !isAccepted:
		return nil, ErrRefused
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.stopReadingLocked(ErrDetached)
	return l.client.addDetachment(request.ID, handleEvent), nil
}
