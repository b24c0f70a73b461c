package visit

import (
	"context"
	"math/rand/v2"
	"time"
)

// The random delay after a conflict doubles from conflictDelay, conflictLimit times at most.
// A proposer needs two round trips to itself, so the longest delay must exceed those of all members together.
const conflictDelay, conflictLimit = time.Millisecond, 15

type proposalPhase int

const (
	phaseIdle proposalPhase = iota
	phasePreparing
	phaseAccepting
	phaseDelayed
)

// proposal takes a member's changes to a majority of its owners.
type proposal struct {
	// changes lists those that are not committed, oldest first. Each can run several times.
	changes []func(*State)
	// batchSize is the number of changes in the state that has ballot.
	batchSize     int
	phase         proposalPhase
	ballot        ballot
	conflictCount int
	// isHeld is set while changes waits for another one, which is to share its round.
	isHeld bool
}

func (p *proposal) isPending() bool { return len(p.changes) > 0 }

// proposeLocked applies change to the latest state, after the member's deltas, unless the session has moved on.
func (m *Member) proposeLocked(change func(*State)) {
	if m.appends.isRunning {
		m.appends.items = append(m.appends.items, queuedItem{change: change})
	} else {
		m.proposal.changes = append(m.proposal.changes, change)
	}
}

// isCommittedLocked reports whether a majority has accepted the member's record.
func (m *Member) isCommittedLocked() bool {
	return m.hasQuorumLocked(func(owner *ownerLink) bool {
		return owner.view.Record.Ballot == m.record.Ballot && !owner.view.IsUnaccepted
	})
}

// ReadCommittedState returns a state that a majority of the owners has accepted, or ErrNoQuorum if ctx ends.
func (m *Member) ReadCommittedState(ctx context.Context) (State, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.readCommittedStateLocked(ctx)
}

// readCommittedStateLocked decides on a change that only some owners have.
func (m *Member) readCommittedStateLocked(ctx context.Context) (State, error) {
	isAnswered := func() bool { return !m.proposal.isPending() && m.hasQuorumLocked((*ownerLink).isAvailable) }
	if !isAnswered() {
		m.synchronizeLocked()
		m.waitUntilLocked(ctx, isAnswered)
	}
	if isAnswered() && !m.isCommittedLocked() {
		m.proposal.changes = append(m.proposal.changes, func(*State) {})
		m.synchronizeLocked()
		m.waitUntilLocked(ctx, func() bool { return !m.proposal.isPending() })
	}
	if ctx.Err() != nil {
		return State{}, ErrNoQuorum
	}
	return m.committed, nil
}

func (m *Member) propose(change func(*State)) { m.update(func() { m.proposeLocked(change) }) }

// predictStateLocked returns the state after the pending changes, if no other member is faster.
func (m *Member) predictStateLocked() State {
	state := m.record.State
	if !m.proposal.isPending() || state.isFenced(m.session) || m.hasOtherIdentityLocked() {
		return state
	}
	for _, change := range m.proposal.changes {
		change(&state)
	}
	if !state.HasIdentity() && state.HasBegun() {
		state.Identity = m.identity
	}
	return state
}

func (m *Member) advanceProposalLocked() {
	p := &m.proposal
	for p.isPending() && !p.isHeld {
		isCommitted := m.isCommittedLocked()
		highest := m.findHighestBallotLocked()
		switch {
		case isCommitted && p.phase == phaseAccepting && m.record.Ballot == p.ballot:
			p.commitChanges(p.batchSize)
		case isCommitted && m.predictStateLocked() == m.record.State:
			p.commitChanges(len(p.changes))
		case p.phase == phaseDelayed:
			return
		case p.phase == phaseIdle && m.hasPromiseLocked():
			p.ballot.Step++
			m.sendBatchLocked()
		case p.phase == phaseIdle:
			m.requestPromiseLocked()
		case highest.isAbove(p.ballot):
			m.delayProposalLocked()
		case p.phase == phasePreparing && m.hasQuorumLocked(func(owner *ownerLink) bool { return owner.view.Promise == p.ballot }):
			m.sendBatchLocked()
		default:
			return
		}
	}
}

// PrepareChange asks the owners for their promise, so that the member's next change takes one round trip and one sync.
func (m *Member) PrepareChange() {
	m.update(func() {
		if m.proposal.phase == phaseIdle && !m.hasPromiseLocked() {
			m.requestPromiseLocked()
		}
	})
}

// hasPromiseLocked reports whether the promise for the member's last change still holds.
func (m *Member) hasPromiseLocked() bool {
	return m.record.hasState() && m.record.Ballot == m.proposal.ballot && m.findHighestBallotLocked() == m.proposal.ballot
}

func (m *Member) requestPromiseLocked() {
	m.needsAllOwners = true
	m.joinOwnersLocked()
	number := max(m.findHighestBallotLocked().Number+1, m.client.getTime().UnixMilli())
	m.proposal.phase, m.proposal.ballot = phasePreparing, ballot{Number: number, Proposer: rand.Uint64()}
}

func (m *Member) findHighestBallotLocked() ballot {
	highest := getHigherBallot(m.record.Ballot, m.proposal.ballot)
	for _, owner := range m.owners {
		if owner.view != nil {
			highest = getHigherBallot(highest, owner.view.Promise)
		}
	}
	return highest
}

func (m *Member) sendBatchLocked() {
	p := &m.proposal
	m.record.State, m.record.Ballot = m.predictStateLocked(), p.ballot
	p.phase, p.batchSize = phaseAccepting, len(p.changes)
}

func (p *proposal) commitChanges(count int) {
	p.changes, p.phase, p.conflictCount = p.changes[count:], phaseIdle, 0
}

func (m *Member) delayProposalLocked() {
	p := &m.proposal
	p.phase, p.conflictCount = phaseDelayed, min(p.conflictCount+1, conflictLimit)
	time.AfterFunc(rand.N(conflictDelay<<p.conflictCount), func() {
		m.update(func() {
			if p.phase == phaseDelayed {
				p.phase = phaseIdle
			}
		})
	})
}
