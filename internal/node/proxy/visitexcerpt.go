package proxy

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"decoysplice/internal/node/proxy/pool"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/verify"
	"decoysplice/internal/session"
	"decoysplice/internal/visit"
)

const (
	// excerptLegNumber is above the number of any leg of the state machine.
	excerptLegNumber = 1 << 20
	// excerptOutputLimit bounds the output of a slot that an earlier connection's replies have not matched.
	excerptOutputLimit = 8 << 20
)

// pinRequest has the arguments of visit.Member.PinWrites.
type pinRequest struct {
	decoyName string
	isLogged  bool
}

// PinDecoy implements session.Visit.
func (e *effects) PinDecoy(decoyName string, isLogged bool) (isRecorded bool) {
	v := &e.visit
	if requested := (pinRequest{decoyName, isLogged}); v.pin != requested {
		v.pin, v.isPinPending = requested, true
		v.member.PinWrites(decoyName, isLogged)
	}
	switch status := v.member.GetStatus(); {
	case !v.isPinPending || status.IsPending:
	case !status.HasSlot() && status.Pin.Decoy == decoyName && status.Pin.HasWriter(e.binding.SessionID):
		v.isPinPending = false
	default:
		(*relay)(e).scheduleConflictLocked()
	}
	return !v.isPinPending
}

// AppendExcerpt implements session.Visit.
func (e *effects) AppendExcerpt(version uint64, excerpt []byte) {
	login, _ := json.Marshal(e.binding.Login) // It has only strings and bytes.
	e.AppendDelta(version, protocol.Delta{Operations: login, Payload: excerpt}, true)
}

// replayEarlierConnections repeats, in the new slot of lease, the other sessions' excerpts up to version.
func (r *relay) replayEarlierConnections(ctx context.Context, lease *pool.Lease, binding protocol.Binding, version uint64) error {
	ctx, cancel := context.WithTimeout(ctx, r.getVisitTimeout())
	defer cancel()
	v := &visitReplay{relay: r, reads: newExcerptReads()}
	v.request = pool.Request{Binding: binding, Slot: visit.Slot{Decoy: lease.Decoy(), SessionID: binding.SessionID, Leg: binding.Leg}}
	v.request.Binding.Leg, v.request.Binding.GrantsCredits = excerptLegNumber*(1+binding.Leg), false
	for entry, err := range r.visit.member.ReadDeltas(ctx, 0, version, visit.WithPayloads) {
		if err == nil && entry.SessionID == binding.SessionID {
			break
		}
		if err == nil {
			err = v.replayEntry(ctx, entry)
		}
		if err != nil {
			return fmt.Errorf("replay an earlier connection of the visit: %w", err)
		}
	}
	return v.current.finishReplay()
}

// visitReplay repeats a visit's earlier connections in one slot.
type visitReplay struct {
	relay *relay
	// request is that of the latest connection.
	request pool.Request
	reads   excerptReads
	// current is nil, or the connection of the session currentID.
	current   *excerptReplay
	currentID string
}

func (v *visitReplay) replayEntry(ctx context.Context, entry visit.Entry) error {
	messages, err := session.DecodeExcerpt(entry.Payload)
	if err != nil {
		return err
	}
	if v.current == nil || v.currentID != entry.SessionID {
		err, v.current, v.currentID = v.current.finishReplay(), nil, entry.SessionID
		if err != nil || v.isRepetition(entry, messages) {
			return err
		}
		var login protocol.Login
		if err := json.Unmarshal(entry.Operations, &login); err != nil {
			return err
		}
		if v.current, err = v.openConnection(ctx, login); err != nil {
			return err
		}
	}
	return v.current.replayExcerpt(ctx, messages)
}

// excerptReplay is one earlier connection in a slot. It proceeds in lockstep.
type excerptReplay struct {
	visit    *visitReplay
	login    protocol.Login
	conn     protocol.Conn
	verifier session.Verifier
	// reads has the requests that match a framing's read_only, and are one message.
	reads []protocol.Message
	// expected and actual have the unverified output by channel. outputSize is that of actual.
	expected, actual map[uint32][]protocol.Message
	outputSize       int
	// divergence is the first, which counts once the visit has an evident write.
	divergence error
}

// openConnection returns one that lasts until finishReplay or the end of ctx.
func (v *visitReplay) openConnection(ctx context.Context, login protocol.Login) (*excerptReplay, error) {
	v.request.Binding.Leg++
	v.request.Binding.Login = login
	lease, err := v.relay.server.decoys.OpenInSlot(ctx, v.request)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { lease.Close() })
	return &excerptReplay{
		visit: v, login: login, conn: lease, verifier: v.relay.policy.NewVerifier(),
		expected: map[uint32][]protocol.Message{}, actual: map[uint32][]protocol.Message{},
	}, nil
}

func (e *excerptReplay) replayExcerpt(ctx context.Context, entries []session.ExcerptEntry) (err error) {
	for index := 0; err == nil && index < len(entries); index++ {
		message := entries[index].Message
		if entries[index].Direction == protocol.Input {
			message.Flags = message.Flags&^protocol.Script | protocol.Repeated
			message = e.verifier.TranslateInput(message)
			e.observeInput(message)
			err = e.conn.Write(message)
		} else if e.expected[message.Channel] = append(e.expected[message.Channel], message); message.Has(protocol.End) {
			err = e.verifyReply(ctx, message.Channel, message.Command)
		}
	}
	return err
}

// takeReply returns the slot's next complete reply on channel.
func (e *excerptReplay) takeReply(channel uint32) (reply []protocol.Message, _ error) {
	isEnd := func(output protocol.Message) bool { return output.Has(protocol.End) }
	length := 1 + slices.IndexFunc(e.actual[channel], isEnd)
	for length == 0 {
		output, err := e.conn.Read()
		if e.outputSize += output.Size(); err != nil || e.outputSize > excerptOutputLimit {
			return nil, cmp.Or(err, fmt.Errorf("the slot has over %d bytes of unexpected output", excerptOutputLimit))
		}
		if !output.IsFlowControl() {
			e.actual[output.Channel] = append(e.actual[output.Channel], output)
		}
		if output.Channel == channel && isEnd(output) {
			length = len(e.actual[channel])
		}
	}
	reply, e.actual[channel] = e.actual[channel][:length], e.actual[channel][length:]
	for _, output := range reply {
		e.outputSize -= output.Size()
	}
	return reply, nil
}

func (e *excerptReplay) verifyReply(ctx context.Context, channel uint32, command string) error {
	reply, err := e.takeReply(channel)
	if err != nil {
		return err
	}
	if divergence := e.verifier.Compare(verify.Exchange{Command: command, Expected: e.expected[channel], Actual: reply}); divergence != nil && e.divergence == nil {
		if isVolatile, err := e.isVolatileRead(ctx, command); !isVolatile {
			e.divergence = errors.Join(fmt.Errorf("%w: the reply to %.200q differs: %s", session.ErrEarlierDivergence, command, divergence.Diff), err)
		}
	}
	if e.divergence != nil && e.visit.reads.hasEvidentWrite {
		return e.divergence
	}
	delete(e.expected, channel)
	return nil
}

func (e *excerptReplay) finishReplay() error {
	if e == nil {
		return nil
	}
	if e.conn.Close(); len(e.expected) > 0 {
		return errors.Join(session.ErrEarlierDivergence, errors.New("the log ends within a reply"))
	}
	return nil
}
