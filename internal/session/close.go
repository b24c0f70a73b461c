package session

import (
	"slices"
	"time"

	"decoysplice/internal/cluster/rules"
	"decoysplice/internal/protocol"
)

const (
	// closeTimeout bounds the wait for further output after the attacker's half-close,
	// and for the token that the primary's last deltas need.
	closeTimeout = 10 * time.Second
	// replyTimeout replaces it while a reply is known to be outstanding.
	replyTimeout = 30 * time.Minute
	// hangUpTimeout is how long an emulator may take to save its shells' histories.
	hangUpTimeout = 2 * time.Second
	// orphanTimeout replaces it if a command that may write has outlived the connection.
	orphanTimeout = 10 * time.Minute
	// flushTimeout bounds the wait of a regular close for an attacker that reads slowly.
	flushTimeout = 10 * time.Minute
	// That wait polls at a quarter of its duration so far, within these bounds.
	minFlushInterval, maxFlushInterval = time.Millisecond, 250 * time.Millisecond
)

// CloseCause classifies the end of a session.
type CloseCause uint8

const (
	// CloseOther includes each regular end.
	CloseOther CloseCause = iota
	// CloseNoDecoy means that the session never had a primary.
	CloseNoDecoy
	// CloseVisit means that the primary could not keep its visit's state.
	CloseVisit
)

// IsClosed reports whether the conversation is over. Effects.Finish follows the primary's last delta.
func (m *Machine) IsClosed() bool { return m.closeReason != "" }

// jobTrigger hands off a session that leaves a background job. A delta would lack its directory and environment.
var jobTrigger = &rules.Trigger{Rule: rules.CauseBackgroundJob, HoldTimeout: rules.DefaultHoldTimeout}

// closeAfterOutput is requestClose once the socket has sent all output, behind which a FIN would wait anyway.
// A closed session cannot move, so its last reply would be lost with its proxy.
func (cl *closer) closeAfterOutput(reason string) {
	if cl.flushStartTime == 0 {
		cl.flushStartTime = cl.now
	}
	if waitTime := cl.now - cl.flushStartTime; cl.closeReason == "" && waitTime < flushTimeout && cl.effects.HasUnsentOutput() {
		cl.scheduleWakeup(cl.now + min(max(waitTime/4, minFlushInterval), maxFlushInterval))
		return
	}
	cl.requestClose(reason)
}

// requestClose is beginClose after an attempt to move running jobs to a slot, where later connections see them.
func (cl *closer) requestClose(reason string) {
	switch hasJob := cl.options.Retention && cl.now < cl.voters.jobEndTime && !cl.visit.isStale; {
	case cl.requestedClose != "" || cl.closeReason != "":
	case hasJob && cl.tier == protocol.Cheap && cl.isReplayable() && cl.isLeaderOfVisit():
		cl.requestedClose, cl.visit.isYielding = reason, true
		cl.beginHold(phaseHoldingTrigger, jobTrigger, "", cl.options.UnsupportedTimeout)
	default:
		cl.beginClose(reason)
	}
}

func (cl *closer) beginClose(reason string) {
	if cl.closeReason != "" {
		return
	}
	cl.closeReason, cl.closeDeadline, cl.changed = reason, cl.now, true
	cl.debt.observeClose(cl.isAnswered())
	if cl.handoff.phase.isHolding() {
		cl.abortHandoff(reason)
	}
	cl.releaseFollowers((*leg).isFollower)
	cl.abandonHiddenWrites()
	cl.logLastReads()
	cl.hangUp()
}

// closeForVisit also discards the primary's changes that the log lacks. None was confirmed.
func (cl *closer) closeForVisit(detail string) {
	if cl.primary = nil; cl.closeReason == "" {
		cl.closeCause = CloseVisit
	}
	cl.beginClose("visit: " + detail)
	cl.closeLegs(func(*leg) bool { return true })
}

// hangUp lets an emulator end its terminals and finish its commands, as a server does.
func (cl *closer) hangUp() {
	l, kind := cl.primary, cl.semantics.GetChannelKinds().HangUp
	if l == nil || !l.hasInput || l.ended || kind == protocol.KindNone || !cl.options.Retention || cl.visit.isStale || !l.isEmulator() {
		return
	}
	cl.visit.mayWriteLater = cl.MayWriteLater() || slices.ContainsFunc(cl.exchanges, func(x *exchange) bool { return x.submitted && !cl.isReadOnly(x) })
	switch {
	case cl.visit.mayWriteLater:
		cl.closeDeadline = cl.now + orphanTimeout
	case len(cl.inputs.liveChannels) > 0 || cl.visit.hasWritten:
		cl.closeDeadline = cl.now + hangUpTimeout
	default:
		return
	}
	l.sendMessage(protocol.Message{Kind: kind, Flags: protocol.Continue})
}

// observeOrphan is given each delivered output. A sleeping command outlives its channel.
func (cl *closer) observeOrphan(x *exchange, output protocol.Message) {
	if x.maySleep && cl.isChannelEnd(output) && !cl.visit.mayWriteLater {
		cl.visit.mayWriteLater = !cl.isReadOnly(x)
	}
}

func (cl *closer) advanceClose() {
	switch {
	case cl.requestedClose != "":
		if !cl.handoff.phase.isHolding() && cl.durableEpoch == cl.epoch {
			cl.beginClose(cl.requestedClose)
		}
	case cl.endReason != "":
		cl.closeAfterOutput(cl.endReason)
	case cl.primary != nil && cl.primary.ended && cl.primary.getQueuedSize() == 0 && cl.undeliveredSize == 0:
		cl.closeAfterOutput("decoy closed")
	case cl.inputs.halfClosed && (!cl.semantics.IsRaw() && cl.isAnswered() && cl.inputs.size+cl.undeliveredSize == 0 && !cl.inputs.hasTypeAhead || cl.now >= cl.getHalfCloseDeadline()):
		cl.closeAfterOutput("attacker closed")
	case cl.inputs.halfClosed:
		cl.scheduleWakeup(cl.getHalfCloseDeadline())
	}
	if cl.closeReason == "" {
		return
	}
	if deadline := cl.getFinishTime(); cl.now < deadline {
		cl.scheduleWakeup(deadline)
		return
	}
	cl.closeLegs(func(*leg) bool { return true })
	cl.finished = true
	cl.effects.Finish(cl.closeCause, cl.closeReason)
}

// getFinishTime returns until when a closed session waits for its primary's deltas.
func (cl *closer) getFinishTime() time.Duration {
	switch l := cl.primary; {
	case l == nil:
		return 0
	case !l.deltas.isEmpty():
		return cl.closeDeadline + closeTimeout
	case l.ended:
		return 0
	default:
		return cl.closeDeadline
	}
}

// getHalfCloseDeadline does not wait for the commands of channels, since sshd ends a connection at its half-close.
func (cl *closer) getHalfCloseDeadline() time.Duration {
	awaitsReply := cl.inputs.size > 0 || slices.ContainsFunc(cl.exchanges, func(x *exchange) bool { return x.submitted && x.channel == 0 })
	if cl.undeliveredSize > 0 || awaitsReply && len(cl.inputs.liveChannels) == 0 {
		return cl.inputs.activityTime + replyTimeout
	}
	return cl.inputs.activityTime + closeTimeout
}
