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
	request := pool.Request{Binding: binding, Slot: visit.Slot{Decoy: lease.Decoy(), SessionID: binding.SessionID, Leg: binding.Leg}}
	request.Binding.Leg, request.Binding.GrantsCredits = excerptLegNumber*(1+binding.Leg), false
	var replay *excerptReplay
	for entry, err := range r.visit.member.ReadDeltas(ctx, 0, version, visit.WithPayloads) {
		if err == nil && entry.SessionID == binding.SessionID {
			break
		}
		if err == nil && (replay == nil || replay.sessionID != entry.SessionID) {
			request.Binding.Leg++
			if err = replay.finishReplay(); err == nil {
				replay, err = r.startExcerptReplay(ctx, request, entry)
			}
		}
		if err == nil {
			err = replay.replayExcerpt(entry.Payload)
		}
		if err != nil {
			return fmt.Errorf("replay an earlier connection of the visit: %w", err)
		}
	}
	return replay.finishReplay()
}

// excerptReplay is one earlier connection in a slot. It proceeds in lockstep.
type excerptReplay struct {
	sessionID string
	conn      protocol.Conn
	verifier  session.Verifier
	// expected and actual have the unverified output by channel. outputSize is that of actual.
	expected, actual map[uint32][]protocol.Message
	outputSize       int
}

// startExcerptReplay opens a connection that lasts until finishReplay or the end of ctx.
func (r *relay) startExcerptReplay(ctx context.Context, request pool.Request, first visit.Entry) (*excerptReplay, error) {
	request.Binding.Login = protocol.Login{}
	if err := json.Unmarshal(first.Operations, &request.Binding.Login); err != nil {
		return nil, err
	}
	lease, err := r.server.decoys.OpenInSlot(ctx, request)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { lease.Close() })
	return &excerptReplay{
		sessionID: first.SessionID, conn: lease, verifier: r.policy.NewVerifier(),
		expected: map[uint32][]protocol.Message{}, actual: map[uint32][]protocol.Message{},
	}, nil
}

func (e *excerptReplay) replayExcerpt(excerpt []byte) error {
	entries, err := session.DecodeExcerpt(excerpt)
	for index := 0; err == nil && index < len(entries); index++ {
		message := entries[index].Message
		if entries[index].Direction == protocol.Input {
			message.Flags = message.Flags&^protocol.Script | protocol.Repeated
			err = e.conn.Write(e.verifier.TranslateInput(message))
		} else if e.expected[message.Channel] = append(e.expected[message.Channel], message); message.Has(protocol.End) {
			err = e.verifyReply(message.Channel, message.Command)
		}
	}
	return err
}

func (e *excerptReplay) verifyReply(channel uint32, command string) error {
	isEnd := func(output protocol.Message) bool { return output.Has(protocol.End) }
	length := 1 + slices.IndexFunc(e.actual[channel], isEnd)
	for length == 0 {
		output, err := e.conn.Read()
		if e.outputSize += output.Size(); err != nil || e.outputSize > excerptOutputLimit {
			return cmp.Or(err, fmt.Errorf("the slot has over %d bytes of unexpected output", excerptOutputLimit))
		}
		if !output.IsFlowControl() {
			e.actual[output.Channel] = append(e.actual[output.Channel], output)
		}
		if output.Channel == channel && isEnd(output) {
			length = len(e.actual[channel])
		}
	}
	exchange := verify.Exchange{Command: command, Expected: e.expected[channel], Actual: e.actual[channel][:length]}
	if divergence := e.verifier.Compare(exchange); divergence != nil {
		return fmt.Errorf("%w: the reply to %.200q differs: %s", session.ErrEarlierDivergence, command, divergence.Diff)
	}
	for _, output := range exchange.Actual {
		e.outputSize -= output.Size()
	}
	e.actual[channel] = e.actual[channel][length:]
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
