package link

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"decoysplice/internal/protocol"
)

// A leg defers input only after it has read no output for these times. A replay
// that is behind sends its next input at once, and so is never deferred. Nor is
// a fast script, whose trigger could follow within the deferral.
const (
	commandIdleTime = 100 * time.Millisecond
	bulkIdleTime    = time.Millisecond
)

// activityInterval spaces the frames that tell an agent of input on a shortcut.
const activityInterval = time.Second

// legState only ever increases, except that legs start in either of the first two.
type legState uint8

const (
	legOpening legState = iota
	legTakingOver
	legOpen
	// legClosing waits until the server has processed all input.
	legClosing
	// legSuspended keeps the server's side for the next owner.
	legSuspended
	legEnded
)

// leaseTerms decide how long a leg outlives its connection, on both sides.
type leaseTerms struct {
	// isReplayable is OpenRequest.Replaceable.
	isReplayable bool
	flags        leaseFlags
}

func newLeaseTerms(request OpenRequest) leaseTerms {
	terms := leaseTerms{isReplayable: request.Replaceable}
	if !request.Speculative {
		terms.flags = leaseClaimed
	}
	return terms
}

func (t leaseTerms) isReplaceable() bool { return t.isReplayable || t.flags&leaseClaimed == 0 }

// Leg is the client side of one decoy session. It implements protocol.Conn.
type Leg struct {
	// The channel's mutex guards the mutable fields of the leg too.
	channel
	client *Client
	// transport is nil unless the leg is detachable.
	transport *stream

	state legState
	// terms has the requested flags, and confirmedFlags those that the server has applied.
	terms          leaseTerms
	confirmedFlags leaseFlags
	claimCallbacks []func()
	// isRouted is set if the leg ends on a decoy host behind the server.
	isRouted bool
	// slotGeneration is immutable once the leg is open.
	slotGeneration uint64
	// lastOutputTime is kept only while mayDefer is set.
	lastOutputTime     time.Time
	lastActivityReport time.Time
	// inbound is not nil if an agent routes that leg to this one.
	inbound *serverLeg
}

func (c *Client) newLeg(request OpenRequest) *Leg {
	leg := &Leg{client: c, terms: newLeaseTerms(request)}
	leg.initialize(c.Control, request.channelID, request.Epoch)
	leg.confirmedFlags, leg.mayDefer = leg.terms.flags, request.isDeferrable()
	leg.spacesUploads = request.Replaceable && !request.JoinsVisit
	return leg
}

// start registers the leg and calls negotiateLocked, which waits for the server.
func (l *Leg) start(ctx context.Context, request OpenRequest, negotiateLocked func() error) (*Leg, error) {
	l.mutex.Lock()
	err := l.client.addLeg(l)
	if err != nil {
		l.mutex.Unlock()
		return nil, err
	}
	isTakeover := l.state == legTakingOver
	stop := context.AfterFunc(ctx, func() { l.cancelStart(isTakeover, context.Cause(ctx)) })
	err = negotiateLocked()
	if err == nil {
		l.state = max(l.state, legOpen)
	}
	if err == nil && l.isRouted {
		l.shortcut = l.client.findShortcut(request.Host)
	}
	l.mutex.Unlock()
	if !stop() {
		err = context.Cause(ctx)
	}
	if err == nil && request.Detachable {
		err = l.dialTransport(ctx)
	}
	if err != nil {
		l.cancelStart(isTakeover, err)
		return nil, err
	}
	return l, nil
}

// cancelStart leaves the session of a canceled takeover to the next attempt.
func (l *Leg) cancelStart(isTakeover bool, cause error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch {
	case l.state >= legSuspended:
	case isTakeover:
		l.suspendLocked(cause)
	default:
		l.abortLocked(cause)
	}
}

func (l *Leg) receiveFrame(source *connection, frame laneFrame, batch *flushBatch) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch {
	case l.state == legEnded || frame.epoch != l.epoch:
	case source.isShortcut && source != l.shortcut: // A host reaches only its own legs.
	case frame.Type == frameReset && frame.sequence == fencedSequence && !source.isShortcut:
		l.endLocked(fmt.Errorf("%w: %.300q", ErrFenced, frame.Payload))
	case frame.Type == frameReset && l.state < legOpen && len(l.queue) == 0:
		l.endLocked(fmt.Errorf("%w: %.300q", ErrRefused, frame.Payload))
	case frame.Type == frameReset:
		l.endLocked(decodeReset(frame.Payload))
	case frame.Type == frameLease:
		if !source.isShortcut {
			l.confirmFlagsLocked(frame.getLeaseFlags())
		}
	case l.inbound != nil:
		l.inbound.routeOutput(frame, l.mayDefer, batch)
	case frame.Type == frameTakeOver && l.state == legTakingOver:
		l.completeTakeoverLocked(frame)
	case frame.Type == frameResume && l.state == legTakingOver:
		l.sendSignalLocked(frameTakeOver, nil, false)
	default:
		if err := l.receiveLocked(frame); err != nil {
			l.abortLocked(err)
		}
	}
}

// resume continues the leg on a new connection.
func (l *Leg) resume() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch {
	case l.state == legEnded:
	case l.state == legOpening && l.sent.readCount == 0:
		l.repeatUnreadLocked()
	case l.state == legTakingOver:
		l.sendSignalLocked(frameTakeOver, nil, false)
	default:
		l.requestFlagsLocked(0)
		l.resumeLocked()
		if l.inbound != nil {
			l.inbound.requestResume()
		}
	}
}

// Read returns the next output. It returns io.EOF only if the decoy closed the
// session in order; any other error is a failure, an eviction or fencing.
func (l *Leg) Read() (message protocol.Message, err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	frame, err := l.readFrameLocked()
	switch {
	case err != nil:
		return message, err
	case frame.Type == frameMessage:
		message, err = protocol.DecodeMessage(frame.Payload)
	case frame.Type == frameEnd:
		err = io.EOF
	default:
		err = newTypeError(frame.Type)
	}
	if err != nil {
		l.stopReadingLocked(err)
	}
	if l.mayDefer {
		l.lastOutputTime = time.Now()
	}
	return message, err
}

// HasBufferedMessage reports whether Read would return a message without waiting.
func (l *Leg) HasBufferedMessage() bool { return l.hasBufferedMessage() }

// NotifyReadable arranges one call of callback, which must not block, for when
// Read has a result. It reports false, and the caller must Read instead, if that
// is already so.
func (l *Leg) NotifyReadable(callback func()) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.queue) > 0 || l.err != nil {
		return false
	}
	l.readableCallback = callback
	return true
}

// TryWrite sends message if that needs no waiting, and reports whether it did.
func (l *Leg) TryWrite(message protocol.Message) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.err != nil || l.sent.isFull() {
		return false
	}
	l.sendInputLocked(message)
	return true
}

// Write blocks while the decoy does not read.
func (l *Leg) Write(messages ...protocol.Message) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, message := range messages {
		if err := l.waitForWindowLocked(); err != nil {
			return err
		}
		l.sendInputLocked(message)
	}
	return nil
}

func (l *Leg) sendInputLocked(input protocol.Message) {
	switch {
	case !l.mayDefer:
	case len(input.Data) >= minBulkSize:
		l.setDeferringLocked(time.Since(l.lastOutputTime) >= bulkIdleTime)
	case !input.Has(protocol.Continue) || input.Has(protocol.Submit):
		l.setDeferringLocked(!l.lastOutputTime.IsZero() && time.Since(l.lastOutputTime) >= commandIdleTime)
	}
	l.sendMessageLocked(input)
	if l.shortcut != nil && !l.terms.isReplaceable() && time.Since(l.lastActivityReport) >= activityInterval {
		l.lastActivityReport = time.Now()
		l.sendSignalLocked(frameAcknowledge, nil, true)
	}
}

// IsDelayed reports whether the latest input and its reply were deferred, so
// that their timing says nothing about the decoy.
func (l *Leg) IsDelayed() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.isDeferring
}

// Claim protects a speculative leg from eviction, and ends the deferral of its
// frames. It does not block. acknowledge, unless it is nil, runs in a new
// goroutine once the agent has applied the claim and the host has received it. If
// the leg was evicted before, Read fails instead. The host applies the claim
// before any later input.
func (l *Leg) Claim(acknowledge func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if acknowledge != nil {
		l.claimCallbacks = append(l.claimCallbacks, acknowledge)
	}
	l.requestFlagsLocked(leaseClaimed)
	l.forbidDeferralLocked()
	l.confirmFlagsLocked(0)
}

// IsClaimed reports whether the server can no longer evict the leg.
func (l *Leg) IsClaimed() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.confirmedFlags&leaseClaimed != 0
}

// Retain keeps the leg's slot for a returning attacker. It does not block, and
// takes effect before a later Close.
func (l *Leg) Retain() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.requestFlagsLocked(leaseRetained)
}

func (l *Leg) requestFlagsLocked(added leaseFlags) {
	l.terms.flags |= added
	if l.terms.flags != l.confirmedFlags && l.state < legSuspended {
		l.sendSignalLocked(frameLease, []byte{byte(l.terms.flags)}, false)
	}
}

func (l *Leg) confirmFlagsLocked(flags leaseFlags) {
	l.confirmedFlags |= flags & l.terms.flags
	l.isClaiming = (l.terms.flags&^l.confirmedFlags)&leaseClaimed != 0
	if l.confirmedFlags&leaseClaimed != 0 {
		for _, acknowledge := range l.claimCallbacks {
			go acknowledge()
		}
		l.claimCallbacks = nil
	}
}

func (l *Leg) isReplaceable() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.terms.isReplaceable()
}

// Close ends the session without blocking, and without a packet of its own on a
// busy link. A slot whose state matters first gets all earlier input.
func (l *Leg) Close() error {
	l.CloseWithCause(errLeaseEnded)
	return nil
}

// CloseWithCause is Close. The Read of a leg that is routed to l fails with the
// text of cause, or returns io.EOF if that is the cause.
func (l *Leg) CloseWithCause(cause error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.state == legClosing || l.state == legSuspended {
		return
	}
	l.closeTransportLocked()
	hasState := !l.terms.isReplaceable() || l.terms.flags&leaseRetained != 0
	if l.state == legOpen && l.inbound == nil && hasState && !errors.Is(l.err, ErrDetached) {
		l.state, l.shortcut = legClosing, nil
		l.sendLocked(sentFrame{Frame: Frame{Type: frameEnd}}, true)
		l.scheduleAbort(nil)
	} else {
		l.abortLocked(cause)
	}
	l.stopReadingLocked(net.ErrClosed)
}

// scheduleAbort ends a closing leg whose server has not confirmed the close on a
// connection that worked for a whole period: the session does not read.
func (l *Leg) scheduleAbort(previous *connection) {
	current := l.client.connection.Load()
	if l.client.ctx.Err() != nil || current == previous && current.ctx.Err() == nil {
		go l.abort(net.ErrClosed)
		return
	}
	time.AfterFunc(serverTimeout+4*tickInterval, func() { l.scheduleAbort(current) })
}

func (l *Leg) abort(cause error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.abortLocked(cause)
}

func (l *Leg) abortLocked(cause error) {
	if l.state != legEnded {
		l.sendSignalLocked(frameClose, nil, true)
		l.endLocked(cause)
	}
}

func (l *Leg) endLocked(cause error) {
	l.state = legEnded
	l.client.removeLeg(l)
	l.setErrorLocked(cause)
	if l.inbound != nil {
		l.inbound.cancel(cause)
	}
}
