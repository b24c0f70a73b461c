package simulator

import (
	"slices"
	"strings"
	"time"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
)

// ownership is the state of a session according to its log records alone.
type ownership struct {
	owner              *leg
	epoch              uint32
	escalated, holding bool
	holdDeadline       time.Duration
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
	case event.HandoffBegin:
		c.escalated, c.holding, c.holdDeadline = true, true, c.now+trigger.HoldTimeout
	case event.HandoffAbort:
		if !c.holding || c.profile == faultFree {
			c.reportf(invariantHandoff, "abort with holding %t: %+v", c.holding, details)
		}
		cause, _, _ := strings.Cut(details.Cause, ":")
		c.coverage["abort: "+cause]++
		c.holding = false
	case event.Vote:
		c.checkVote(details)
	case event.Divergence:
		c.coverage["follower: divergence"]++
	}
}

func (c *checker) checkCommit(commit event.Commit, sequence int) {
	next := c.findOpenLeg(commit.Decoy)
	isValidTier := next.tier == c.owner.tier
	if commit.Cause == event.CauseHandoff {
		isValidTier = c.escalated && c.owner.tier == protocol.Cheap && next.tier == protocol.Full
	}
	switch {
	case commit.Epoch != c.epoch+1 || !isValidTier || commit.Cause == event.CauseFailover && !c.owner.ended && !c.hasOvertakenOwner(next):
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
	c.coverage["commit: "+commit.Cause+" to "+commit.Tier]++
	if commit.Cause == event.CauseFailover && !c.owner.ended {
		c.coverage["commit: standby to "+commit.Tier]++
	}
	if commit.Cause == event.CauseHandoff {
		if next.isBackup {
			c.coverage["follower: backup promoted"]++
		}
		if !c.holding {
			c.coverage["commit: late handoff"]++
		}
		c.holding = false
	}
	c.owner.history.successorSequence = sequence
	next.history.ownerSequence, next.history.successorSequence = sequence, 0
	c.owner, c.epoch = next, commit.Epoch
}

// isOwnerSilent reports whether the owner may get a standby.
func (c *checker) isOwnerSilent() bool { return c.now >= c.activityTime+3*time.Second }

// hasOvertakenOwner reports whether next may replace an owner that has not failed.
func (c *checker) hasOvertakenOwner(next *leg) bool {
	for channel, produced := range next.history.produced {
		for index := range produced {
			if len(produced[index]) > max(len(c.delivered[channel][index]), len(c.owner.history.produced[channel][index])) {
				return c.now >= c.activityTime+3500*time.Millisecond
			}
		}
	}
	return false
}

// checkBackup permits a second full follower only beside a suspect one, and no third.
func (c *checker) checkBackup(opened *leg) {
	for _, other := range c.proxy.legs {
		if opened.tier != protocol.Full || other.tier != protocol.Full || other.closed || other == c.owner && c.isOwnerSilent() {
			continue
		}
		if opened.isBackup || !other.opened || other.instance.decoy.suspicionCount == 0 {
			c.reportf(invariantBounds, "full leg %d is opened beside leg %d, with isBackup %t", opened.id, other.id, opened.isBackup)
		}
		opened.isBackup = true
		c.coverage["follower: backup"]++
	}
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
	if c.holding && deadline > c.holdDeadline {
		c.reportf(invariantHandoff, "the hold ends at %s, but the next deadline is %s", c.holdDeadline, deadline)
	}
}
