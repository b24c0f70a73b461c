package link

import (
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"decoysplice/internal/base/stack"
	"decoysplice/internal/protocol"
)

// drainTimeout is how long a session may take for the input that preceded its close.
const drainTimeout = 250 * time.Millisecond

// relay joins the end of a leg's channel to its session.
type relay struct {
	leg     *serverLeg
	session protocol.Conn

	// pendingFlags are the leaseFlags that must be applied before the next input.
	// They are cleared, and applied, under flagsMutex.
	pendingFlags atomic.Uint32
	flagsMutex   sync.Mutex
	inputCount   atomic.Int64
	// replies is used only after Leg.Detach.
	replies replyTracker

	outputDone chan struct{}
	// outputMutex is held while writing output, and guards the rest.
	outputMutex sync.Mutex
	outputCount int
	hasSentEnd  bool
	// detached replaces leg after Leg.Detach.
	detached protocol.Conn
}

// relaySession accepts the leg, relays it until it ends, and closes session. A
// session that closes first keeps its leg until the client has read its output.
func (l *serverLeg) relaySession(session protocol.Conn) error {
	r := &relay{leg: l, session: session, outputDone: make(chan struct{})}
	l.relay.Store(r)
	closeSession := sync.OnceFunc(func() {
		defer recoverPanic(new(error))
		session.Close()
	})
	inputDone := make(chan struct{})
	context.AfterFunc(l.ctx, func() {
		l.finish()
		select {
		case <-inputDone:
		case <-time.After(drainTimeout):
			closeSession()
		}
	})
	go func() {
		stack.Grow()
		defer close(r.outputDone)
		if err := r.copyOutput(); err != nil {
			l.cancel(err)
		}
	}()
	cause := r.copyInput()
	_ = r.applyPendingFlags() // A Retain precedes the end of ctx, which ends an agent's lease.
	l.cancel(cause)
	close(inputDone)
	closeSession()
	<-r.outputDone
	return context.Cause(l.ctx)
}

// scheduleFlags does not leave flags to copyInput, which may be blocked.
func (r *relay) scheduleFlags(flags leaseFlags) {
	r.pendingFlags.Or(uint32(flags))
	go func() {
		if err := r.applyPendingFlags(); err != nil {
			r.leg.cancel(err)
		}
	}()
}

// applyPendingFlags returns an error only after a panic.
func (r *relay) applyPendingFlags() (err error) {
	defer recoverPanic(&err)
	r.flagsMutex.Lock()
	defer r.flagsMutex.Unlock()
	flags := leaseFlags(r.pendingFlags.Swap(0))
	if flags == 0 {
		return nil
	}
	flags = applyFlags(r.session, flags)
	r.leg.mutex.Lock()
	defer r.leg.mutex.Unlock()
	r.leg.confirmFlagsLocked(r.session, flags)
	return nil
}

// copyInput returns why the leg ends.
func (r *relay) copyInput() (err error) {
	defer recoverPanic(&err)
	var batch []protocol.Message
	batchSize := 0
	for {
		frame, err := r.leg.readFrame()
		switch {
		case err != nil:
			return err
		case frame.Type == frameEnd:
			return io.EOF
		case frame.Type != frameMessage:
			return newTypeError(frame.Type)
		}
		message, err := protocol.DecodeMessage(frame.Payload)
		if err != nil {
			return err
		}
		batch, batchSize = append(batch, message), batchSize+message.Size()
		if batchSize < batchSizeLimit && r.leg.hasBufferedMessage() {
			continue
		}
		if err := r.applyPendingFlags(); err != nil {
			return err
		}
		// A decoy that has closed may still have unread output, and Read reports
		// how the session ended.
		_ = r.session.Write(batch...)
		r.inputCount.Add(int64(len(batch)))
		clear(batch)
		batch, batchSize = batch[:0], 0
	}
}

func (r *relay) copyOutput() (err error) {
	defer recoverPanic(&err)
	r.sendFrame(Frame{Type: frameAccept, Payload: encodeAccept(false, r.session)}) // It shares a packet with a greeting that is ready.
	for {
		message, err := r.session.Read()
		if errors.Is(err, io.EOF) {
			return r.endOutput()
		}
		if err != nil {
			return err
		}
		if err := r.writeOutput(message); err != nil {
			return err
		}
	}
}

func (r *relay) sendFrame(frame Frame) {
	r.leg.mutex.Lock()
	defer r.leg.mutex.Unlock()
	if r.leg.ctx.Err() == nil {
		r.leg.sendLocked(sentFrame{Frame: frame}, false)
	}
}

func (r *relay) endOutput() error {
	r.outputMutex.Lock()
	defer r.outputMutex.Unlock()
	r.hasSentEnd = true
	if r.detached != nil {
		return r.detached.Close()
	}
	r.sendFrame(Frame{Type: frameEnd})
	return nil
}

func (r *relay) writeOutput(message protocol.Message) error {
	r.outputMutex.Lock()
	defer r.outputMutex.Unlock()
	r.outputCount++
	if r.detached != nil {
		r.replies.beginWrite(message)
		defer r.replies.endWrite()
		return r.detached.Write(message)
	}
	r.leg.mutex.Lock()
	defer r.leg.mutex.Unlock()
	err := r.leg.waitForWindowLocked()
	if err == nil {
		r.leg.sendMessageLocked(message)
	}
	return err
}
