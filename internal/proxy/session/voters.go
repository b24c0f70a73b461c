package session

import (
	"slices"
	"time"

	"decoysplice/internal/protocol"
)

const (
	// voterCount is the number of responsive voters that a vote needs.
	voterCount = 2
	// spareVoterLimit bounds the voters kept beyond voterCount. A session earns
	// one for each voter that it has had to replace, because a replacement has
	// to replay every earlier risky input without a giveaway or a delay.
	spareVoterLimit = 2
	// voterLimit bounds the voters of a session, stragglers included.
	voterLimit = 8
	// stragglerTimeout is how long a voter may lag before a substitute is opened.
	stragglerTimeout = 40 * time.Millisecond
	// voterOpenLimit bounds the voters opened between two risky inputs.
	voterOpenLimit = 16
	// voterIdleTimeout is the idle time after which voters are released.
	voterIdleTimeout = time.Minute
	// voterBulkLimit is the input size, since the last risky input, above which
	// voters are released.
	voterBulkLimit = 256 << 10
)

// voterState decides how many voters a session has.
type voterState struct {
	// targetCount is 0, 1 ahead of the first risky input, and otherwise
	// voterCount plus the spares.
	targetCount int
	// debt is the estimated time to replay the transcript on a cheap decoy.
	debt time.Duration
	// bulkSize counts the input bytes since the last risky input.
	bulkSize                int
	openBudget, openedCount int
}

func (v *voterState) activateVoters() {
	v.targetCount = min(max(v.openedCount, voterCount), voterCount+spareVoterLimit)
	v.bulkSize, v.openBudget = 0, voterOpenLimit
}

// addVoterDebt accounts for a reply that took the primary latency. If a replay
// would miss a vote, one voter follows the session as the alternative to it.
func (m *Machine) addVoterDebt(latency time.Duration) {
	v := &m.voters
	v.debt += latency
	if v.targetCount == 0 && m.options.VoterDebt > 0 && v.debt >= m.options.VoterDebt && v.bulkSize <= voterBulkLimit {
		v.targetCount, v.openBudget = 1, voterOpenLimit
	}
}

// manageVoters keeps targetCount responsive voters. A straggler is kept until
// its substitute has caught up, because it may still be the first to do so.
func (m *Machine) manageVoters() {
	v := &m.voters
	if v.targetCount == 0 || m.tier == protocol.Full || m.primary == nil {
		return
	}
	isVoting := m.isVoting()
	if !isVoting && (v.bulkSize > voterBulkLimit || m.isDue(m.inputs.activityTime+voterIdleTimeout)) {
		v.targetCount, v.openedCount = 0, 0
		m.releaseFollowers(m.isVoter)
		return
	}
	if !isVoting {
		m.releaseFollowers(func(l *leg) bool { return m.isVoter(l) && l.decoy == m.primary.decoy })
	}
	census := m.countVoters()
	hasEnoughDecoys := m.countVotingDecoys() > voterCount
	switch {
	case !isVoting && census.readyCount >= v.targetCount && census.totalCount > v.targetCount:
		m.releaseFollowers(func(l *leg) bool { return l == census.weakest && !l.retired })
	case census.responsiveCount >= v.targetCount || census.totalCount >= voterLimit:
	case v.targetCount < voterCount && census.totalCount > 0: // no substitutes on speculation
	case hasEnoughDecoys && m.policy.IsOverloaded():
	case hasEnoughDecoys && census.giveawayCount > voterCount: // every decoy is likely to repeat it
	case v.openBudget > 0 && m.isReproducible() && m.isDue(m.failover.retry.nextTime):
		v.openBudget--
		v.openedCount++
		m.openFollower(protocol.Cheap, false)
	}
}

// voterCensus describes the voters of a session.
type voterCensus struct {
	totalCount, giveawayCount int
	// responsiveCount counts decoys, so two legs on one decoy count once.
	responsiveCount int
	// readyCount counts the responsive ones that have been sent every input.
	readyCount int
	// weakest is the voter to release first.
	weakest *leg
}

func (m *Machine) countVoters() (census voterCensus) {
	countedDecoys := append(make([]string, 0, voterLimit+1), m.primary.decoy)
	for _, l := range m.legs {
		if !m.isVoter(l) {
			continue
		}
		census.totalCount++
		if m.hasGiveaway(l) {
			census.giveawayCount++
		}
		isCounted := m.isResponsive(l) && (!l.isOpen() || !slices.Contains(countedDecoys, l.decoy))
		if isCounted {
			census.responsiveCount++
			countedDecoys = append(countedDecoys, l.decoy)
		}
		isReady := isCounted && m.isCaughtUp(l)
		if isReady {
			census.readyCount++
		}
		if census.weakest == nil || !isReady {
			census.weakest = l
		}
	}
	return census
}

func (m *Machine) isVoting() bool {
	return slices.ContainsFunc(m.exchanges, func(x *exchange) bool { return x.vote != nil })
}

// hasGiveaway reports whether an undecided vote has rejected the reply of l.
func (m *Machine) hasGiveaway(l *leg) bool {
	return slices.ContainsFunc(m.exchanges, func(x *exchange) bool { return x.vote != nil && slices.Contains(x.vote.rejected, l.id) })
}

// isResponsive reports whether voter l is likely to supply a clean reply soon.
func (m *Machine) isResponsive(l *leg) bool {
	owesNothing := m.isCaughtUp(l) && (!m.isVoting() || l.getQueuedSize() > 0)
	return !m.hasGiveaway(l) && (owesNothing || !m.isDue(l.replay.progressTime+stragglerTimeout))
}

// countVotingDecoys counts the distinct decoys of the primary and the voters. A
// leg that is still being opened counts as another decoy.
func (m *Machine) countVotingDecoys() int {
	names := make([]string, 0, voterLimit+1)
	for _, l := range m.legs {
		if l.tier == protocol.Cheap && !l.retired && (!l.isOpen() || !slices.Contains(names, l.decoy)) {
			names = append(names, l.decoy)
		}
	}
	return len(names)
}
