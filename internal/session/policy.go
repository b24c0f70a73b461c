package session

import (
	"time"

	"decoysplice/internal/cluster/rules"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/verify"
	"decoysplice/internal/session/forecast"
)

// Policy answers the questions of a Machine.
type Policy interface {
	RuleSet
	Forecast
	LatencyModel
	Semantics
	PoolStatus
}

// RuleSet applies the operator's rules to one session.
type RuleSet interface {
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
	// DrawVoteTimeout returns the time after which a vote falls back to the
	// primary, and draws a further delay for the release of that reply.
	DrawVoteTimeout() (timeout, fallbackDelay time.Duration)
}

// Forecast predicts the escalation of one session. Package forecast describes its methods.
type Forecast interface {
	NeedsReservation() bool
	// ObserveInput completes step with the class of input, the cost of a slot and the load of the machines.
	ObserveInput(input protocol.Message, step forecast.Step) forecast.Allowance
	ObserveEscalation()
	ObserveClose(step forecast.Step)
}

// LatencyModel draws the latencies of full machines.
type LatencyModel interface {
	// DrawLatency draws a full machine's latency for input.
	DrawLatency(input protocol.Message) time.Duration
	// DrawLead draws how long before the end of that reply its text is sent.
	DrawLead(input protocol.Message) time.Duration
}

// Semantics knows the protocol of a session.
type Semantics interface {
	GetChannelKinds() ChannelKinds
	NewVerifier() Verifier
	// IsDeterministic reports whether input is known to leave the same state on
	// any full machine at any time.
	IsDeterministic(input protocol.Message) bool
	// IsReadOnly reports whether input is known to change nothing that another
	// connection can read, whatever the state of the machine.
	IsReadOnly(input protocol.Message) bool
	// MayHideWrite reports whether such an input may still write on a third-party decoy.
	MayHideWrite(input protocol.Message, hasVisitWritten bool) bool
	// IsRaw reports whether the protocol has no exchanges, so that a decoy may send at any time.
	IsRaw() bool
	// IsIndependent reports whether input is a read-only command with a channel of its own, which does not look at other processes.
	IsIndependent(input protocol.Message) bool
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
}

// PoolStatus describes the decoys.
type PoolStatus interface {
	// IsExternal reports whether decoyName is on an external host.
	IsExternal(decoyName string) bool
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
	// IsUnresponsive is IsSuspect for a decoy of either tier whose silence has lasted the failover timeout.
	IsUnresponsive(decoyName string) bool
}

// Verifier compares one leg's replies with the delivered ones, and translates
// the identifiers that it learns from them.
type Verifier interface {
	Compare(exchange verify.Exchange) *verify.Divergence
	HasTranslation() bool
	HasChangedTime() bool
	TranslateInput(input protocol.Message) protocol.Message
	TranslateOutput(output protocol.Message) protocol.Message
}
