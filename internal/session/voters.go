package session

import (
	"slices"
	"time"

	"decoysplice/internal/decoy"
)

const (
	// voterCount is the number of responsive voters that a session keeps.
	voterCount = 2
	// voterLimit bounds the voters of a session, stragglers included.
	voterLimit = 6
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

// voterState decides when a session has voters.
type voterState struct {
	active bool
	// debt is the estimated time to replay the transcript on a cheap decoy.
	debt time.Duration
	// bulkSize counts the input bytes since the last risky input.
	bulkSize   int
	openBudget int
}

func (v *voterState) activate() { v.active, v.bulkSize, v.openBudget = true, 0, voterOpenLimit }

// addVoterDebt accounts for a reply that took the primary latency, and opens
// voters early if their replay would otherwise miss a vote.
func (m *Machine) addVoterDebt(latency time.Duration) {
	v := &m.voters
	v.debt += latency
	if !v.active && m.options.VoterDebt > 0 && v.debt >= m.options.VoterDebt && v.bulkSize <= voterBulkLimit {
		v.active, v.openBudget = true, voterOpenLimit
	}
}

// manageVoters keeps voterCount responsive voters. A straggler is kept beside
// its substitute, because it may still catch up first.
func (m *Machine) manageVoters() {
	v := &m.voters
	if !v.active || m.tier == decoy.Full || m.primary == nil {
		return
	}
	isVoting := slices.ContainsFunc(m.exchanges, func(x *exchange) bool { return x.vote != nil })
	if !isVoting && (v.bulkSize > voterBulkLimit || m.isDue(m.inputs.activityTime+voterIdleTimeout)) {
		v.active = false
		m.releaseFollowers(m.isVoter)
		return
	}
	totalCount, responsiveCount := 0, 0
	for _, l := range m.legs {
		if !m.isVoter(l) {
			continue
		}
		totalCount++
		if m.isCaughtUp(l) || !m.isDue(l.replay.progressTime+stragglerTimeout) {
			responsiveCount++
		}
	}
	if responsiveCount < voterCount && totalCount < voterLimit && v.openBudget > 0 &&
		m.isReproducible() && m.isDue(m.failover.retry.nextTime) {
		v.openBudget--
		m.openFollower(decoy.Cheap, false)
	}
}
