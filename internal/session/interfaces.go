// Package session decides which decoy answers an attacker. Its Machine has no
// socket, goroutine or clock: the caller reports what happened, calls Advance,
// and performs the Effects.
//
// A session has one primary and any number of followers, together its legs. A
// follower replays the transcript and has each reply verified. Handoff, a won
// vote and failover are all the promotion of a follower, under one invariant:
//
//	A decoy may answer the attacker only if it produced, or was verified
//	against, every byte that the attacker has been sent so far.
//
// The Machine only routes events to the parts in parts.go, which have no pointer to it and call each
// other in one direction. Each leg verifies and times its own replay, and debtState decides when that starts.
// role.go has the roles of legs and the phases of a handoff, with their
// transitions. Functions named is, has, needs, get, find or count change nothing;
// a step that waits for a time says so with scheduleWakeup.
//
// Times are durations since the start of the session.
package session

import (
	"time"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
	"decoysplice/internal/session/transcript"
)

// LegID identifies one decoy connection of a session.
type LegID int

// Effects performs the machine's decisions. No method blocks or calls back
// into the machine.
type Effects interface {
	// OpenLeg connects to a decoy of tier, but to none in exclude. The
	// caller reports the outcome with HandleLegOpened or HandleLegClosed.
	OpenLeg(id LegID, tier protocol.Tier, speculative bool, exclude []string)
	// ClaimLeg protects a speculative leg from eviction. The caller reports the
	// agent's acknowledgement with HandleLegClaimed.
	ClaimLeg(id LegID)
	// RetainLeg makes the leg's slot the visit's, if its log has no entry beyond
	// Machine.GetLogVersion. Visit.AdmitOutput waits for that. A promotion follows.
	RetainLeg(id LegID)
	// CloseLeg is called exactly once for each OpenLeg.
	CloseLeg(id LegID)
	// Send queues input for a leg. The caller reports it with HandleSent.
	Send(id LegID, input protocol.Message)
	// Deliver queues output for the attacker. The caller reports it with
	// HandleDelivered.
	Deliver(output protocol.Message)
	// Consume reports that input has left the machine's queue.
	Consume(input protocol.Message)
	// HasBacklog reports whether delivered output of a channel waits for the attacker's
	// window. The caller calls Advance after the result has become false.
	HasBacklog(channelNumber uint32) bool
	// HasUnsentOutput reports whether delivered output still waits in the attacker's socket.
	HasUnsentOutput() bool
	// Record appends details to the capture log.
	Record(details event.Event)
	// Commit appends a promotion to the capture log. No later Deliver reaches the attacker
	// before that is durable, which the caller reports with HandleCommitDurable.
	Commit(commit event.Commit)
	// ObserveLatency reports how long a full machine took to answer input,
	// as the primary if isLive is set and otherwise in a replay.
	ObserveLatency(id LegID, input protocol.Message, latency time.Duration, isLive bool)
	// ObserveLead reports how long before the end of that reply its first text came.
	ObserveLead(id LegID, input protocol.Message, lead time.Duration, isLive bool)
	// ObserveOverrun reports that a cheap decoy took actual to answer input,
	// which is longer than the latency drawn for it.
	ObserveOverrun(input protocol.Message, drawn, actual time.Duration)
	// Finish ends the session after the queued output. It is the last effect.
	Finish(cause CloseCause, reason string)
}

// Transcript is the storage that followers replay.
type Transcript interface {
	Append(entry transcript.Entry) error
	Read(offset int64) (entry transcript.Entry, nextOffset int64, err error)
	Size() int64
	// IsHalfFull reports whether Append would fail before Size has doubled.
	IsHalfFull() bool
	// StaysInMemory reports whether Read needs no I/O for offset, also after the next Append.
	StaysInMemory(offset int64) bool
}

// Options configures a Machine.
type Options struct {
	Effects    Effects
	Policy     Policy
	Transcript Transcript
	// Returning starts the session in a retained slot on a full machine. That
	// slot's state has no transcript, so the session never has a follower.
	Returning bool
	// Retention is set if the session has a Visit, which keeps the attacker's changes.
	Retention bool
	Visit     Visit
	// VisitTimeout bounds the wait for the visit's token.
	VisitTimeout time.Duration
	// HasDeltas is set if the protocol's bundled emulator emits deltas.
	HasDeltas bool
	// Reservation permits a full follower before the first input.
	Reservation bool
	// Pacing delays a cheap decoy's replies to the full machine's latency.
	Pacing bool
	// UnsupportedTimeout is how long an input that the cheap decoy cannot answer
	// may wait for a full machine, unless its trigger's hold timeout is longer.
	UnsupportedTimeout time.Duration
	// FollowerDebt is the replay debt at which a full follower starts its replay.
	FollowerDebt time.Duration
	// VoterDebt is the replay debt at which voters are opened ahead of the
	// first risky input. Zero means never.
	VoterDebt time.Duration
}
