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
	// voterOpenLimit bounds the voters opened between two risky inputs.
	voterOpenLimit = 16
	// voterRetryLimit bounds the backoff of opening voters during a vote.
	voterRetryLimit = 20 * time.Millisecond
	// voterIdleTimeout is the idle time after which voters are released.
	voterIdleTimeout = time.Minute
	// voterBulkLimit is the input size, since the last risky input, above which
	// voters are released.
	voterBulkLimit = 256 << 10
)

// voterState decides how many voters a session has.
type voterState struct {
	*environment
	// targetCount is 0, 1 ahead of the first risky input, and otherwise
	// voterCount plus the spares.
	targetCount int
	// estimatedReplayTime is the time that a new voter would take to catch up.
	estimatedReplayTime time.Duration
	// Voters are sent the inputs before the offset horizon. Most sessions have no
	// further risky input, so the rest waits for one. backlogTime estimates it.
	horizon     int64
	backlogTime time.Duration
	// jobEndTime is when the last background job ends. It is 0 if there has been none.
	jobEndTime time.Duration
	// bulkSize counts the input bytes since the last risky input.
	bulkSize                int
	openBudget, openedCount int
}

func (v *voterState) activateVoters() {
	v.targetCount = min(max(v.openedCount, voterCount), voterCount+spareVoterLimit)
	v.bulkSize, v.openBudget = 0, voterOpenLimit
}

func (v *voterState) extendHorizon() {
	v.horizon, v.backlogTime = v.options.Transcript.Size(), 0
}

// expectsVote reports whether a vote is open, or a risky line of a script is queued.
func (m *Machine) expectsVote() bool {
	return m.exchanges.isVoting() || slices.ContainsFunc(m.inputs.scripts, func(s *script) bool { return s.riskyCount > 0 })
}

// followSlowCommand starts a command on the voters while the primary still runs
// it. After its reply, they would be behind by its whole duration.
func (m *Machine) followSlowCommand() {
	if m.options.VoterDebt == 0 || m.isAnswered() || m.speculation.isTransferring || m.primary.getQueuedSize() > 0 || m.voters.horizon == m.options.Transcript.Size() {
		return
	}
	slowTime := m.inputs.activityTime + m.options.VoterDebt
	m.scheduleWakeup(slowTime)
	if m.now >= slowTime {
		m.voters.addVoterReplayTime(m.options.VoterDebt)
		m.changed = true
	}
}

// followJobs keeps voters from resting while a background job runs, since it would end before they get input.
func (v *voterState) followJobs(input protocol.Message) {
	if duration := v.semantics.GetJobDuration(input); duration > 0 {
		v.jobEndTime = max(v.jobEndTime, v.now+duration)
	}
	if v.now < v.jobEndTime {
		v.extendHorizon()
	}
}

// addVoterReplayTime accounts for a reply that took the primary latency. If a replay
// would miss a vote, one voter follows the session as the alternative to it.
func (v *voterState) addVoterReplayTime(latency time.Duration) {
	v.estimatedReplayTime += latency
	v.backlogTime += latency
	if v.options.VoterDebt > 0 && v.backlogTime >= v.options.VoterDebt {
		v.extendHorizon()
	}
	if v.targetCount == 0 && v.wouldMissVote() && v.bulkSize <= voterBulkLimit {
		v.targetCount, v.openBudget = 1, voterOpenLimit
	}
}

// wouldMissVote reports whether it is too late to open a voter at the next risky input.
func (v *voterState) wouldMissVote() bool {
	return v.options.VoterDebt > 0 && v.estimatedReplayTime >= v.options.VoterDebt
}

// isResting reports whether voter l has been sent all that it needs for now.
func (m *Machine) isResting(l *leg) bool {
	return l.isOpen() && l.replay.offset >= m.voters.horizon && !m.expectsVote()
}

// manageVoters keeps targetCount responsive voters. One that
// has stalled stays until its competitor has caught up, because it may be the first to do so.
func (m *Machine) manageVoters() {
	v := &m.voters
	if m.tier == protocol.Full || m.primary == nil {
		return
	}
	m.followSlowCommand()
	if v.targetCount == 0 {
		return
	}
	isVoting, idleTime := m.exchanges.isVoting(), m.inputs.activityTime+voterIdleTimeout
	if !isVoting && (v.bulkSize > voterBulkLimit || m.now >= idleTime) {
		v.targetCount, v.openedCount = 0, 0
		m.releaseFollowers((*leg).isVoter)
		return
	}
	m.scheduleWakeup(idleTime)
	for _, l := range m.legs {
		if l.isVoter() && !isVoting && l.decoy == m.primary.decoy {
			m.releaseFollower(l)
		} else if l.isVoter() && m.owesOutput(l) {
			m.scheduleWakeup(l.getStallTime(cheapStallTimeout))
		}
	}
	if isVoting {
		m.failover.retry.nextTime = min(m.failover.retry.nextTime, m.now+voterRetryLimit)
	}
	counts := m.countVoters()
	hasEnoughDecoys := m.legs.countVotingDecoys() > voterCount
	switch {
	case !isVoting && counts.readyCount >= v.targetCount && counts.totalCount > v.targetCount:
		m.releaseFollower(counts.evictionCandidate)
	case counts.responsiveCount >= v.targetCount || counts.totalCount >= voterLimit:
	case v.targetCount < voterCount && counts.totalCount > 0: // no competitor on speculation
	case hasEnoughDecoys && m.pool.IsOverloaded():
	case hasEnoughDecoys && counts.giveawayCount > voterCount: // every decoy is likely to repeat it
	case v.openBudget == 0 || !m.isReproducible():
	case m.now < m.failover.retry.nextTime:
		m.scheduleWakeup(m.failover.retry.nextTime)
	default:
		v.openBudget--
		v.openedCount++
		m.openFollower(roleVoter)
	}
}

// voterCounts describes the voters of a session.
type voterCounts struct {
	totalCount, giveawayCount int
	// responsiveCount counts decoys, so two legs on one decoy count once.
	responsiveCount int
	// readyCount counts the responsive ones that owe no output.
	readyCount int
	// evictionCandidate is the voter to release first.
	evictionCandidate *leg
}

func (m *Machine) countVoters() (counts voterCounts) {
	countedDecoys := append(make([]string, 0, voterLimit+1), m.primary.decoy)
	for _, l := range m.legs {
		if !l.isVoter() {
			continue
		}
		counts.totalCount++
		if m.exchanges.hasGiveaway(l) {
			counts.giveawayCount++
		}
		isCounted := m.isResponsive(l) && (!l.isOpen() || !slices.Contains(countedDecoys, l.decoy))
		if isCounted {
			counts.responsiveCount++
			countedDecoys = append(countedDecoys, l.decoy)
		}
		isReady := isCounted && !m.owesOutput(l)
		if isReady {
			counts.readyCount++
		}
		if counts.evictionCandidate == nil || !isReady {
			counts.evictionCandidate = l
		}
	}
	return counts
}

func (list exchangeList) isVoting() bool {
	return slices.ContainsFunc(list, func(x *exchange) bool { return x.vote != nil })
}

// hasGiveaway reports whether an undecided vote has rejected the reply of l.
func (list exchangeList) hasGiveaway(l *leg) bool {
	return slices.ContainsFunc(list, func(x *exchange) bool { return x.vote != nil && slices.Contains(x.vote.rejected, l.id) })
}

func (m *Machine) owesOutput(l *leg) bool {
	if m.exchanges.isVoting() {
		return !l.isCaughtUp() || l.getQueuedSize() == 0
	}
	return !m.isResting(l) && !l.isCaughtUp() || l.replay.isAwaiting()
}

// isResponsive reports whether voter l is likely to supply a clean reply soon.
func (m *Machine) isResponsive(l *leg) bool {
	return !m.exchanges.hasGiveaway(l) && (!m.owesOutput(l) || m.now < l.getStallTime(cheapStallTimeout))
}

// countVotingDecoys counts the distinct decoys of the primary and the voters. A
// leg that is still being opened counts as another decoy.
func (list legList) countVotingDecoys() int {
	names := make([]string, 0, voterLimit+1)
	for _, l := range list {
		if l.tier == protocol.Cheap && l.role != roleRetired && (!l.isOpen() || !slices.Contains(names, l.decoy)) {
			names = append(names, l.decoy)
		}
	}
	return len(names)
}
