package session

import (
	"slices"
	"time"

	"decoysplice/internal/protocol"
)

const (
	// channelLimit bounds the channels on which a leg has unprocessed output.
	channelLimit = 256
	// followerQueueLimit bounds the unverified output of a follower.
	followerQueueLimit = 4 * typedComparisonLimit
)

// leg is one decoy connection.
type leg struct {
	*environment
	id    LegID
	role  legRole
	lease leaseState
	tier  protocol.Tier
	decoy string // empty until the leg is open
	// reportsBoundaries is set by a greeting with the Script flag, and isSynchronous by one with Immediate.
	hasGreeted, reportsBoundaries, isSynchronous bool
	// hasHeadInput is set if the leg was sent the session's next input ahead of the transcript.
	hasHeadInput bool
	// ended is set when the decoy has closed. Its queued output is still valid.
	ended                  bool
	hasInput, hasHalfClose bool
	allowsParallelReplay   bool
	// hasSentWrite is set by the write that added decoy to writtenDecoys.
	hasSentWrite bool
	// successorEpoch is the epoch of the commit that replaced a former primary.
	successorEpoch uint32
	// verifier is nil for a first primary, which has nothing to translate.
	verifier   Verifier
	channels   []*channel
	unsentSize int
	flow       flowState
	replay     replayState
	probe      latencyProbe
	deltas     deltaQueue
	check      checkState
	// canceledOffset is the replay offset at which the leg was last sent a cancel.
	canceledOffset int64
	editing        editingState
}

// channel holds a leg's unprocessed output on one channel.
type channel struct {
	number uint32
	// actual is the leg's output that is neither delivered nor verified.
	actual replyQueue
	// arrivalTime is when the last message in actual arrived, and writeTime when the last Persistent one did.
	arrivalTime, writeTime time.Duration
	// expected is the delivered output of the exchange that is verified next.
	expected replyQueue
	// expectedTime is the delivery time of the last message in expected.
	expectedTime time.Duration
	// hasNewText is set if the open exchange in expected may hold an identifier that is not learned.
	hasNewText bool
	// scriptLines is channelProgress.scriptLines at the last message in expected.
	scriptLines []byte
	// lineCount is channelProgress.lineCount at the last End in expected.
	lineCount int
}

func (l *leg) isOpen() bool { return l.decoy != "" }

func (l *leg) ensureChannel(number uint32) *channel {
	for _, c := range l.channels {
		if c.number == number {
			return c
		}
	}
	// An empty channel has no state, so its storage is reused.
	for _, c := range l.channels {
		if c.actual.isEmpty() && c.expected.isEmpty() {
			c.number = number
			return c
		}
	}
	l.channels = append(l.channels, &channel{number: number})
	return l.channels[len(l.channels)-1]
}

func (l *leg) getQueuedSize() int {
	size := 0
	for _, c := range l.channels {
		size += c.actual.size
	}
	return size
}

// legList has the legs of a session that are not closed, oldest first.
type legList []*leg

func (list legList) findLeg(id LegID) *leg {
	for _, l := range list {
		if l.id == id {
			return l
		}
	}
	return nil
}

// findRole returns the oldest leg in role, or nil.
func (list legList) findRole(role legRole) *leg {
	for _, l := range list {
		if l.role == role {
			return l
		}
	}
	return nil
}

func (list legList) changeRoles(from, to legRole) {
	for _, l := range list {
		if l.role == from {
			l.setRole(to)
		}
	}
}

func (cv *conversation) openLeg(l *leg) {
	exclude := slices.Clone(cv.handoff.divergedDecoys)
	if l.role == roleReplacement {
		exclude = append(exclude, cv.failover.divergedDecoys...)
	}
	if l.tier == protocol.Cheap {
		exclude = append(exclude, cv.written.names...)
	}
	for _, other := range cv.legs {
		// A new connection to a straggler's decoy is not behind the late reply,
		// but three distinct decoys come first.
		if other.isOpen() && other.role != roleRetired && (!other.isVoter() || cv.isResponsive(other) || cv.legs.countVotingDecoys() <= voterCount) {
			exclude = append(exclude, other.decoy)
		}
	}
	l.environment, l.id = cv.environment, cv.nextLegID
	cv.nextLegID++
	cv.legs = append(cv.legs, l)
	cv.effects.OpenLeg(l.id, l.tier, l.lease == leaseSpeculative, exclude)
}

func (cv *conversation) openPrimary() {
	cv.primary = &leg{role: rolePrimary, tier: cv.tier}
	cv.openLeg(cv.primary)
}

func (cv *conversation) openFollower(role legRole) {
	l := cv.newFollower(role)
	if role == roleTarget && cv.needsJointReplay() {
		cv.beginJointRole(l, jointLeader, "")
	}
	cv.openLeg(l)
	cv.changed = true
}

func (cv *conversation) newFollower(role legRole) *leg {
	l := &leg{role: role, tier: cv.tier, verifier: cv.semantics.NewVerifier(), replay: replayState{progressTime: cv.now, entryTime: cv.now}}
	if role == roleReserved || role == roleTarget {
		l.tier, l.allowsParallelReplay = protocol.Full, !cv.needsLockstep && !cv.hasDiverged() && !cv.visit.isStale
		if cv.handoff.phase == phaseNone {
			l.lease = leaseSpeculative
		}
	}
	return l
}

// closeLegs closes the legs that match. It replaces cv.legs, so a caller may be
// iterating over the old slice.
func (cv *conversation) closeLegs(match func(*leg) bool) {
	if !slices.ContainsFunc(cv.legs, match) {
		return
	}
	var remaining []*leg
	for _, l := range cv.legs {
		if match(l) {
			l.setRole(roleClosed)
			cv.effects.CloseLeg(l.id)
		} else {
			remaining = append(remaining, l)
		}
	}
	cv.legs, cv.changed = remaining, true
}

func (cv *conversation) closeLeg(l *leg) { cv.closeLegs(func(other *leg) bool { return other == l }) }

// releaseFollower closes l. A former primary is retired instead, if the commit
// that replaced it is not yet durable.
func (cv *conversation) releaseFollower(l *leg) {
	if l.successorEpoch > cv.durableEpoch {
		l.setRole(roleRetired)
		cv.changed = true
	} else {
		cv.closeLeg(l)
	}
}

func (cv *conversation) releaseFollowers(match func(*leg) bool) {
	for _, l := range cv.legs {
		if match(l) {
			cv.releaseFollower(l)
		}
	}
}

// sendInput sends l its next input. isIsolated reports that no other exchange is open.
func (cv *conversation) sendInput(l *leg, input protocol.Message, isIsolated bool) {
	l.hasInput = true
	if l.hasHeadInput {
		l.hasHeadInput = false
		return
	}
	if !cv.delimitsScripts(l) {
		input.Flags &^= protocol.Script
	}
	if l.tier == protocol.Full && l.isFollower() && input.Has(protocol.Interactive) {
		input = l.reproduceEditing(input)
	}
	cv.written.observeSentInput(l, input)
	l.startProbe(input, isIsolated)
	l.sendMessage(input)
}

func (l *leg) sendMessage(input protocol.Message) {
	if l.verifier != nil && !input.IsStateMessage() {
		fields := input.Fields
		input = l.verifier.TranslateInput(input)
		input.Fields = fields
	}
	if input.Has(protocol.Submit) {
		l.replay.sentInputCount++
	}
	l.unsentSize += input.Size()
	l.effects.Send(l.id, input)
}

// backoff spaces the attempts to open a follower. The first retry is immediate.
type backoff struct {
	delay    time.Duration
	nextTime time.Duration
}

func (b *backoff) recordFailure(now time.Duration) {
	const minimumDelay, maximumDelay = 20 * time.Millisecond, 5 * time.Second
	if now > b.nextTime+2*maximumDelay {
		b.delay = 0
	}
	b.nextTime = now + b.delay
	b.delay = min(max(2*b.delay, minimumDelay), maximumDelay)
}
