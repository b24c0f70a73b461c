package session

import (
	"errors"
	"slices"
	"time"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
	"decoysplice/internal/session/transcript"
)

// Equal replies do not prove equal files. A follower therefore also gets the primary's deltas, and
// compares its state with them while no command runs. Later inputs do not wait for its verdict.

// verdictLimit bounds the logged text of a verdict.
const verdictLimit = 4 << 10

// restingCheckDelay is the think time after which a check costs a few percent of a core at most.
const restingCheckDelay = 60 * time.Millisecond

// checkState tracks the protocol.NewStateCheck inputs of a follower.
type checkState struct {
	// isDue is set if the follower's state may have departed from the primary's since the last check.
	isDue bool
	// hasUnconfirmedDeltas is set if a slot has been sent another connection's delta since the last check.
	hasUnconfirmedDeltas bool
	// pending has an element for each awaited verdict. It is false for one that only confirms deltas.
	pending []bool
}

func (rp *replayer) handleVerdict(l *leg, verdict protocol.Message) {
	switch {
	case len(l.check.pending) == 0:
		rp.failures.failLeg(l, errors.New("the decoy has sent a verdict without a state check"))
	case len(verdict.Data) > 0 && l.check.pending[0] && l.isFollower():
		rp.dropFollower(l, event.Divergence{Diff: "the state differs\n" + string(verdict.Data[:min(len(verdict.Data), verdictLimit)])}, nil)
	default:
		l.check.pending = l.check.pending[1:]
	}
}

// verifyDeltas drops the deltas of follower l that the session has accepted from a primary.
func (rp *replayer) verifyDeltas(l *leg) {
	if mayMatch := l.deltas.dropAccepted(rp.log.accepted); !mayMatch {
		rp.dropFollower(l, event.Divergence{Diff: "the deltas differ"}, nil)
	}
}

// replayStateEntry applies entry, a delta or a quota, to follower l, unless it is too early for it.
func (rp *replayer) replayStateEntry(l *leg, entry transcript.Entry) bool {
	input := entry.Message
	switch {
	case rp.visit.isStale && l.tier == protocol.Full: // The visit's slot has the log's state, and has moved on.
	case input.IsExpectedDelta():
		isBackgroundWrite := input.Has(protocol.Persistent) && len(l.replay.channels) == 0 && entry.Time-l.replay.inputTime > shortMargin
		if isBackgroundWrite && !l.waitUntil(entry.Time+l.replay.maximumLag+shortMargin) {
			return false
		}
		if input.Has(protocol.Persistent) {
			l.deltas.writeLead--
		}
		if l.tier == protocol.Full || l.isEmulator() {
			input.Flags &^= protocol.Persistent | protocol.Immediate
			l.check.isDue = true
			l.sendMessage(input)
		}
	case input.Kind == protocol.KindDelta && l.isEmulator() && l.deltas.writeLead != 0: // Writes keep their order in the log.
		if l.deltas.writeLead > 0 {
			rp.dropFollower(l, event.Divergence{Diff: "a write precedes another connection's"}, nil)
		}
		return false
	case !l.waitForProgress(transcript.Entry{Time: entry.Time, Message: protocol.Message{Flags: protocol.Submit}}, rp.hasDiverged()):
		return false
	case input.Kind == protocol.KindDelta && rp.replayPeerDelta(l, input):
	default:
		rp.checkIdleState(l, entry)
		l.replay.dueTime = max(l.replay.dueTime, rp.now) + entry.Debt - l.replay.replayedTime
		rp.keeper.sendStateInput(l, input)
		l.check.hasUnconfirmedDeltas = l.check.hasUnconfirmedDeltas || l.tier == protocol.Full && input.Kind == protocol.KindDelta
	}
	rp.passMarker(l, entry)
	return l.isFollower()
}

// isBusy reports whether the primary may be writing, so that no follower can be compared with it. A transfer counts as one command.
func (rp *replayer) isBusy(continuesTransfer bool) bool {
	return rp.now < rp.voters.jobEndTime || continuesTransfer && rp.speculation.isFileOpen || slices.ContainsFunc(rp.exchanges, func(x *exchange) bool { return x.submitted })
}

// observeIdleInput precedes the dispatch of input.
func (dp *dispatcher) observeIdleInput(input protocol.Message) {
	if !dp.replayer.isBusy(isFileAccess(input)) {
		dp.log.idleOffset = dp.options.Transcript.Size()
	}
	dp.replayer.speculation.isFileOpen = isFileAccess(input)
}

// needsIdleCheck reports whether l is compared before entry, an input. A check takes a slot longer than most commands, and
// it restores volatile contents without one. It therefore gets one only where the session may stay busy until the handoff.
func (rp *replayer) needsIdleCheck(l *leg, entry transcript.Entry) bool {
	switch input := entry.Message; {
	case !l.replay.isIdle():
		return false
	case input.Kind == protocol.KindQuota && rp.getJointRole(l) != jointNone: // It does not wait for the peers.
		return false
	case l.tier != protocol.Full || input.IsStateMessage():
		return len(l.replay.channels) == 0 && entry.Time >= rp.voters.jobEndTime && !isFileAccess(input)
	case !rp.delimitsScripts(l) && input.Has(protocol.Submit) && rp.inputs.findScript(input.Channel) != nil:
		return true // To l, the whole script is one command.
	default:
		return l.replay.offset == rp.log.idleOffset && rp.isBusy(true)
	}
}

// checkIdleState precedes the replay of entry, an input.
func (rp *replayer) checkIdleState(l *leg, entry transcript.Entry) {
	input := entry.Message
	if rp.needsIdleCheck(l, entry) {
		rp.sendStateCheck(l)
	}
	if !input.IsStateMessage() {
		l.confirmDeltas()
	}
	// An interrupted command may have run further than on the primary, which no delta shows.
	l.check.isDue = l.check.isDue || isSignalKey(input) && rp.log.accepted.count > 0 && !rp.visit.isStale && l.tier == protocol.Full
}

// checkFinalState precedes the promotion of l, which is synchronized. Its progress in a running
// command is known to be the primary's only if that sleeps, and has no undelivered output.
func (rp *replayer) checkFinalState(l *leg) {
	isUnsettled := func(x *exchange) bool {
		return x.submitted && (!x.maySleep || rp.primary == nil || !rp.primary.ensureChannel(x.channel).actual.isEmpty())
	}
	if !slices.ContainsFunc(rp.exchanges, isUnsettled) && rp.now >= rp.voters.jobEndTime {
		rp.sendStateCheck(l)
	}
	l.confirmDeltas()
}

// checkRestingState takes the check off a trigger's path, if one may come next and the session has left l the time for it.
func (rp *replayer) checkRestingState(l *leg) {
	if l.lease != leaseSpeculative || !l.check.isDue || !rp.debt.expectsTrigger() || !l.isCaughtUp() || rp.isBusy(true) {
		return
	}
	checkTime := rp.debt.replyTime + restingCheckDelay
	if rp.scheduleWakeup(checkTime); rp.now >= checkTime {
		rp.sendStateCheck(l)
	}
}

// sendStateCheck does nothing after a handoff, since no delta describes the writes of a full machine.
func (rp *replayer) sendStateCheck(l *leg) {
	if rp.tier == protocol.Cheap && l.check.isDue && !l.hasHeadInput && rp.getJointRole(l) != jointParticipant {
		l.check = checkState{pending: append(l.check.pending, true)}
		l.sendMessage(protocol.NewStateCheck())
	}
}

// confirmDeltas keeps l from becoming the visit's slot before it has applied the log. The verdict
// shows that even where the states cannot be compared, since a slot closes after a delta that fails.
func (l *leg) confirmDeltas() {
	if l.check.hasUnconfirmedDeltas {
		l.check.hasUnconfirmedDeltas, l.check.pending = false, append(l.check.pending, false)
		l.sendMessage(protocol.NewStateCheck())
	}
}
