package session

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
	"decoysplice/internal/protocol/verify"
	"decoysplice/internal/session/transcript"
)

// copiedTextLimit is the size of a reply beyond which a copy ignores text that may differ.
const copiedTextLimit = typedComparisonLimit / 2

// livenessTimeout is how long a stalled final attempt waits for its slot to answer a barrier.
const livenessTimeout = 15 * time.Second

var (
	// ErrIrreproducible means that no copy can have the session's state.
	ErrIrreproducible = errors.New("no replay restores the session's writes")
	// ErrCopyStalled means that the copy's slot made no progress within the stall timeout.
	ErrCopyStalled = errors.New("the copy makes no progress")
)

// Copy replays a cheap session in a slot, for the other connections of its visit. It
// is a follower that is never promoted, so a reply may differ unless that indicates
// other stored state. Its methods need the same lock as the Machine's.
type Copy struct {
	machine      *Machine
	follower     *leg
	stallTimeout time.Duration
	inputs       []protocol.Message
	// hasVolatileState is set once an input may have stored a clock or a random value.
	hasVolatileState bool
	hasEndedScripts  bool
	// unreadChannels lists those whose output the attacker has closed.
	unreadChannels map[uint32]bool
	isFinalAttempt bool
	// barrierNumber is the argument of waitForBarrier during a stall.
	barrierNumber int
	err           error
}

// CheckCopy returns an error that wraps ErrIrreproducible if NewCopy would.
func (m *Machine) CheckCopy() error {
	switch {
	case m.pinCause != "":
		return fmt.Errorf("%w: %s", ErrIrreproducible, m.pinCause)
	case m.refusals.isUnrepeatable:
		return fmt.Errorf("%w: %s", ErrIrreproducible, causeUnrepeatable)
	}
	return nil
}

// NewCopy returns a copy of the transcript so far, on a connection to decoyName that was
// opened at now. stallTimeout counts from the time at which the next progress is due.
func (m *Machine) NewCopy(now time.Duration, decoyName string, stallTimeout time.Duration) (*Copy, error) {
	if err := m.CheckCopy(); err != nil {
		return nil, err
	}
	c, options := &Copy{stallTimeout: stallTimeout, unreadChannels: map[uint32]bool{}}, m.options
	options.Transcript = copiedTranscript{Transcript: m.options.Transcript, copy: c, size: m.options.Transcript.Size()}
	c.follower = &leg{
		role: roleTarget, isCopy: true, tier: protocol.Full, decoy: decoyName, verifier: copyVerifier{m.policy.NewVerifier(), c},
		replay: replayState{progressTime: now, entryTime: now}, probe: latencyProbe{liveCount: liveObservationLimit},
	}
	c.machine = &Machine{
		options: options, effects: copyEffects{copy: c}, policy: m.policy, tier: protocol.Cheap, legs: []*leg{c.follower}, closeReason: "copy",
		speculation: speculationState{executedEnd: m.speculation.executedEnd}, refusals: refusalState{substitutes: maps.Clone(m.refusals.substitutes), completedParts: m.refusals.completedParts},
		unfinishedWrites: m.unfinishedWrites, concurrentOffsets: m.concurrentOffsets,
	}
	return c, nil
}

// MarkCopied reports that the slot of the finished copy c is the visit's. It fails
// if c has run an input that was refused meanwhile.
func (m *Machine) MarkCopied(c *Copy) error {
	if m.refusals.isUnrepeatable || len(m.refusals.substitutes) != len(c.machine.refusals.substitutes) {
		return errors.New("the copy has run a refused input")
	}
	m.visit.isUnsaved, m.visit.retainedLeg, m.slotOffset = false, 0, c.follower.replay.offset
	return nil
}

// MarkFinalAttempt makes a stall of a responsive slot ErrIrreproducible if the copy waits for a
// terminal's prompt, since each further copy would miss the same one.
func (c *Copy) MarkFinalAttempt() { c.isFinalAttempt = true }

// checkStall returns the time at which the copy will have stalled. It sets c.err if that ends a final attempt.
func (c *Copy) checkStall() (stallTime time.Duration) {
	m, l := c.machine, c.follower
	awaitsPrompt := l.replay.isAwaiting() && l.editing.lines[l.replay.awaited[0].channel.number] != nil
	if stallTime = l.getReplayDeadline(c.stallTimeout); !c.isFinalAttempt || !awaitsPrompt {
		return stallTime
	}
	// Type-ahead or a background job may have used the idle time that the replay omits.
	stallTime = max(stallTime, l.replay.inputTime+l.replay.primaryLatency+l.replay.maximumLag+c.stallTimeout)
	if m.now < stallTime {
		c.barrierNumber = 0
		return stallTime
	}
	if m.waitForBarrier(l, &c.barrierNumber) {
		c.err = fmt.Errorf("%w: a responsive slot lacks the reply before offset %d", ErrIrreproducible, l.replay.offset)
	}
	return stallTime + livenessTimeout
}

// HandleOutput reports output that the slot produced at now.
func (c *Copy) HandleOutput(now time.Duration, output protocol.Message) {
	if output = c.dropExcessText(output, &c.follower.ensureChannel(output.Channel).actual); !isBlank(output) {
		c.machine.HandleOutput(now, c.follower.id, output)
	}
}

// HandleSent reports that inputs were written to the slot.
func (c *Copy) HandleSent(inputs []protocol.Message) {
	for _, input := range inputs {
		c.follower.unsentSize -= input.Size()
	}
}

// Advance returns the inputs to send, and the time at which it must be called again
// if no event arrives. That is Never once the slot has the session's writes.
func (c *Copy) Advance(now time.Duration) (inputs []protocol.Message, deadline time.Duration, err error) {
	m, l := c.machine, c.follower
	m.now, m.deadline = now, Never
	m.replayTranscript(l)
	isDone := l.isFollower() && m.isCaughtUp(l) && c.finishOpenExchanges() && l.unsentSize == 0
	m.grantCredits()
	stallTime := Never
	if l.isFollower() && !isDone {
		stallTime = c.checkStall()
	}
	inputs, c.inputs = c.inputs, nil
	switch {
	case c.err != nil:
		return nil, now, c.err
	case !l.isFollower() || l.getQueuedSize() > 2*followerQueueLimit:
		return nil, now, errors.New("the transcript is unreadable, or the slot has too much output")
	case isDone:
		return nil, Never, nil
	case now >= stallTime:
		return nil, now, fmt.Errorf("%w at offset %d of %d", ErrCopyStalled, l.replay.offset, m.options.Transcript.Size())
	}
	return inputs, min(m.deadline, stallTime), nil
}

// finishOpenExchanges reports whether the running commands have come as far as on the primary.
func (c *Copy) finishOpenExchanges() (isDone bool) {
	m, l := c.machine, c.follower
	for index := range l.replay.channels {
		if p := &l.replay.channels[index]; p.text.isSet && !m.waitForText(l, p, true) {
			return false
		}
	}
	if c.hasVolatileState {
		m.verifyOpenExchanges(l)
		if l.replay.mismatch != nil {
			m.dropDivergedFollower(l, l.replay.mismatch)
		}
		if !m.isSynchronized(l) {
			return false
		}
	}
	return m.waitUntilSaved(l) && c.endScripts()
}

// endScripts reports whether all answered lines of scripts have run. A slot that
// reports no boundaries shows that only by the exit of the shell.
func (c *Copy) endScripts() (isDone bool) {
	m, l := c.machine, c.follower
	isDone = true
	for _, p := range l.replay.channels {
		if !p.hasUndelimitedLines {
			continue
		}
		if !c.hasEndedScripts {
			m.sendToLeg(l, protocol.Message{Channel: p.number, Kind: m.policy.GetChannelKinds().EOF, Flags: protocol.Continue})
		}
		isDone = isDone && l.ensureChannel(p.number).actual.endCount > 0
	}
	c.hasEndedScripts = true
	return isDone
}

// dropExcessText returns output without its text if queue holds enough of its reply.
func (c *Copy) dropExcessText(output protocol.Message, queue *replyQueue) protocol.Message {
	if c.hasVolatileState || !output.Has(protocol.Stream) || queue.size < copiedTextLimit {
		return output
	}
	return protocol.Message{Channel: output.Channel, Flags: output.Flags & (protocol.End | protocol.Persistent)}
}

func isBlank(output protocol.Message) bool {
	return output.Kind == protocol.KindNone && output.Flags == 0
}

// copiedTranscript ends where the session's transcript did at the start of the copy.
type copiedTranscript struct {
	Transcript
	copy *Copy
	size int64
}

func (t copiedTranscript) Size() int64 { return t.size }

func (t copiedTranscript) Read(offset int64) (transcript.Entry, int64, error) {
	entry, nextOffset, err := t.Transcript.Read(offset)
	if entry.Direction == protocol.Output {
		entry.Message = t.copy.dropExcessText(entry.Message, &t.copy.follower.ensureChannel(entry.Message.Channel).expected)
	}
	return entry, nextOffset, err
}

// copyEffects has the only effects that replayTranscript causes without a latency probe.
type copyEffects struct {
	Effects
	copy *Copy
}

func (copyEffects) CloseLeg(LegID) {}

func (e copyEffects) Send(_ LegID, input protocol.Message) {
	input.Data = slices.Clone(input.Data) // The transcript may recycle it.
	c, m := e.copy, e.copy.machine
	c.inputs = append(c.inputs, input)
	if input.Kind != protocol.KindNone && input.Kind == m.policy.GetChannelKinds().CloseOutput {
		c.unreadChannels[input.Channel] = true
	}
	input, _ = m.removeRefusedPart(c.follower.replay.offset, input)
	c.hasVolatileState = c.hasVolatileState || m.policy.StoresVolatileValue(input)
}

func (e copyEffects) Record(details event.Event) {
	if divergence, ok := details.(event.Divergence); ok {
		e.copy.err = fmt.Errorf("%w: the reply to %.200q differs", ErrIrreproducible, divergence.Command)
	}
}

// copyVerifier reports a difference only if it may show a stored volatile value, or
// if a write has another outcome. Other differences are why there was no handoff.
type copyVerifier struct {
	Verifier
	copy *Copy
}

func (v copyVerifier) Compare(exchange verify.Exchange) *verify.Divergence {
	exchange.Actual = replaceFragmentLines(exchange.Expected, exchange.Actual)
	divergence := v.Verifier.Compare(exchange)
	if slices.ContainsFunc(exchange.Expected, protocol.Message.IsRefusal) {
		return nil // A substitute lacks the text of the statement that was refused.
	}
	if len(exchange.Expected) > 0 && v.copy.unreadChannels[exchange.Expected[0].Channel] {
		return nil // Whether a program gets SIGPIPE, and when, depends on its speed.
	}
	// Typed fields may differ for a follower, which translates them. No later connection could.
	isRestored := v.copy.follower.restoresFiles() && protocol.ListStoredFiles(exchange.Expected...) != nil
	if v.copy.hasVolatileState && !isRestored && v.copy.machine.policy.PrintsOnlyStoredValues(exchange.Command) && !hasEqualStreams(exchange) {
		return &verify.Divergence{Reason: "a stored value differs"}
	}
	if divergence == nil || v.copy.hasVolatileState {
		return divergence
	}
	if !slices.ContainsFunc(exchange.Expected, func(output protocol.Message) bool { return output.Has(protocol.Persistent) }) {
		return nil
	}
	exchange.Expected, exchange.Actual = listStatuses(exchange.Expected), listStatuses(exchange.Actual)
	return v.Verifier.Compare(exchange)
}

// listStatuses returns the messages of reply other than text, such as an exit status.
func listStatuses(reply []protocol.Message) []protocol.Message {
	return slices.DeleteFunc(slices.Clone(reply), func(output protocol.Message) bool { return output.Has(protocol.Stream) || len(output.Data) == 0 })
}

// hasEqualStreams ignores echo, but also accepts text that only one decoy marks as Opaque.
func hasEqualStreams(exchange verify.Exchange) bool {
	return slices.ContainsFunc([]protocol.Flags{protocol.Opaque, 0}, func(omitted protocol.Flags) bool {
		return maps.Equal(joinStreams(exchange.Expected, omitted), joinStreams(exchange.Actual, omitted))
	})
}

// joinStreams returns the text of reply by kind, without the messages that have the flags omitted.
func joinStreams(reply []protocol.Message, omitted protocol.Flags) map[protocol.Kind]string {
	streams := map[protocol.Kind]string{}
	for _, output := range reply {
		if output.Has(protocol.Stream) && !output.Has(omitted) && len(output.Data) > 0 {
			streams[output.Kind] += string(output.Data)
		}
	}
	return streams
}
