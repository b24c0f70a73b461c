package protocol

import (
	"cmp"
	"time"
)

// Descriptor is all that the proxy, the agent and the switch know about a protocol.
// Package adapters lists them. Only Name and NewAdapter are required.
type Descriptor struct {
	// Name identifies the protocol in configuration, personas and the log.
	Name       string
	NewAdapter func() Adapter
	// DecoyProtocol names another protocol whose messages the adapter emits. That protocol's
	// decoys, visits and rules then serve the session, and its descriptor has the fields below.
	DecoyProtocol string

	// HashesAddressesOnly sends all connections between two addresses to one proxy.
	HashesAddressesOnly bool
	VisitEntry          VisitEntry
	// HasDeltas is set if the bundled emulator confirms writes.
	HasDeltas bool
	// RunsNoAttackerCode makes the protocol's slots the first to be evicted.
	RunsNoAttackerCode bool
	// SlotCost estimates the CPU time to lease and reset a slot.
	SlotCost time.Duration
	// UnsupportedTimeout is how slow a server of the protocol can plausibly be.
	UnsupportedTimeout time.Duration

	// IsDeterministic reports whether input leaves the same state on any full machine
	// at any time, apart from file times. Its reply may differ: that is verified.
	IsDeterministic func(input Message) bool
	// IsReadOnlyRequest decides IsReadOnly for inputs that have Submit or a protocol-specific kind.
	IsReadOnlyRequest func(input Message) bool
	// MayHideWrite reports whether input, although IsReadOnly, may write on a server that reports no deltas.
	// Once the visit has written, a text proves nothing: it may commit a transaction, or name the visit's own code.
	MayHideWrite func(input Message, hasVisitWritten bool) bool
	// IsIndependent reports whether input starts a read-only command whose output is the same beside other such commands.
	IsIndependent func(input Message) bool
	// ListPaths returns the files that input may name.
	ListPaths func(input Message) []string
	// GetJobDuration returns how long the longest background job of input runs, if that is known.
	GetJobDuration func(input Message) time.Duration
	// TrackTransactionTime is given each output of a transcript, with its previous result. It reports
	// whether a transaction that may have shown its start time is still open. A replay would begin it later.
	TrackTransactionTime func(hasShownTime bool, output Message) bool

	// BuildSubstitutes makes a full machine fail what an emulator has refused. It returns an input for each of
	// refused, which are one request or the lines of one shell command, or nil if no input has the same effect.
	BuildSubstitutes func(refused []Message, refusal Message) []Message
	// IsSubstituteError reports whether output is an error that stands for the refusal.
	// It is not needed if a substitute has exactly the refusal's reply.
	IsSubstituteError func(output Message) bool
}

// VisitEntry says when a session enters the visit of its source.
type VisitEntry uint8

// The values of VisitEntry.
const (
	EntersAtLogin VisitEntry = iota
	// EntersAtFirstRequest is for a protocol without a login, so that a silent connection costs its visit no slot.
	EntersAtFirstRequest
	EntersNever
)

// FillDefaults returns d with the most cautious behavior in each field that is not set.
func (d Descriptor) FillDefaults() *Descriptor {
	d.DecoyProtocol = cmp.Or(d.DecoyProtocol, d.Name)
	d.SlotCost = cmp.Or(d.SlotCost, 5*time.Millisecond)
	d.UnsupportedTimeout = cmp.Or(d.UnsupportedTimeout, 5*time.Second)
	for _, predicate := range []*func(Message) bool{&d.IsDeterministic, &d.IsIndependent, &d.IsSubstituteError} {
		if *predicate == nil {
			*predicate = func(Message) bool { return false }
		}
	}
	if d.IsReadOnlyRequest == nil {
		d.IsReadOnlyRequest = func(input Message) bool { return !input.Has(Submit) }
	}
	if d.MayHideWrite == nil {
		d.MayHideWrite = func(Message, bool) bool { return false }
	}
	if d.ListPaths == nil {
		d.ListPaths = func(Message) []string { return nil }
	}
	if d.GetJobDuration == nil {
		d.GetJobDuration = func(Message) time.Duration { return 0 }
	}
	if d.TrackTransactionTime == nil {
		d.TrackTransactionTime = func(bool, Message) bool { return false }
	}
	if d.BuildSubstitutes == nil {
		d.BuildSubstitutes = func([]Message, Message) []Message { return nil }
	}
	return &d
}

// IsReadOnly reports whether input is known to change nothing that another
// connection can read, whatever the state of the machine.
func (d *Descriptor) IsReadOnly(input Message) bool {
	if input.Kind < FirstKind && !input.Has(Submit) {
		return input.Kind != KindRaw
	}
	return d.IsReadOnlyRequest(input)
}

// SubstituteData returns a Descriptor.BuildSubstitutes that replaces the Data of a
// single request with the result of buildFailingRequest, unless that is nil.
func SubstituteData(buildFailingRequest func(refused Message) []byte) func([]Message, Message) []Message {
	return func(refused []Message, _ Message) []Message {
		substitute := refused[0]
		if substitute.Data = buildFailingRequest(substitute); substitute.Data == nil {
			return nil
		}
		return []Message{substitute}
	}
}
