package simulator

import (
	"slices"
	"strings"
	"time"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
	"decoysplice/internal/session"
)

// ownership is the state of a session according to its log records alone.
type ownership struct {
	owner              *leg
	epoch              uint32
	escalated, holding bool
	// holdTime is when the last hold began, and abortCause why the last one failed.
	holdTime   time.Duration
	abortCause string
	// These are set by delivered output.
	hasHiddenState, isEmulated bool
	// heldDuration is the length of the last aborted hold, which counts toward the wait of its input.
	heldDuration time.Duration
	isSlotShared bool
	// hasObstacle is set once a handoff has met more than a short delay.
	hasObstacle bool
	// closedEarly is a replaced owner that was closed before the commit was
	// durable, which only the end of the session justifies.
	closedEarly *leg
}

func (c *checker) findOpenLeg(decoyName string) *leg {
	index := slices.IndexFunc(c.proxy.legs, func(l *leg) bool { return l.opened && !l.closed && l.instance.decoy.name == decoyName })
	if index < 0 {
		c.reportf(invariantPromotion, "the log names %q, which has no open leg", decoyName)
	}
	return c.proxy.legs[index]
}

func (c *checker) checkEvent(details event.Event, sequence int) {
	switch details := details.(type) {
	case event.Attach:
		if c.owner != nil {
			c.reportf(invariantPromotion, "%s replaces leg %d without a commit", details.Decoy, c.owner.id)
		}
		c.owner = c.findOpenLeg(details.Decoy)
		c.owner.history.ownerSequence = sequence
		c.owner.instance.detectHang()
	case event.HandoffBegin:
		c.escalated, c.holding, c.holdTime = true, true, c.now
	case event.HandoffAbort:
		if !c.holding || c.profile == faultFree {
			c.reportf(invariantHandoff, "abort with holding %t: %+v", c.holding, details)
		}
		cause, _, _ := strings.Cut(details.Cause, ":")
		c.coverage["abort: "+cause]++
		c.holding, c.abortCause = false, cause
		c.hasObstacle = c.hasObstacle || cause != "hold timeout" || c.now-c.holdTime+c.heldDuration >= unsupportedTimeout
		c.heldDuration = c.now - c.holdTime
	case event.Refusal:
		c.hasObstacle = true
	case event.Vote:
		c.checkVote(details)
	case event.Divergence:
		c.hasObstacle = c.hasObstacle || strings.HasPrefix(details.Decoy, string(protocol.Full))
		c.coverage["follower: divergence"]++
		if c.isSurvey && c.profile == faultFree && strings.HasPrefix(details.Command, programProbe) {
			c.reportf(invariantReplay, "a probe has overlapped a change of the state: %+v", details)
		}
	}
}

func (c *checker) checkCommit(commit event.Commit, sequence int) {
	next := c.proxy.getOpenLeg(session.LegID(commit.Leg))
	isValidTier := next.tier == c.owner.tier
	if commit.Cause == event.CauseHandoff {
		isValidTier = c.escalated && c.owner.tier == protocol.Cheap && next.tier == protocol.Full
	}
	switch {
	case commit.Epoch != c.epoch+1 || !isValidTier:
		c.reportf(invariantPromotion, "%+v follows epoch %d in tier %s", commit, c.epoch, c.owner.tier)
	case next.history.inputCount < c.countReplayableInputs():
		c.reportf(invariantPromotion, "leg %d was sent %d of %d inputs", next.id, next.history.inputCount, c.consumedCount)
	case next.speculative || next.tier == protocol.Full && next.retained != c.proxy.options.Retention:
		c.reportf(invariantLease, "leg %d has speculative %t and retained %t", next.id, next.speculative, next.retained)
	}
	for channel := range uint32(len(c.attacker.channelClients)) {
		for index, delivered := range c.delivered[channel] {
			if produced := next.history.produced[channel][index]; !hasEquivalentPrefix(produced, delivered) {
				c.reportf(invariantPromotion, "leg %d produced %.200q on channel %d, expected the prefix %.200q", next.id, produced, channel, delivered)
			}
		}
	}
	c.checkAppliedLog(next)
	c.coverage["commit: "+commit.Cause+" to "+commit.Tier]++
	if commit.Cause == event.CauseFailover {
		c.checkFailover(next)
	}
	if commit.Cause == event.CauseHandoff {
		c.checkSlotState(next)
		if next.isCompetitor {
			c.coverage["follower: competitor promoted"]++
		}
		if !c.holding {
			c.coverage["commit: late handoff"]++
		}
		c.holding = false
	}
	c.owner.history.successorSequence = sequence
	next.history.ownerSequence, next.history.successorSequence = sequence, 0
	c.owner, c.epoch = next, commit.Epoch
	next.instance.detectHang()
}

func (c *checker) countFullLegs() (count int) {
	for _, l := range c.proxy.legs {
		if l.tier == protocol.Full && !l.closed {
			count++
		}
	}
	return count
}

// checkCompetitor permits no second full leg beside a responsive primary, or without a fault.
func (c *checker) checkCompetitor(opened *leg) {
	if opened.tier != protocol.Full || c.countFullLegs() == 0 {
		return
	}
	if c.owner != nil && (c.owner.tier == protocol.Full && !c.owner.closed && c.owner.instance.decoy.unresponsiveCount == 0 || c.profile == faultFree && c.isReproducible()) {
		c.reportf(invariantBounds, "leg %d competes with a healthy full machine", opened.id)
	}
	opened.isCompetitor = true
	c.coverage["follower: competitor"]++
}

// countReplayableInputs omits the half-close, which the proxy handles itself.
func (c *checker) countReplayableInputs() int {
	if c.consumedCount > 0 && c.inputs[c.consumedCount-1].Kind == protocol.KindCloseWrite {
		return c.consumedCount - 1
	}
	return c.consumedCount
}

func (c *checker) checkTrigger(input protocol.Message) {
	if c.owner.tier == protocol.Cheap && strings.HasPrefix(input.Command, programTrigger) && (c.holding || !c.escalated) {
		c.reportf(invariantHandoff, "a cheap decoy gets %q with no logged abort", input.Command)
	}
}

func (c *checker) checkClose(l *leg) {
	if l.closed {
		c.reportf(invariantLegs, "leg %d is closed twice", l.id)
	}
	if sequence := l.history.successorSequence; sequence > 0 && !l.ended && !c.log.isOnTwoMachines(sequence) {
		c.closedEarly = l
	}
}

func (c *checker) checkOwnership(deadline time.Duration) {
	if c.closedEarly != nil && !c.proxy.finished {
		c.reportf(invariantRetirement, "leg %d is closed before the commit that replaced it is durable", c.closedEarly.id)
	}
	if count := c.countFullLegs(); count > 2 {
		c.reportf(invariantBounds, "%d full legs are open", count)
	}
	if !c.holding {
		return
	}
	holdDeadline := c.holdTime + trigger.HoldTimeout
	if slices.ContainsFunc(c.inputs[:c.consumedCount], isUnsupported) {
		holdDeadline = max(holdDeadline, c.proxy.resumeTime) + unsupportedTimeout
	}
	if deadline > holdDeadline {
		c.reportf(invariantHandoff, "the hold ends at %s, but the next deadline is %s", holdDeadline, deadline)
	}
}

func isUnsupported(input protocol.Message) bool {
	return strings.HasPrefix(input.Command, programUnsupported) || strings.HasPrefix(input.Command, programJob)
}
