package session

import (
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
	"decoysplice/internal/session/transcript"
)

// Never is the deadline of a machine that waits only for events.
const Never = time.Duration(math.MaxInt64)

const (
	// sendWindow bounds the bytes queued for one leg or for the attacker.
	sendWindow = 256 << 10
	// deferralLimit bounds how long followers wait for a write to the attacker.
	deferralLimit = 20 * time.Millisecond
)

// Machine is the state of one session. It is not safe for concurrent use. The
// Handle methods only record an event; Advance acts on it.
type Machine struct {
	*conversation
	closer     *closer
	failures   *legFailures
	keeper     *visitKeeper
	replayer   *replayer
	joint      *jointReplayer
	voting     *voting
	handoffs   *handoffDriver
	failovers  *failoverDriver
	dispatcher *dispatcher
	deliverer  *deliverer
	isDormant  bool
}

// New returns a machine that has asked for its first primary.
func New(options Options) *Machine {
	m := newMachine(options)
	m.exchanges = []*exchange{{}} // the greeting
	m.keeper.startVisit()
	m.keeper.observeVisit()
	m.openPrimary()
	m.handoffs.reserveFollower()
	return m
}

// Advance makes all decisions that are due at now, and returns the time at
// which it must be called again if no event arrives.
func (m *Machine) Advance(now time.Duration) time.Duration {
	if m.now = now; m.isDormant {
		m.advanceDormant()
		return Never
	}
	m.keeper.observeVisit()
	m.exchanges.observeVoteDeadlines(now)
	undeliveredSize := m.undeliveredSize
	for m.changed = true; m.changed && !m.closer.finished; {
		m.changed, m.deadline = false, Never
		m.replayer.observeEmulation()
		m.keeper.advanceLog()
		if m.tier == protocol.Cheap {
			m.debt.advanceDue(m.inputs.activityTime, m.isAnswered())
		}
		// Followers verify a reply after HandleDelivered, or their number would
		// show in its latency.
		hasReplied := m.undeliveredSize > undeliveredSize
		if !m.failovers.prepareReplacement() {
			m.failovers.detectHang()
		}
		if !hasReplied {
			m.replayer.replayFollowers()
			m.replayer.replayCancels()
		} else if len(m.legs) > 1 || m.voters.targetCount > 0 {
			m.scheduleWakeup(m.now + deferralLimit)
		}
		m.joint.advanceJointReplay()
		m.handoffs.advanceHandoff()
		if m.closeReason == "" {
			m.failovers.replaceHungPrimary()
			m.failovers.replaceUnresponsivePrimary()
			m.failovers.advanceFailover()
			m.dispatcher.advanceScripts()
			if !hasReplied {
				m.voting.manageVoters() // before a new entry makes every voter look late
			}
			m.dispatcher.dispatchInputs()
			m.dispatcher.dispatchOutOfBandInputs()
			m.voting.decideVotes()
			m.deliverer.deliverOutputs()
		}
		m.keeper.advanceToken()
		m.closer.advanceClose()
	}
	if m.closer.finished {
		return Never
	}
	m.deliverer.grantCredits()
	return m.deadline
}

// scheduleWakeup makes Advance run again at wakeTime, unless that has passed.
func (e *environment) scheduleWakeup(wakeTime time.Duration) {
	if wakeTime > e.now {
		e.deadline = min(e.deadline, wakeTime)
	}
}

// HandleLegOpened reports that leg id has reached the decoy decoyName.
func (m *Machine) HandleLegOpened(id LegID, decoyName string) {
	l := m.legs.findLeg(id)
	if l == nil {
		return
	}
	l.decoy = decoyName
	if l == m.primary {
		m.failover, m.keeper.hasAttached = failoverState{}, true
		m.effects.Record(event.Attach{Decoy: decoyName, Tier: string(l.tier), Leg: int(id)})
	}
}

// HandleOutput reports output that leg id produced at now.
func (m *Machine) HandleOutput(now time.Duration, id LegID, output protocol.Message) {
	l := m.legs.findLeg(id)
	if l == nil || l.role == roleRetired || m.handleFlowControl(l, output) {
		return
	}
	switch {
	case output.Kind == protocol.KindDelta:
		l.replay.progressTime = now
		m.keeper.handleDelta(l, output)
		return
	case output.Kind == protocol.KindStateCheck:
		m.now, l.replay.progressTime = now, now
		m.replayer.handleVerdict(l, output)
		return
	case m.closeReason != "":
		return
	case len(l.channels) >= channelLimit:
		m.failures.failLeg(l, fmt.Errorf("the decoy has output on %d channels", len(l.channels)))
		return
	}
	m.exchanges.observeVoteDeadlines(now)
	output, l.replay.progressTime = l.convertBoundary(output), now
	m.replayer.speculation.hasUnsupported = m.replayer.speculation.hasUnsupported || output.Has(protocol.Unsupported)
	l.finishProbe(now, output)
	c := l.ensureChannel(output.Channel)
	c.actual.pushMessage(output)
	c.arrivalTime = now
	if output.Has(protocol.Persistent) {
		c.writeTime = now
	}
}

// HandleLegClosed reports the end of leg id. The error io.EOF means that the
// decoy ended the conversation; any other is a failure.
func (m *Machine) HandleLegClosed(now time.Duration, id LegID, err error) {
	m.now = now
	switch l := m.legs.findLeg(id); {
	case l == nil || l.role == roleRetired:
	case errors.Is(err, io.EOF) && l.isOpen():
		l.ended = true
	default:
		m.failures.failLeg(l, err)
	}
}

// HandleSent reports that messages with a total Size of size were written to leg id.
func (m *Machine) HandleSent(id LegID, size int) {
	if l := m.legs.findLeg(id); l != nil {
		l.unsentSize -= size
	}
}

// HandleDelivered reports that messages with a total Size of size were written
// to the attacker.
func (m *Machine) HandleDelivered(size int) { m.undeliveredSize -= size }

// HandleDisconnect reports that the attacker can no longer be reached.
func (m *Machine) HandleDisconnect(now time.Duration, reason string) {
	m.now = now
	m.closer.requestClose(reason)
}

// HandleEnd reports that the attacker's protocol has ended the session. It closes after the delivered output.
func (m *Machine) HandleEnd(now time.Duration, reason string) {
	m.now, m.closer.endReason = now, reason
}

// IsOutputQueueFull reports whether the caller must stop reading from leg id.
func (m *Machine) IsOutputQueueFull(id LegID) bool {
	l := m.legs.findLeg(id)
	if l == nil {
		return false
	}
	if l == m.primary && !m.exchanges.isVoting() {
		isLogFull := l.deltas.size+m.visit.status.QueuedSize >= 2*appendWindow && m.tier == protocol.Cheap
		return isLogFull || l.getQueuedSize() >= 2*sendWindow && m.closeReason == ""
	}
	return l.getQueuedSize()+l.deltas.size >= followerQueueLimit
}

// appendEntry adds message to the transcript, or pins the session if it cannot.
func (cv *conversation) appendEntry(direction protocol.Direction, message protocol.Message) {
	if cv.pinCause != "" {
		return
	}
	if message.Kind == protocol.KindRaw {
		cv.pinSession("the session has data that its adapter cannot parse")
		return
	}
	entryTime := cv.now
	if direction == protocol.Output && message.Has(protocol.Persistent) && !message.Has(protocol.End) {
		entryTime = cv.primary.ensureChannel(message.Channel).writeTime // A replay need not repeat a hold or a vote.
	}
	err := cv.options.Transcript.Append(transcript.Entry{
		Direction: direction,
		Isolated:  len(cv.exchanges) == 1,
		Time:      entryTime,
		Debt:      cv.debt.total,
		Message:   message,
	})
	if err != nil {
		cv.pinSession(err.Error())
	}
}

// scanTranscript reports whether it could read all entries between two offsets, and accept returned true for each.
// It omits deltas and quotas.
func (e *environment) scanTranscript(startOffset, endOffset int64, accept func(offset int64, direction protocol.Direction, message protocol.Message) bool) bool {
	for offset := startOffset; offset < endOffset; {
		entry, nextOffset, err := e.options.Transcript.Read(offset)
		if err != nil || !entry.Message.IsStateMessage() && !accept(offset, entry.Direction, entry.Message) {
			return false
		}
		offset = nextOffset
	}
	return true
}

// pinSession keeps the session on its primary for good.
func (cv *conversation) pinSession(cause string) {
	cv.pinCause = cause
	cv.effects.Record(event.Refusal{Request: "replay", Detail: cause})
	cv.releaseFollowers((*leg).isFollower)
	cv.changed = true
}

// isAnswered reports whether no reply is outstanding. A half-typed line has
// none, and unparsed input may always have one.
func (cv *conversation) isAnswered() bool {
	return !cv.inputs.hasRaw && !slices.ContainsFunc(cv.exchanges, func(x *exchange) bool {
		return !x.unsolicited && (!x.interactive || x.submitted)
	})
}
