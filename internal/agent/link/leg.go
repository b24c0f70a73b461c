package link

import (
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"decoysplice/internal/protocol"
)

// closeTimeout limits the exchange of end frames. After it the leg is reset.
const closeTimeout = 250 * time.Millisecond

// Leg is the client side of one decoy session. It implements protocol.Conn.
type Leg struct {
	client          *Client
	connection      frameConn
	closeConnection func()

	// writers is read-locked by each call that queues frames, and locked once
	// after closed is set, so that no frame can follow the end frame.
	writers sync.RWMutex
	closed  atomic.Bool
	// detachReply is set while Detach waits for the server.
	detachReply atomic.Pointer[chan error]

	readMutex sync.Mutex
	readError error // io.EOF after the server's end frame
}

// Read returns the next output. It returns io.EOF only if the decoy closed the
// session in order; any other error is a failure, an eviction or fencing.
func (l *Leg) Read() (protocol.Message, error) {
	message, err := l.readMessage()
	if l.closed.Load() {
		return protocol.Message{}, net.ErrClosed
	}
	return message, err
}

func (l *Leg) readMessage() (protocol.Message, error) {
	l.readMutex.Lock()
	defer l.readMutex.Unlock()
	for l.readError == nil {
		switch frame, err := l.connection.readFrame(); {
		case err != nil:
			l.readError = l.client.explainError(err)
		case frame.Type == frameMessage:
			var message protocol.Message
			message, l.readError = protocol.DecodeMessage(frame.Payload)
			return message, l.readError
		case frame.Type == frameEnd:
			l.readError = io.EOF
		case frame.Type == frameAccept && l.finishDetach(ErrDetached):
			l.readError = ErrDetached
		case frame.Type == frameRefuse && l.finishDetach(ErrRefused):
		case frame.Type != frameHeartbeat:
			l.readError = newTypeError(frame.Type)
		}
	}
	l.finishDetach(l.readError)
	return protocol.Message{}, l.readError
}

// HasBufferedMessage reports whether Read would return a message without waiting.
func (l *Leg) HasBufferedMessage() bool {
	l.readMutex.Lock()
	defer l.readMutex.Unlock()
	return l.connection.hasBufferedMessage()
}

// NotifyReadable arranges one call of callback, which must not block, for when
// Read has a result. It reports false, and the caller must Read instead, if that
// is already so or the leg has a connection of its own.
func (l *Leg) NotifyReadable(callback func()) bool {
	shared, ok := l.connection.(*channel)
	return ok && shared.notifyReadable(callback)
}

// TryWrite sends message if that needs no waiting, and reports whether it did.
func (l *Leg) TryWrite(message protocol.Message) bool {
	shared, ok := l.connection.(*channel)
	if !ok || !l.beginWrite() {
		return false
	}
	defer l.writers.RUnlock()
	return shared.tryWrite(message)
}

// Write blocks while the decoy does not read.
func (l *Leg) Write(messages ...protocol.Message) error {
	if !l.beginWrite() {
		return net.ErrClosed
	}
	defer l.writers.RUnlock()
	return l.connection.Write(messages...)
}

// Claim protects a speculative leg from eviction. It does not block, and takes
// effect before any later Write.
func (l *Leg) Claim() { l.postFrame(frameClaim) }

// Retain keeps the leg's slot for a returning attacker. It does not block, and
// takes effect before any later Write or Close.
func (l *Leg) Retain() { l.postFrame(frameRetain) }

func (l *Leg) postFrame(frameType FrameType) {
	if l.beginWrite() {
		defer l.writers.RUnlock()
		l.connection.postFrame(frameType)
	}
}

// beginWrite read-locks writers, unless the leg is closed. It does not block.
func (l *Leg) beginWrite() bool {
	if !l.writers.TryRLock() {
		return false
	}
	if l.closed.Load() {
		l.writers.RUnlock()
		return false
	}
	return true
}

// Close ends the session without blocking. A pending Read or Write returns
// after one round trip, or after closeTimeout.
func (l *Leg) Close() error {
	if !l.closed.Swap(true) {
		go l.exchangeEndFrames()
	}
	return nil
}

// exchangeEndFrames gives the server time to process all earlier frames.
func (l *Leg) exchangeEndFrames() {
	defer l.closeConnection()
	defer time.AfterFunc(closeTimeout, l.closeConnection).Stop()
	l.writers.Lock()
	err := l.connection.writeFrame(frameEnd, nil)
	l.writers.Unlock()
	for err == nil {
		_, err = l.readMessage()
	}
}
