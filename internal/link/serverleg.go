package link

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"

	"decoysplice/internal/base/stack"
	"decoysplice/internal/protocol"
)

// Causes of the end of a leg.
var (
	errLeaseEnded     = errors.New("the lease has ended")
	errClosedByClient = errors.New("the client closed the leg")
	errProbed         = errors.New("probe answered")
)

// LeasedConn is implemented by a session that handles Leg.Claim and Leg.Retain.
// The methods of one that is also a ForwardedConn must not block.
type LeasedConn interface {
	// Claim reports false if the lease has already ended.
	Claim() bool
	Retain()
}

// serverLeg is the server side of one decoy session. It is either the end of its
// channel (relay.go), or a route to a leg of another link (route.go).
type serverLeg struct {
	// The channel's mutex guards the mutable fields of the leg too. It is taken
	// before that of outbound.
	channel
	ctx    context.Context
	cancel context.CancelCauseFunc
	// owner repeats the channel's control and epoch for those without the mutex.
	owner atomic.Pointer[legOwner]
	// relay or outbound is set when the session has been opened.
	relay    atomic.Pointer[relay]
	outbound *Leg
	session  ForwardedConn

	// terms has the flags that the client has requested.
	terms leaseTerms
	// lastSource is the connection of the owner's latest frame, shortcuts aside.
	lastSource *connection
}

type legKey struct{}

// AbortLeg fails the leg for which Handler.Open got ctx, even if no call of its
// session ever returns.
func AbortLeg(ctx context.Context, cause error) {
	if l, ok := ctx.Value(legKey{}).(*serverLeg); ok {
		l.cancel(cause)
	}
}

type legOwner struct {
	control *Control
	epoch   uint32
}

const fencedSequence = 1

// buildReset encodes io.EOF, which is an orderly close, as an empty payload, and
// fencing as fencedSequence.
func buildReset(header channelHeader, cause error) laneFrame {
	reset := laneFrame{Frame: Frame{Type: frameReset}, channelHeader: channelHeader{id: header.id, epoch: header.epoch}}
	reset.isDeferred = cause == io.EOF //nolint:errorlint // A wrapped io.EOF is a failure.
	if errors.As(cause, new(fencingError)) {
		reset.sequence = fencedSequence
	}
	if !reset.isDeferred {
		reset.Payload = []byte(cause.Error())
	}
	return reset
}

func decodeReset(payload []byte) error {
	if len(payload) == 0 {
		return io.EOF
	}
	return fmt.Errorf("leg reset: %.300q", payload)
}

func (i *incarnation) openLeg(source *connection, frame laneFrame) {
	request := OpenRequest{Epoch: frame.epoch, channelID: frame.id}
	if err := frame.Decode(frameOpen, &request); err != nil {
		source.sendFrame(buildReset(frame.channelHeader, err))
		return
	}
	s, name := i.server, newLegName(request)
	l := &serverLeg{terms: newLeaseTerms(request), lastSource: source}
	l.initialize(i.control, frame.id, frame.epoch)
	l.receiveSequence, l.readCount, l.mayDefer = 1, 1, request.isDeferrable()
	l.ctx, l.cancel = context.WithCancelCause(s.ctx)
	l.owner.Store(&legOwner{control: i.control, epoch: frame.epoch})
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.legs[l.id] = l
	if !request.Probe && !request.Lookup && request.SlotAction == "" {
		s.legsByName[name] = l
	}
	s.workers.Go(func() {
		stack.Grow()
		l.cancel(l.serveSession(i, request))
		l.finish()
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(s.legs, l.id)
		if s.legsByName[name] == l {
			delete(s.legsByName, name)
		}
	})
}

// serveSession returns why the leg ended, after its session has been closed.
func (l *serverLeg) serveSession(opener *incarnation, request OpenRequest) (err error) {
	defer recoverPanic(&err)
	var session protocol.Conn
	switch {
	case request.Probe:
		err = errProbed
		if forwarder, ok := opener.handler.(ProbeForwarder); ok && !forwarder.ForwardProbe(l.ctx, request.Decoy) {
			err = ErrHostNotReady
		}
	case request.Lookup:
		session, err = opener.server.lookUpLeg(newLegName(request))
	default:
		session, err = opener.handler.Open(context.WithValue(l.ctx, legKey{}, l), request)
	}
	if err != nil {
		return err
	}
	if outbound := findRoute(session, request); outbound != nil {
		return l.routeSession(session.(ForwardedConn), outbound)
	}
	return l.relaySession(session)
}

// finish tells the client why the leg ended, unless that has been done. ctx must have ended.
func (l *serverLeg) finish() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	cause := context.Cause(l.ctx)
	if l.err == nil && !errors.Is(cause, errClosedByClient) {
		l.control.connection.Load().sendFrame(buildReset(channelHeader{id: l.id, epoch: l.epoch}, cause))
	}
	l.setErrorLocked(cause)
}

func (l *serverLeg) receiveFrame(sender *incarnation, source *connection, frame laneFrame, batch *flushBatch) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if err := l.admitFrameLocked(sender, frame); err != nil {
		// Other frames were sent before an earlier reset arrived.
		if frame.Type == frameOpen || frame.Type == frameResume || frame.Type == frameTakeOver {
			batch.sendFrame(source, buildReset(frame.channelHeader, err))
		}
		return
	}
	if source.isShortcut {
		l.shortcut = source
	} else {
		l.lastSource = source
	}
	if frame.isClaimed && l.terms.flags&leaseClaimed == 0 {
		l.requestFlagsLocked(leaseClaimed)
	}
	switch {
	case frame.Type == frameClose:
		l.cancel(errClosedByClient)
	case frame.Type == frameLease:
		l.requestFlagsLocked(frame.getLeaseFlags())
	case l.outbound != nil:
		l.routeInputLocked(frame, batch)
	case frame.epoch != l.epoch: // An agent repeats the takeover after this frame.
	case frame.Type == frameTakeOver:
		l.answerTakeoverLocked(frame)
	default:
		if frame.Type == frameOpen || frame.Type == frameResume {
			frame.Type, l.shortcut = frameResume, nil
		}
		if err := l.receiveLocked(frame); err != nil {
			l.cancel(err)
		}
	}
}

func (l *serverLeg) requestFlagsLocked(flags leaseFlags) {
	l.terms.flags |= flags
	if flags&leaseClaimed != 0 {
		l.forbidDeferralLocked()
	}
	switch r := l.relay.Load(); {
	case l.outbound != nil:
		l.confirmFlagsLocked(l.session, applyFlags(l.session, flags))
		l.control.connection.Load().flushDeferred()
	case r != nil:
		r.scheduleFlags(flags)
		// A host evicts nothing, and a slot that has answered an input has its
		// resources. The commit of a handoff then overlaps the rest of the claim.
		const greetedSequence = 2
		if _, isOnAgent := r.session.(ForwardedConn); !isOnAgent && r.inputCount.Load() > 0 && l.sent.getNextSequence() > greetedSequence {
			l.confirmFlagsLocked(nil, flags)
		}
	}
}

// applyFlags returns the flags that hold afterwards.
func applyFlags(session protocol.Conn, flags leaseFlags) leaseFlags {
	if recording, ok := session.(RecordingConn); ok && flags&leaseRecorded != 0 {
		recording.RecordChanges()
	}
	leased, ok := session.(LeasedConn)
	if !ok {
		return flags
	}
	if flags&leaseClaimed != 0 {
		isLive := leased.Claim()
		if !isLive {
			return 0
		}
	}
	if flags&leaseRetained != 0 {
		leased.Retain()
	}
	return flags
}

// confirmFlagsLocked waits for the decoy host, if session is a leg to one.
func (l *serverLeg) confirmFlagsLocked(session protocol.Conn, flags leaseFlags) {
	forwarded, ok := session.(ForwardedConn)
	if !ok || forwarded.GetLeg() == nil || flags&leaseClaimed == 0 {
		l.sendSignalLocked(frameLease, []byte{byte(flags)}, false)
		return
	}
	forwarded.GetLeg().Claim(func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.confirmFlagsLocked(nil, flags)
	})
}
