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

// leg is one decoy connection: the primary, a follower or a retired primary.
type leg struct {
	id    LegID
	tier  protocol.Tier
	decoy string // empty until the leg is open
	// speculative legs may be evicted in favour of escalated sessions.
	speculative bool
	// ended is set when the decoy has closed. Its queued output is still valid.
	ended bool
	// retired legs wait for the commit that replaced them to become durable.
	retired bool
	// successorEpoch is the epoch of the commit that replaced a former primary.
	successorEpoch uint32
	// verifier is nil for a first primary, which has nothing to translate.
	verifier   Verifier
	channels   []*channel
	unsentSize int
	replay     replayState
	probe      latencyProbe
}

// channel holds a leg's unprocessed output on one channel.
type channel struct {
	number uint32
	// actual is the leg's output that is neither delivered nor verified.
	actual replyQueue
	// expected is the delivered output of the exchange that is verified next.
	expected replyQueue
	// expectedTime is the delivery time of the last message in expected.
	expectedTime time.Duration
	// hasNewText is set if expected may hold an identifier that is not learned.
	hasNewText bool
}

func (l *leg) isOpen() bool { return l.decoy != "" }

func (l *leg) getChannel(number uint32) *channel {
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

func (m *Machine) findLeg(id LegID) *leg {
	for _, l := range m.legs {
		if l.id == id {
			return l
		}
	}
	return nil
}

func (m *Machine) isFollower(l *leg) bool { return l != m.primary && !l.retired }

func (m *Machine) findFollower(tier protocol.Tier) *leg {
	for _, l := range m.legs {
		if l.tier == tier && m.isFollower(l) {
			return l
		}
	}
	return nil
}

func (m *Machine) openLeg(tier protocol.Tier, speculative bool) *leg {
	exclude := slices.Clone(m.handoff.divergedDecoys)
	for _, other := range m.legs {
		// A new connection to a straggler's decoy is not behind the late reply,
		// but three distinct decoys come first.
		if other.isOpen() && !other.retired && (!m.isVoter(other) || m.isResponsive(other) || m.countVotingDecoys() <= voterCount) {
			exclude = append(exclude, other.decoy)
		}
	}
	l := &leg{id: m.nextLegID, tier: tier, speculative: speculative}
	m.nextLegID++
	m.legs = append(m.legs, l)
	m.effects.OpenLeg(l.id, tier, speculative, exclude)
	return l
}

func (m *Machine) openFollower(tier protocol.Tier, speculative bool) *leg {
	l := m.openLeg(tier, speculative)
	l.verifier, l.replay.progressTime = m.policy.NewVerifier(), m.now
	m.changed = true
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
			m.effects.CloseLeg(l.id)
		} else {
			remaining = append(remaining, l)
		}
	}
	m.legs, m.changed = remaining, true
}

func (m *Machine) closeLeg(l *leg) { m.closeLegs(func(other *leg) bool { return other == l }) }

// releaseFollowers closes the followers that match. A former primary among them
// is retired instead, if the commit that replaced it is not yet durable.
func (m *Machine) releaseFollowers(match func(*leg) bool) {
	for _, l := range m.legs {
		if match(l) && l.successorEpoch > m.durableEpoch {
			l.retired = true
		}
	}
	m.closeLegs(match)
}

// failLeg closes a leg that was refused or lost its decoy.
func (m *Machine) failLeg(l *leg, err error) {
	m.closeLeg(l)
	switch {
	case l == m.primary:
		m.beginFailover(err)
	case l.tier != m.tier:
		m.handleFullFollowerFailure(l, err)
	case m.primary != nil && !l.isOpen() && m.voters.targetCount > voterCount:
		m.voters.targetCount-- // the pool has no decoy for a spare
	default:
		if l == m.failover.replacement && l.isOpen() {
			m.failover.lostCount++
		}
		m.failover.retry.recordFailure(m.now)
	}
}

func (m *Machine) sendToLeg(l *leg, input protocol.Message) {
	if l.verifier != nil {
		input = l.verifier.TranslateInput(input)
	}
	l.unsentSize += input.Size()
	m.effects.Send(l.id, input)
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
