package proxy

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"time"

	"decoysplice/internal/agent/visit"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/generic"
	"decoysplice/internal/proxy/pool"
	"decoysplice/internal/proxy/transcript"
)

// A generic visit without read_only waits for no machine, so several of its sessions may
// run on the cheap tier. Their requests reach a later slot through visit.RequestLog.

// requestScanner pairs the requests of a transcript with their replies.
type requestScanner struct {
	offset     int64
	replyCount int
	// partial is the start of the next request.
	partial []byte
	// unanswered has nil for a request that must not be replayed.
	unanswered [][]byte
}

// scanEntry returns the request whose reply ends with entry, or nil. It omits a request for which
// escalates is true: the cheap decoy may have refused it, and a full machine would run it.
func (s *requestScanner) scanEntry(entry transcript.Entry, escalates func(command string) bool) (request []byte) {
	switch message := entry.Message; {
	case entry.Direction == protocol.Input && message.Kind == generic.KindData:
		if len(s.partial) <= visit.RequestLogSizeLimit { // A longer request only fills the log.
			s.partial = append(s.partial, message.Data...)
		}
		if message.Has(protocol.Submit) {
			if escalates(message.Command) {
				s.partial = nil
			}
			s.unanswered, s.partial = append(s.unanswered, s.partial), nil
		}
	case entry.Direction == protocol.Output && message.Has(protocol.End):
		if s.replyCount++; s.replyCount > 1 && len(s.unanswered) > 0 {
			request, s.unanswered = s.unanswered[0], s.unanswered[1:]
		}
	}
	return request
}

// logRequestsLocked adds the session's answered requests to the visit's log.
func (r *relay) logRequestsLocked() {
	scanner := &r.visit.requestScanner
	if !r.presumesWrites() || r.machine.GetTier() == protocol.Full || scanner.offset >= r.transcript.Size() {
		return
	}
	if status := r.visit.member.GetStatus(); status.HasSlot() || status.Requests.IsFull || !(*effects)(r).HasFullMachines() {
		return
	}
	escalates := func(command string) bool { return r.policy.getRules().FindTrigger(r.binding.Protocol, command) != nil }
	var requests []visit.LoggedRequest
	for size := 0; scanner.offset < r.transcript.Size() && size <= visit.RequestLogSizeLimit; {
		entry, nextOffset, err := r.transcript.Read(scanner.offset)
		if err != nil {
			break
		}
		scanner.offset = nextOffset
		if data := scanner.scanEntry(entry, escalates); data != nil {
			requests = append(requests, visit.LoggedRequest{SessionID: r.binding.SessionID, ReplyIndex: scanner.replyCount - 1, Data: data})
			size += len(data)
		}
	}
	if requests != nil {
		r.visit.member.LogRequests(requests)
	}
}

// requestReplayer is a session's connection to a new slot. Before it returns the end of a reply, it
// replays the logged requests of other sessions that followed that reply, on one connection per session.
// The session's own replay is in lockstep, so all requests keep their order.
type requestReplayer struct {
	*pool.Lease
	connection *connection
	// ctx closes the other sessions' connections.
	ctx        context.Context
	slot       visit.Slot
	remaining  []visit.LoggedRequest
	replyCount int
	// remainingTime bounds the total wait for the other sessions' replies.
	remainingTime time.Duration
	// leases has the session id as its key.
	leases map[string]*pool.Lease
}

// addRequestReplay returns lease itself unless request has created a slot for a visit with logged requests.
func (c *connection) addRequestReplay(ctx context.Context, request pool.Request, lease *pool.Lease) protocol.Conn {
	isNewSlot := request.Tier == protocol.Full && request.Slot == visit.Slot{} && lease != c.visit.lease
	if !isNewSlot || !c.defersCopy() || !c.sharesMachine() {
		return lease
	}
	requests := c.visit.member.GetStatus().Requests.ListRequests()
	if requests == nil {
		return lease
	}
	return &requestReplayer{
		Lease: lease, connection: c, ctx: ctx, remaining: requests, remainingTime: lateYieldTimeout, leases: map[string]*pool.Lease{},
		slot: visit.Slot{Decoy: lease.Decoy(), SessionID: c.binding.SessionID, Leg: request.Binding.Leg},
	}
}

func (p *requestReplayer) Read() (protocol.Message, error) {
	output, err := p.Lease.Read()
	if err != nil || !output.Has(protocol.End) || len(p.remaining) == 0 {
		return output, err
	}
	p.replyCount++
	deadline := time.Now().Add(p.remainingTime)
	ctx, cancel := context.WithDeadline(p.ctx, deadline)
	defer cancel()
	err = p.replayDueRequests(ctx)
	p.remainingTime = time.Until(deadline)
	if err != nil && p.remainingTime <= 0 { // A request that blocks would do so in every slot.
		p.remaining, err = nil, nil
		p.connection.server.visitWarnings.Do(func() {
			slog.Warn("the replay of a visit's earlier requests has timed out", "session", p.slot.SessionID, "decoy", p.slot.Decoy)
		})
	}
	return output, err
}

func (p *requestReplayer) replayDueRequests(ctx context.Context) error {
	for ; len(p.remaining) > 0; p.remaining = p.remaining[1:] {
		request := p.remaining[0]
		if request.SessionID == p.slot.SessionID {
			if request.ReplyIndex >= p.replyCount {
				break
			}
			continue
		}
		// The server may close a connection, which ends the replay of only that session.
		if err := p.replayRequest(ctx, request); err != nil && !errors.Is(err, io.EOF) {
			return fmt.Errorf("replay a request of session %s: %w", request.SessionID, err)
		}
	}
	return nil
}

// replayRequest returns once the slot has answered request, which is the first of p.remaining.
func (p *requestReplayer) replayRequest(ctx context.Context, request visit.LoggedRequest) error {
	lease, err := p.ensureLease(ctx, request.SessionID)
	if err != nil {
		return err
	}
	if !slices.ContainsFunc(p.remaining[1:], func(later visit.LoggedRequest) bool { return later.SessionID == request.SessionID }) {
		defer lease.Close()
	}
	// A failed write is reported by Read.
	_ = lease.Write(protocol.Message{Kind: generic.KindData, Flags: protocol.Stream | protocol.Submit, Data: request.Data})
	return discardReply(ctx, lease)
}

func (p *requestReplayer) ensureLease(ctx context.Context, sessionID string) (*pool.Lease, error) {
	if lease := p.leases[sessionID]; lease != nil {
		return lease, nil
	}
	request := pool.Request{Binding: p.connection.binding, Slot: p.slot}
	request.Binding.Leg = -(p.slot.Leg*visit.RequestLogSizeLimit + len(p.remaining)) // unique within the session
	lease, err := p.connection.server.decoys.OpenInSlot(ctx, request)
	if err != nil {
		return nil, err
	}
	p.leases[sessionID] = lease
	context.AfterFunc(p.ctx, func() { lease.Close() })
	return lease, discardReply(ctx, lease) // the greeting
}

// discardReply closes lease if ctx ends before the reply does.
func discardReply(ctx context.Context, lease *pool.Lease) error {
	defer context.AfterFunc(ctx, func() { lease.Close() })()
	for {
		if output, err := lease.Read(); err != nil || output.Has(protocol.End) {
			return err
		}
	}
}
