package link

import (
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"decoysplice/internal/protocol"
)

// LeasedConn is implemented by a session that handles Leg.Claim and Leg.Retain.
type LeasedConn interface {
	Claim()
	Retain()
}

// relay joins the server side of a leg to its session.
type relay struct {
	connection frameConn
	session    protocol.Conn
	closeOnce  sync.Once
	// clientEnded is set when the client's end frame has arrived.
	clientEnded atomic.Bool
	// writing is set during session.Write, and probeTimer runs while it is set.
	writing    atomic.Bool
	probeTimer *time.Timer

	control    *Control
	outputDone chan struct{}
	// outputMutex is held while writing output, and guards the rest.
	outputMutex sync.Mutex
	outputCount int
	hasSentEnd  bool
	// detached replaces connection after Leg.Detach.
	detached protocol.Conn
}

// relaySession accepts the leg, relays it and closes session. If it returns
// nil, end frames have passed in both directions.
func relaySession(control *Control, connection frameConn, session protocol.Conn) error {
	r := &relay{connection: connection, session: session, control: control, outputDone: make(chan struct{})}
	r.probeTimer = time.AfterFunc(time.Hour, r.probeClient)
	defer r.probeTimer.Stop()
	connection.postFrame(frameAccept)
	if forwarded, ok := session.(ForwardedConn); ok {
		joinChannels(connection, forwarded)
	}
	outputResult := make(chan error, 1)
	go func() { outputResult <- r.abortOnError(r.copyOutput()) }()
	inputError := r.abortOnError(r.copyInput())
	return errors.Join(inputError, r.abortOnError(r.closeSession()), <-outputResult)
}

func (r *relay) abortOnError(err error) error {
	if err == nil {
		return nil
	}
	r.connection.Close()
	return errors.Join(err, r.closeSession())
}

// closeSession returns an error only after a panic.
func (r *relay) closeSession() (err error) {
	defer recoverPanic(&err)
	r.closeOnce.Do(func() { r.session.Close() })
	return nil
}

// probeClient detects a closed connection while nothing reads from it, because
// the session is applying backpressure. Otherwise the slot would leak.
func (r *relay) probeClient() {
	if r.writing.Load() && r.abortOnError(r.connection.writeFrame(frameHeartbeat, nil)) == nil {
		r.probeTimer.Reset(HeartbeatInterval)
	}
}

func (r *relay) copyInput() (err error) {
	defer recoverPanic(&err)
	var batch []protocol.Message
	batchSize := 0
	for {
		frame, err := r.connection.readFrame()
		if err != nil {
			return err
		}
		switch frame.Type {
		case frameMessage:
			message, err := protocol.DecodeMessage(frame.Payload)
			if err != nil {
				return err
			}
			batch = append(batch, message)
			if batchSize += message.Size(); batchSize >= batchSizeLimit || !r.connection.hasBufferedMessage() {
				r.writeInput(batch)
				clear(batch)
				batch, batchSize = batch[:0], 0
			}
		case frameClaim:
			if leased, ok := r.session.(LeasedConn); ok {
				leased.Claim()
			}
		case frameRetain:
			if leased, ok := r.session.(LeasedConn); ok {
				leased.Retain()
			}
		case frameDetach:
			if err := r.serveDetached(frame); err != nil {
				return err
			}
		case frameEnd:
			r.clientEnded.Store(true)
			return nil
		default:
			return newTypeError(frame.Type)
		}
	}
}

// writeInput ignores a write error: a decoy that has closed may still have
// unread output, and Read reports how the session ended.
func (r *relay) writeInput(batch []protocol.Message) {
	r.writing.Store(true)
	r.probeTimer.Reset(HeartbeatInterval)
	_ = r.session.Write(batch...)
	r.writing.Store(false)
	r.probeTimer.Stop()
}

func (r *relay) copyOutput() (err error) {
	defer close(r.outputDone)
	defer recoverPanic(&err)
	for {
		message, err := r.session.Read()
		if errors.Is(err, io.EOF) || r.clientEnded.Load() {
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

func (r *relay) endOutput() error {
	r.outputMutex.Lock()
	defer r.outputMutex.Unlock()
	if r.hasSentEnd = true; r.detached != nil {
		return r.detached.Close()
	}
	return r.connection.writeFrame(frameEnd, nil)
}

func (r *relay) writeOutput(message protocol.Message) error {
	r.outputMutex.Lock()
	defer r.outputMutex.Unlock()
	if r.outputCount++; r.detached != nil {
		return r.detached.Write(message)
	}
	return r.connection.Write(message)
}
