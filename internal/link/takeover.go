package link

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"decoysplice/internal/decoy"
	"decoysplice/internal/protocol"
)

// ErrSuspended is the result of Leg.Read and Leg.Write after Suspend.
var ErrSuspended = errors.New("the leg is suspended")

// ErrFenced is wrapped by the error of a leg, or of a Resume, for which the server
// has an owner with an epoch at least as high.
var ErrFenced = errors.New("another owner has taken the leg over")

// ErrEpochUsed is wrapped by the error of a Resume that may have reached the server,
// and so must not be repeated with the same epoch.
var ErrEpochUsed = errors.New("the takeover has failed")

// Position tells where the next owner of a leg continues. Message number n of
// either direction has sequence number n+1, after the open or the accept.
type Position struct {
	// OutputCount is the number of messages that were read.
	OutputCount int `json:"output_count"`
	// InputCount is the number of messages that were written, and Inputs holds the
	// last of them in encoded form, which may not have arrived. Without both, the
	// next owner continues at Leg.GetInputCount.
	InputCount int      `json:"input_count,omitempty"`
	Inputs     [][]byte `json:"inputs,omitempty"`
	// IsClaimed and IsRetained repeat requests that may not have arrived.
	IsClaimed  bool `json:"claimed,omitempty"`
	IsRetained bool `json:"retained,omitempty"`
}

// legName is what the capture log knows about a leg.
type legName struct {
	decoyName, sessionID string
	legIndex             int
}

func newLegName(request OpenRequest) legName {
	return legName{decoyName: request.Decoy, sessionID: request.Binding.SessionID, legIndex: request.Binding.Leg}
}

// lookupResult is the one message of a leg that was opened with OpenRequest.Lookup.
type lookupResult struct {
	ChannelID uint64 `json:"channel_id"`
	IsRouted  bool   `json:"routed"`
}

// GetInputCount returns the number of messages that all owners have written.
func (l *Leg) GetInputCount() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return int(l.sent.getNextSequence() - 1)
}

// GetReadInputCount returns the number of messages that the decoy is known to have read.
func (l *Leg) GetReadInputCount() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return int(l.sent.readCount - 1)
}

// KeepOutputFrom makes the decoy keep its messages from index on, for an owner that resumes from
// a checkpoint. Beyond about 1.5 MiB, the decoy waits for a higher index. By default it keeps only the unread ones.
func (l *Leg) KeepOutputFrom(index int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.kept == nil {
		l.kept = &keptFrames{}
	}
	excessCount := l.kept.countExcess()
	if l.kept.releaseFrames(uint32(index+1), l.readCount); l.kept.countExcess() < excessCount && l.err == nil {
		l.acknowledgeLocked(false)
	}
}

// Suspend ends this client's use of the leg, without I/O. The session waits
// one grace period for Client.Resume, and Close has no effect on it.
func (l *Leg) Suspend() (Position, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.err != nil {
		return Position{}, l.err
	}
	position := Position{
		OutputCount: int(l.readCount - 1), InputCount: int(l.sent.getNextSequence() - 1),
		IsClaimed: l.terms.flags&leaseClaimed != 0, IsRetained: l.terms.flags&leaseRetained != 0,
	}
	for _, frame := range l.sent.listUnread() {
		position.Inputs = append(position.Inputs, slices.Clone(frame.Payload))
	}
	l.suspendLocked(ErrSuspended)
	return position, nil
}

func (l *Leg) suspendLocked(cause error) {
	l.state = legSuspended
	l.closeTransportLocked()
	l.stopReadingLocked(cause)
	time.AfterFunc(l.client.gracePeriod, func() { l.abort(cause) })
}

// Resume takes over the leg that any client has opened on the server with the
// Decoy and Binding of request. request.Epoch must exceed that of every earlier
// owner and attempt. Once the server has the request, earlier owners are fenced.
func (c *Client) Resume(ctx context.Context, request OpenRequest, position Position) (*Leg, error) {
	found, err := c.lookUpLeg(ctx, request)
	if err != nil {
		return nil, err
	}
	c.resumeMutex.RLock()
	allowReconnection := sync.OnceFunc(c.resumeMutex.RUnlock)
	defer allowReconnection()
	if err := c.releaseChannelID(found.ChannelID, request.Epoch); err != nil {
		return nil, err
	}
	request.channelID = found.ChannelID
	leg := c.newLeg(request)
	leg.state, leg.isRouted = legTakingOver, found.IsRouted
	leg.readCount = uint32(position.OutputCount + 1)
	leg.receiveSequence = leg.readCount
	firstSequence := uint32(position.InputCount - len(position.Inputs) + 1)
	leg.sent = sendBuffer{firstSequence: firstSequence, readCount: firstSequence}
	for _, encoded := range position.Inputs {
		leg.sent.appendFrame(sentFrame{Frame: Frame{Type: frameMessage, Payload: encoded}})
	}
	_, err = leg.start(ctx, request, func() error {
		leg.sendSignalLocked(frameTakeOver, nil, false)
		allowReconnection()
		for leg.state == legTakingOver {
			leg.readable.Wait()
		}
		return leg.err
	})
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrEpochUsed, err)
	}
	if position.IsClaimed {
		leg.Claim(nil)
	}
	if position.IsRetained {
		leg.Retain()
	}
	return leg, nil
}

func (c *Client) lookUpLeg(ctx context.Context, request OpenRequest) (found lookupResult, _ error) {
	lookup, err := c.Open(ctx, OpenRequest{Decoy: request.Decoy, Binding: request.Binding, Lookup: true, Replaceable: true})
	if err != nil {
		return found, err
	}
	defer lookup.Close()
	reply, err := lookup.Read()
	if err != nil {
		return found, rejectEOF(err)
	}
	err = json.Unmarshal(reply.Data, &found)
	return found, err
}

// releaseChannelID fences this client's own earlier leg with the given id.
func (c *Client) releaseChannelID(id uint64, epoch uint32) error {
	previous := c.findLeg(id)
	if previous == nil {
		return nil
	}
	previous.mutex.Lock()
	defer previous.mutex.Unlock()
	switch {
	case previous.state == legEnded:
	case epoch <= previous.epoch:
		return fmt.Errorf("%w: %w", ErrRefused, newFencingError(epoch, previous.epoch))
	default:
		previous.endLocked(newFencingError(previous.epoch, epoch))
	}
	return nil
}

// completeTakeoverLocked takes the server's reply, whose sequence number is
// that of the first input that it lacks.
func (l *Leg) completeTakeoverLocked(reply laneFrame) {
	switch {
	case isBefore(reply.sequence, l.sent.firstSequence):
		l.abortLocked(fmt.Errorf("the decoy has %d inputs, expected at least %d", reply.sequence-1, l.sent.firstSequence-1))
		return
	case isBefore(l.sent.getNextSequence(), reply.sequence):
		l.sent = sendBuffer{firstSequence: reply.sequence, readCount: reply.sequence}
	}
	l.state = legOpen
	l.sent.applyCounts(reply.readCount, reply.readCount)
	l.repeatUnreadLocked()
	l.readable.Broadcast()
}

// fencingError is the server's own verdict. An untrusted host cannot cause one.
type fencingError struct{ epoch, ownerEpoch uint32 }

func newFencingError(epoch, ownerEpoch uint32) error {
	return fencingError{epoch: epoch, ownerEpoch: ownerEpoch}
}

func (e fencingError) Error() string {
	return fmt.Sprintf("epoch %d is fenced by the owner with epoch %d", e.epoch, e.ownerEpoch)
}

func (fencingError) Unwrap() error { return ErrFenced }

func (s *server) lookUpLeg(name legName) (protocol.Conn, error) {
	s.mutex.Lock()
	l := s.legsByName[name]
	s.mutex.Unlock()
	if l == nil {
		return nil, fmt.Errorf("decoy %q has no leg %d of session %q", name.decoyName, name.legIndex, name.sessionID)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.outbound == nil && l.relay.Load() == nil {
		return nil, fmt.Errorf("leg %d of session %q is not open yet", name.legIndex, name.sessionID)
	}
	encoded, err := json.Marshal(lookupResult{ChannelID: l.id, IsRouted: l.outbound != nil})
	return decoy.NewClosingConn(protocol.Message{Data: encoded}), err
}

// admitFrameLocked changes the owner if frame is a takeover, and returns an
// error unless sender then owns a live leg.
func (l *serverLeg) admitFrameLocked(sender *incarnation, frame laneFrame) error {
	switch {
	case l.ctx.Err() != nil:
		return context.Cause(l.ctx)
	case frame.Type == frameTakeOver && frame.epoch > l.epoch:
		l.changeOwnerLocked(&legOwner{control: sender.control, epoch: frame.epoch})
	case sender.control != l.control || frame.epoch < l.epoch:
		return newFencingError(frame.epoch, l.epoch)
	}
	return nil
}

func (l *serverLeg) changeOwnerLocked(owner *legOwner) {
	if l.control != owner.control {
		reset := buildReset(channelHeader{id: l.id, epoch: l.epoch}, newFencingError(l.epoch, owner.epoch))
		l.control.connection.Load().sendFrame(reset)
	}
	l.control, l.epoch = owner.control, owner.epoch
	l.owner.Store(owner)
	// The new owner may send other inputs under the numbers that follow a gap.
	for _, frame := range l.outOfOrder {
		l.unreadCost -= computeCost(frame)
	}
	l.outOfOrder, l.shortcut = nil, nil
	if l.outbound != nil {
		l.outbound.mutex.Lock()
		defer l.outbound.mutex.Unlock()
		l.outbound.epoch = owner.epoch
	}
}

func (l *serverLeg) answerTakeoverLocked(request laneFrame) {
	hasOutput := l.sent.moveReadCount(request.readCount)
	if !hasOutput {
		l.cancel(fmt.Errorf("output %d is not kept: the decoy has %d to %d", request.readCount-1, int32(l.sent.firstSequence-1), l.sent.getNextSequence()-1))
		return
	}
	l.sendSignalLocked(frameTakeOver, nil, false)
	l.repeatUnreadLocked()
	l.writable.Broadcast()
}
