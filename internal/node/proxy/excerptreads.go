package proxy

import (
	"context"
	"crypto/sha256"
	"errors"
	"slices"
	"strings"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/verify"
	"decoysplice/internal/session"
	"decoysplice/internal/visit"
)

// A visit's log has the reads of earlier connections so that a handoff cannot undo what they have seen, such as an expiry.

// excerptReads is what one handoff knows about those reads.
type excerptReads struct {
	// hasEvidentWrite is set by the first input that is not read-only. The connections before that one are replayed
	// only for what their inputs may hide, and are not compared, as those of a visit without writes are not.
	hasEvidentWrite bool
	// verified has the connections that only read, and have been replayed since the latest write.
	verified map[[sha256.Size]byte]bool
	// writtenWords has the arguments of the replayed writes.
	writtenWords map[string]bool
	// volatileCommands has the reads to which the slot has given two different replies in a row.
	volatileCommands map[string]bool
}

func newExcerptReads() excerptReads {
	return excerptReads{verified: map[[sha256.Size]byte]bool{}, writtenWords: map[string]bool{}, volatileCommands: map[string]bool{}}
}

func listArguments(command string) []string {
	words := strings.Fields(command)
	return words[min(len(words), 1):]
}

// isRepetition reports whether first, the first entry of a connection, adds nothing to those that have been replayed.
// An entry without a write is appended at the close, so no other one follows it.
func (v *visitReplay) isRepetition(first visit.Entry, messages []session.ExcerptEntry) bool {
	if slices.ContainsFunc(messages, func(entry session.ExcerptEntry) bool {
		return entry.Direction == protocol.Input && (!v.relay.isReadOnly(entry.Message) || v.relay.policy.MayHideWrite(entry.Message, true))
	}) {
		return false
	}
	digest := sha256.Sum256(slices.Concat(first.Operations, first.Payload))
	isVerified := v.reads.verified[digest]
	v.reads.verified[digest] = true
	return isVerified
}

func (e *excerptReplay) observeInput(input protocol.Message) {
	r, reads := e.visit.relay, &e.visit.reads
	isWholeRequest := input.Has(protocol.Submit) && !input.Has(protocol.Continue|protocol.Interactive) && len(input.Data) > 0
	switch {
	case !r.isReadOnly(input):
		reads.hasEvidentWrite = true
		clear(reads.verified)
		for _, word := range listArguments(input.Command) {
			reads.writtenWords[word] = true
		}
	case isWholeRequest && r.settings.readOnlyPatterns[r.binding.Protocol] != nil:
		e.reads = append(e.reads, input)
	}
}

// isVolatileRead reports whether no server repeats its reply to command, such as one with counters, so that
// a difference says nothing about the visit's writes. That is not assumed of a read which names what they wrote.
func (e *excerptReplay) isVolatileRead(ctx context.Context, command string) (isVolatile bool, err error) {
	reads := &e.visit.reads
	index := slices.IndexFunc(e.reads, func(read protocol.Message) bool { return read.Command == command })
	if index < 0 || slices.ContainsFunc(listArguments(command), func(word string) bool { return reads.writtenWords[word] }) {
		return false, nil
	}
	if reads.volatileCommands[command] {
		return true, nil
	}
	// The connection of e may have been sent later requests. The earlier reads can include a login.
	probe, err := e.visit.openConnection(ctx, e.login)
	if err != nil {
		return false, err
	}
	defer probe.conn.Close()
	var exchange verify.Exchange
	exchange.Actual, err = probe.takeReply(0) // the greeting
	for _, read := range append(slices.Clip(e.reads[:index+1]), e.reads[index]) {
		if err = errors.Join(err, probe.conn.Write(read)); err != nil {
			return false, err
		}
		exchange.Command, exchange.Expected = read.Command, exchange.Actual
		exchange.Actual, err = probe.takeReply(0)
	}
	reads.volatileCommands[command] = err == nil && probe.verifier.Compare(exchange) != nil
	return reads.volatileCommands[command], err
}
