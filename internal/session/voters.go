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

// followSlowCommand starts a command on the voters while the primary still runs
// it. After its reply, they would be behind by its whole duration.
func (vt *voting) followSlowCommand() {
	if vt.options.VoterDebt == 0 || vt.isAnswered() || vt.replayer.speculation.isTransferring || vt.primary.getQueuedSize() > 0 || vt.voters.horizon == vt.options.Transcript.Size() {
		return
	}
	slowTime := vt.inputs.activityTime + vt.options.VoterDebt
	vt.scheduleWakeup(slowTime)
	if vt.now >= slowTime {
		vt.voters.addVoterReplayTime(vt.options.VoterDebt)
		vt.changed = true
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

// manageVoters keeps targetCount responsive voters. One that
// has stalled stays until its competitor has caught up, because it may be the first to do so.
func (vt *voting) manageVoters() {
	v := &vt.voters
	if vt.tier == protocol.Full || vt.primary == nil {
		return
	}
	vt.followSlowCommand()
	if v.targetCount == 0 {
		return
	}
	isVoting, idleTime := vt.exchanges.isVoting(), vt.inputs.activityTime+voterIdleTimeout
	if !isVoting && (v.bulkSize > voterBulkLimit || vt.now >= idleTime) {
		v.targetCount, v.openedCount = 0, 0
		vt.releaseFollowers((*leg).isVoter)
		return
	}
	vt.scheduleWakeup(idleTime)
	for _, l := range vt.legs {
		if l.isVoter() && !isVoting && l.decoy == vt.primary.decoy {
			vt.releaseFollower(l)
		} else if l.isVoter() && vt.owesOutput(l) {
			vt.scheduleWakeup(l.getStallTime(cheapStallTimeout))
		}
	}
	if isVoting {
		vt.failover.retry.nextTime = min(vt.failover.retry.nextTime, vt.now+voterRetryLimit)
	}
	counts := vt.countVoters()
	hasEnoughDecoys := vt.legs.countVotingDecoys() > voterCount
	switch {
	case !isVoting && counts.readyCount >= v.targetCount && counts.totalCount > v.targetCount:
		vt.releaseFollower(counts.evictionCandidate)
	case counts.responsiveCount >= v.targetCount || counts.totalCount >= voterLimit:
	case v.targetCount < voterCount && counts.totalCount > 0: // no competitor on speculation
	// Few primaries have a giveaway, so one substitute for each of those adds little load.
	case hasEnoughDecoys && vt.pool.IsOverloaded() && (counts.totalCount > voterCount || !vt.needsCleanReply()):
	case hasEnoughDecoys && counts.giveawayCount > voterCount: // every decoy is likely to repeat it
	case v.openBudget == 0 || !vt.isReproducible():
	case vt.now < vt.failover.retry.nextTime:
		vt.scheduleWakeup(vt.failover.retry.nextTime)
	default:
		v.openBudget--
		v.openedCount++
		vt.openFollower(roleVoter)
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

func (vt *voting) countVoters() (counts voterCounts) {
	countedDecoys := append(make([]string, 0, voterLimit+1), vt.primary.decoy)
	for _, l := range vt.legs {
		if !l.isVoter() {
			continue
		}
		counts.totalCount++
		if vt.exchanges.hasGiveaway(l) {
			counts.giveawayCount++
		}
		isCounted := vt.isResponsive(l) && (!l.isOpen() || !slices.Contains(countedDecoys, l.decoy))
		if isCounted {
			counts.responsiveCount++
			countedDecoys = append(countedDecoys, l.decoy)
		}
		isReady := isCounted && !vt.owesOutput(l)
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

// needsCleanReply reports whether a vote has rejected the primary's reply, and another one could still win.
func (vt *voting) needsCleanReply() bool {
	return slices.ContainsFunc(vt.exchanges, func(x *exchange) bool {
		return x.vote != nil && vt.now < x.vote.deadline && slices.Contains(x.vote.rejected, vt.primary.id)
	})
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
