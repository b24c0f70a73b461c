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
// role.go has the roles of legs and the phases of a handoff, with their
// transitions. Functions named is, has, needs, get, find or count change nothing;
// a step that waits for a time says so with scheduleWakeup.
//
// Times are durations since the start of the session.
package session

import (
	"time"

	"decoysplice/internal/cluster/rules"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
	"decoysplice/internal/protocol/verify"
	"decoysplice/internal/session/transcript"
)

// LegID identifies one decoy connection of a session.
type LegID int

// Effects performs the machine's decisions. No method blocks or calls back
// into the machine.
type Effects interface {
	// OpenLeg connects to a decoy of tier, preferably none in exclude. The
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
	// Record appends details to the capture log.
	Record(details event.Event)
	// Commit appends a promotion to the capture log. The caller reports its
	// durability with HandleCommitDurable.
	Commit(commit event.Commit)
	// ObserveLatency reports how long a full machine took to answer input,
	// as the primary if isLive is set and otherwise in a replay.
	ObserveLatency(id LegID, input protocol.Message, latency time.Duration, isLive bool)
	// ObserveLead reports how long before the end of that reply its first text came.
	ObserveLead(id LegID, input protocol.Message, lead time.Duration)
	// ObserveOverrun reports that a cheap decoy took actual to answer input,
	// which is longer than the latency drawn for it.
	ObserveOverrun(input protocol.Message, drawn, actual time.Duration)
	// Finish ends the session after the queued output. It is the last effect.
	Finish(cause CloseCause, reason string)
}

// Policy supplies the rules and random draws for one session.
type Policy interface {
	// ClassifyCommand returns the trigger that command matches, or nil. It is
	// called once for each command.
	ClassifyCommand(command string) *rules.Trigger
	IsRisky(command string) bool
	// GetTypeAheadTrigger returns the trigger for keys that reach a running command, or nil.
	GetTypeAheadTrigger() *rules.Trigger
	// InspectOutput returns the trigger that a cheap decoy's output matches, or nil.
	InspectOutput(output protocol.Message) *rules.Trigger
	// JudgeReply returns the text of reply and the name of the giveaway rule
	// that it matches, if any.
	JudgeReply(reply []protocol.Message) (text []byte, rule string)
	// DrawLatency draws a full machine's latency for input.
	DrawLatency(input protocol.Message) time.Duration
	// DrawLead draws how long before the end of that reply its text is sent.
	DrawLead(input protocol.Message) time.Duration
	// DrawVoteTimeout returns the time after which a vote falls back to the
	// primary, and draws a further delay for the release of that reply.
	DrawVoteTimeout() (timeout, fallbackDelay time.Duration)
	// IsBenign reports whether the commands that ClassifyCommand has been given
	// make an escalation unlikely.
	IsBenign() bool
	// ObserveEscalation reports the session's first escalation to that forecast.
	ObserveEscalation()
	// IsDeterministic reports whether input is known to leave the same state on
	// any full machine at any time.
	IsDeterministic(input protocol.Message) bool
	// IsReadOnly reports whether input is known to change nothing that another
	// connection can read, whatever the state of the machine.
	IsReadOnly(input protocol.Message) bool
	// ListPaths returns the files that input names, with "/" for any that it computes.
	ListPaths(input protocol.Message) []string
	// BuildSubstitutes returns, for each of refused, an input with which a full machine
	// fails as the emulator did in refusal. It returns nil if there are none.
	BuildSubstitutes(refused []protocol.Message, refusal protocol.Message) []protocol.Message
	// IsSubstituteError reports whether a full machine's output stands for the refusal.
	IsSubstituteError(output protocol.Message) bool
	// GetJobDuration returns how long the longest background job of input runs, if that is known.
	GetJobDuration(input protocol.Message) time.Duration
	// FindCancel returns the OutOfBand input that causes output, if one does.
	FindCancel(output protocol.Message) (cancel protocol.Message, found bool)
	// IsInterruption reports whether output is the error of a statement that a cancel or a timeout has ended.
	IsInterruption(output protocol.Message) bool
	// TrackTransactionTime is given each output of a transcript, with its previous result.
	// It reports whether a transaction that may have shown its start time is still open.
	TrackTransactionTime(hasShownTime bool, output protocol.Message) bool
	// IsExternal reports whether decoyName is on an external host.
	IsExternal(decoyName string) bool
	GetChannelKinds() ChannelKinds
	// GetRoundTrip returns the measured round trip to the full machines. For virtual
	// machines it is at least the time of a command.
	GetRoundTrip() time.Duration
	// GetHoldExtension returns how much longer a hold lasts for the slow machine
	// decoyName, or for any that could be chosen if that is empty.
	GetHoldExtension(decoyName string) time.Duration
	// IsOverloaded reports whether decoys are slow for all sessions, so that
	// optional followers would only add to the delay.
	IsOverloaded() bool
	// IsSuspect reports whether the host of the full machine decoyName has
	// stopped answering. The caller calls Advance after the result has changed.
	IsSuspect(decoyName string) bool
	NewVerifier() Verifier
}

// Verifier compares one leg's replies with the delivered ones, and translates
// the identifiers that it learns from them.
type Verifier interface {
	Compare(exchange verify.Exchange) *verify.Divergence
	HasTranslation() bool
	TranslateInput(input protocol.Message) protocol.Message
	TranslateOutput(output protocol.Message) protocol.Message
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
