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

func (m *Machine) openLeg(l *leg) {
	exclude := slices.Clone(m.handoff.divergedDecoys)
	if l.role == roleReplacement {
		exclude = append(exclude, m.failover.divergedDecoys...)
	}
	for _, other := range m.legs {
		// A new connection to a straggler's decoy is not behind the late reply,
		// but three distinct decoys come first.
		if other.isOpen() && other.role != roleRetired && (!other.isVoter() || m.isResponsive(other) || m.legs.countVotingDecoys() <= voterCount) {
			exclude = append(exclude, other.decoy)
		}
	}
	l.environment, l.id = m.environment, m.nextLegID
	m.nextLegID++
	m.legs = append(m.legs, l)
	m.effects.OpenLeg(l.id, l.tier, l.lease == leaseSpeculative, exclude)
}

func (m *Machine) openPrimary() {
	m.primary = &leg{role: rolePrimary, tier: m.tier}
	m.openLeg(m.primary)
}

func (m *Machine) openFollower(role legRole) {
	l := m.newFollower(role)
	if role == roleTarget && m.needsJointReplay() {
		m.beginJointRole(l, jointLeader, "")
	}
	m.openLeg(l)
	m.changed = true
}

func (m *Machine) newFollower(role legRole) *leg {
	l := &leg{role: role, tier: m.tier, verifier: m.semantics.NewVerifier(), replay: replayState{progressTime: m.now, entryTime: m.now}}
	if role == roleReserved || role == roleTarget {
		l.tier, l.allowsParallelReplay = protocol.Full, !m.needsLockstep && !m.hasDiverged() && !m.visit.isStale
		if m.handoff.phase == phaseNone {
			l.lease = leaseSpeculative
		}
	}
	return l
}

// closeLegs closes the legs that match. It replaces m.legs, so a caller may be
// iterating over the old slice.
func (m *Machine) closeLegs(match func(*leg) bool) {
	if !slices.ContainsFunc(m.legs, match) {
		return
	}
	var remaining []*leg
	for _, l := range m.legs {
		if match(l) {
			l.setRole(roleClosed)
			m.effects.CloseLeg(l.id)
		} else {
			remaining = append(remaining, l)
		}
	}
	m.legs, m.changed = remaining, true
}

func (m *Machine) closeLeg(l *leg) { m.closeLegs(func(other *leg) bool { return other == l }) }

// releaseFollower closes l. A former primary is retired instead, if the commit
// that replaced it is not yet durable.
func (m *Machine) releaseFollower(l *leg) {
	if l.successorEpoch > m.durableEpoch {
		l.setRole(roleRetired)
		m.changed = true
	} else {
		m.closeLeg(l)
	}
}

func (m *Machine) releaseFollowers(match func(*leg) bool) {
	for _, l := range m.legs {
		if match(l) {
			m.releaseFollower(l)
		}
	}
}

// failLeg closes a leg that was refused or lost its decoy.
func (m *Machine) failLeg(l *leg, err error) {
	role, joint := l.role, m.getJointRole(l)
	m.closeLeg(l)
	switch {
	case joint == jointParticipant && !m.visit.isStale:
	case role == rolePrimary:
		m.beginFailover(err)
	case role == roleReserved || role == roleTarget:
		m.handleTargetFailure(l, err)
	case role == roleVoter && !l.isOpen() && m.voters.targetCount > voterCount:
		m.voters.targetCount-- // the pool has no decoy for a spare
	default:
		if role == roleReplacement && m.primary == nil && l.id >= m.failover.firstLegID && l.isOpen() {
			m.failover.lostCount++
			m.failover.firstLegID = m.nextLegID
		}
		if role == roleReplacement && !l.isOpen() {
			m.failover.divergedDecoys = nil
		}
		m.failover.retry.recordFailure(m.now)
	}
}

// sendInput sends l its next input. isIsolated reports that no other exchange is open.
func (m *Machine) sendInput(l *leg, input protocol.Message, isIsolated bool) {
	l.hasInput = true
	if l.hasHeadInput {
		l.hasHeadInput = false
		return
	}
	if !m.delimitsScripts(l) {
		input.Flags &^= protocol.Script
	}
	if l.tier == protocol.Full && l.isFollower() && input.Has(protocol.Interactive) {
		input = l.reproduceEditing(input)
	}
	l.startProbe(input, isIsolated)
	l.sendMessage(input)
}

func (l *leg) sendMessage(input protocol.Message) {
	if l.verifier != nil && !input.IsStateMessage() {
		fields := input.Fields
		input = l.verifier.TranslateInput(input)
		input.Fields = fields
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
