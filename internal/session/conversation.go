package session

import (
	"slices"
	"strings"
	"time"

	"decoysplice/internal/cluster/rules"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
)

// recordHalfClose gives followers the effect that a half-close has had on a channel.
// The half-close itself would end their leases.
func (cv *conversation) recordHalfClose(channelNumber uint32) {
	queue := &cv.inputs
	if !queue.hasSentHalfClose || slices.Contains(queue.closedChannels, channelNumber) {
		return
	}
	if kind := cv.semantics.GetChannelKinds().EOF; kind != protocol.KindNone {
		queue.closedChannels = append(queue.closedChannels, channelNumber)
		cv.appendEntry(protocol.Input, protocol.Message{Channel: channelNumber, Kind: kind, Flags: protocol.Continue})
	}
}

// isReproducible reports whether a new follower in the primary's tier may match.
func (cv *conversation) isReproducible() bool {
	return cv.pinCause == "" && (cv.tier == protocol.Full || !cv.visit.status.HasHiddenWrites && !cv.written.isIncomplete) &&
		cv.failover.divergenceCount < peerDivergenceLimit
}

// beginHold escalates the session. A hold that is in progress changes only if
// phase is the longer kind.
func (cv *conversation) beginHold(phase handoffPhase, trigger *rules.Trigger, command string, minimumTimeout time.Duration) {
	h := &cv.handoff
	h.isRequired = h.isRequired || trigger != visitTrigger
	if cv.tier == protocol.Full || cv.closeReason != "" || h.phase == phase || h.phase == phaseHoldingFailure || h.phase == phaseFailed {
		return
	}
	if h.phase == phaseNone {
		h.retry = backoff{} // refusals of a speculative follower do not apply
	}
	if trigger.PrefersWholeVM && !h.prefersWholeVM {
		h.prefersWholeVM = true
		cv.releaseFollowers(func(l *leg) bool { return l.isFollower() && l.tier == protocol.Full })
	}
	if !h.phase.isHolding() {
		cv.effects.Record(event.HandoffBegin{Rule: trigger.Rule, Command: command})
		h.holdStart, h.holdDeadline, h.retry.nextTime = cv.now, cv.now, cv.now
		h.contest = contest{startTime: cv.now, timeout: trigger.HoldTimeout / 2}
	}
	h.holdDeadline = max(h.holdDeadline, cv.now+max(trigger.HoldTimeout, minimumTimeout))
	cv.handoff.setPhase(phase)
}

func (cv *conversation) isHandoffPossible() bool {
	return cv.pinCause == "" && len(cv.handoff.divergedDecoys) < fullDivergenceLimit && cv.handoff.phase != phaseFailed && !cv.refusals.isUnrepeatable &&
		(!cv.visit.isStale || cv.legs.findRole(roleTarget) != nil)
}

func (cv *conversation) abortHandoff(cause string) {
	h := &cv.handoff
	last := h.lastDivergence
	cv.effects.Record(event.HandoffAbort{Cause: cause, Decoy: last.Decoy, Command: last.Command, Diff: last.Diff})
	if cv.inputs.head.isTrigger {
		h.heldDuration = cv.now - h.holdStart
	}
	cv.handoff.setPhase(phaseLate)
}

func (cv *conversation) sendHalfClose() {
	cv.primary.hasHalfClose = true
	cv.primary.sendMessage(protocol.Message{Kind: protocol.KindCloseWrite, Flags: protocol.Continue})
}

func (cv *conversation) getJointRole(l *leg) jointRole {
	if j := &cv.visit.joint; l.id == j.legID && l.role == roleTarget {
		return j.role
	}
	return jointNone
}

// needsJointReplay reports whether a handoff by itself would close other connections.
func (cv *conversation) needsJointReplay() bool {
	v := &cv.visit
	return v.status.Joint.HasPeers && (!cv.isLeaderOfVisit() || cv.isHandoffOptional()) && !v.joint.hasFailed && !cv.isHandoffDeclined() &&
		cv.handoff.phase.isPending() && cv.HoldsToken() && cv.hasConfirmedToken()
}

// isHandoffOptional reports whether a handoff would serve only to reunite a split visit.
func (cv *conversation) isHandoffOptional() bool {
	return !cv.handoff.isRequired && cv.visit.status.IsSplit && !cv.visit.isStale
}

// isHandoffDeclined reports whether such a handoff is known to leave another connection behind.
func (cv *conversation) isHandoffDeclined() bool {
	return cv.visit.reunion.hasFailed && cv.isHandoffOptional()
}

// beginJointRole precedes the opening of l, a target.
func (cv *conversation) beginJointRole(l *leg, role jointRole, replayID string) {
	cv.visit.joint = jointState{
		role: role, legID: cv.nextLegID, replayID: replayID, hasFailed: cv.visit.joint.hasFailed, lossCount: cv.visit.joint.lossCount,
		releaseDeadline: cv.visit.joint.releaseDeadline,
		cursor:          jointCursor{needsCheck: role == jointLeader}, changeTime: cv.now, // The leader's first check records the slot's baseline.
	}
	l.lease, l.allowsParallelReplay = leaseClaimed, false
}

// isPromotable reports whether follower l satisfies the package's invariant.
func (cv *conversation) isPromotable(l *leg) bool { return l.isSynchronized() && cv.isStateVerified(l) }

func (cv *conversation) dropDivergedFollower(l *leg, found *mismatch) {
	c, divergence := found.channel, found.divergence
	cv.dropFollower(l, event.Divergence{Command: c.getCommand(), Diff: strings.TrimPrefix(divergence.Reason+"\n"+divergence.Diff, "\n")}, c.actual.getFirstReply())
}

// dropFollower records a divergence of l. reply is nil unless that is what differs.
func (cv *conversation) dropFollower(l *leg, details event.Divergence, reply []protocol.Message) {
	details.Decoy = l.decoy
	cv.effects.Record(details)
	if cv.getJointRole(l) != jointNone { // Another connection may be the cause.
		cv.visit.joint.hasDiverged = true
		cv.releaseFollower(l)
		return
	}
	if l.role == roleReplacement && l.tier == protocol.Cheap && !slices.Contains(cv.failover.divergedDecoys, l.decoy) {
		cv.failover.divergedDecoys = append(cv.failover.divergedDecoys, l.decoy)
	}
	cv.releaseFollower(l)
	if l.replay.parallel.hasOverlapped {
		cv.needsLockstep = true
	} else if l.tier != cv.tier {
		cv.handoff.divergedDecoys = append(cv.handoff.divergedDecoys, l.decoy)
		cv.handoff.lastDivergence = details
	} else if _, rule := cv.rules.JudgeReply(reply); rule == "" {
		// A giveaway is a fault of one decoy. Any other difference is likely
		// to recur on the next one.
		cv.failover.divergenceCount++
	} else if cv.primary == nil {
		cv.failover.retry.recordFailure(cv.now)
	}
}

// delimitsScripts is false in the full tier, where a program may wait for stdin
// in a way that no boundary reports.
func (cv *conversation) delimitsScripts(l *leg) bool {
	return l.reportsBoundaries && cv.tier == protocol.Cheap
}

// IsAnswered reports whether no input awaits its reply.
func (cv *conversation) IsAnswered() bool { return cv.isAnswered() && cv.inputs.size == 0 }

// isStateVerified reports whether l is known to have what the session has appended to the visit's log.
func (cv *conversation) isStateVerified(l *leg) bool {
	return len(l.check.pending) == 0 && !l.check.hasUnconfirmedDeltas && (!l.isEmulator() || l.deltas.consumed == cv.log.accepted && !cv.visit.hidden.isSet)
}

// hasDiverged reports whether a follower has, after which replays keep the original delays.
func (cv *conversation) hasDiverged() bool {
	return cv.failover.divergenceCount > 0 || len(cv.handoff.divergedDecoys) > 0
}

// HoldsToken reports whether the session has a use for the token that it was given.
func (cv *conversation) HoldsToken() bool {
	return cv.options.Retention && cv.tier == protocol.Cheap && !cv.visit.isStale && cv.visit.token.phase.isHeld()
}

func (cv *conversation) hasConfirmedToken() bool {
	return cv.visit.token.phase.isHeld() && !cv.visit.status.IsTokenUnconfirmed
}

// isReplayable reports whether a handoff lacks nothing but a slot.
func (cv *conversation) isReplayable() bool {
	return cv.closeReason == "" && cv.isHandoffPossible() && len(cv.handoff.divergedDecoys) == 0
}

// MayWriteLater reports whether a command that has been answered may still write.
func (cv *conversation) MayWriteLater() bool {
	return cv.visit.mayWriteLater || cv.now < cv.voters.jobEndTime
}

// isLeaderOfVisit reports whether every other connection of the visit could follow a handoff.
func (cv *conversation) isLeaderOfVisit() bool {
	return !cv.visit.status.IsSplit || cv.visit.status.MayReunite
}

// IsHandoffPending reports whether a handoff may complete without a further input.
func (cv *conversation) IsHandoffPending() bool {
	return cv.handoff.phase.isHolding() || cv.handoff.phase == phaseLate && cv.legs.findRole(roleTarget) != nil
}

// expectsVote reports whether a vote is open, or a risky line of a script is queued.
func (cv *conversation) expectsVote() bool {
	return cv.exchanges.isVoting() || slices.ContainsFunc(cv.inputs.scripts, func(s *script) bool { return s.riskyCount > 0 })
}

// isResting reports whether voter l has been sent all that it needs for now.
func (cv *conversation) isResting(l *leg) bool {
	return l.isOpen() && l.replay.offset >= cv.voters.horizon && !cv.expectsVote()
}

func (cv *conversation) owesOutput(l *leg) bool {
	if cv.exchanges.isVoting() {
		return !l.isCaughtUp() || l.getQueuedSize() == 0
	}
	return !cv.isResting(l) && !l.isCaughtUp() || l.replay.isAwaiting()
}

// isResponsive reports whether voter l is likely to supply a clean reply soon.
func (cv *conversation) isResponsive(l *leg) bool {
	return !cv.exchanges.hasGiveaway(l) && (!cv.owesOutput(l) || cv.now < l.getStallTime(cheapStallTimeout))
}

// isReadOnly reports whether x and the later exchanges of its channel are known to be.
func (cv *conversation) isReadOnly(x *exchange) bool {
	return cv.pinCause == "" && cv.scanTranscript(x.inputOffset, cv.options.Transcript.Size(), func(_ int64, direction protocol.Direction, message protocol.Message) bool {
		return direction != protocol.Input || message.Channel != x.channel || cv.semantics.IsReadOnly(message)
	})
}
