package commit

import (
	"slices"
	"time"
)

const (
	voterLimit, switchVoterLimit = 5, 2
	// pollInterval is the period at which an owner reads its arbiters' incarnations.
	pollInterval = 20 * TickInterval
	// arbiterTimeout is the silence after which an arbiter is left out of new terms.
	arbiterTimeout = 3 * pollInterval
	// pollBallot is no ballot's id.
	pollBallot = 0
)

// Candidate is a node that can be an arbiter.
type Candidate struct {
	Name, Machine string
	IsSwitch      bool
}

type candidateState struct {
	Candidate
	incarnation uint64
	// expiryTime is when its latest reply stops counting.
	expiryTime time.Duration
}

// voterPool selects the voters of new terms among the arbiters that answer. A change starts a term,
// so only arbiters that fail together with a proxy can keep a ballot open.
type voterPool struct {
	candidates []candidateState
}

func (p *voterPool) setCandidates(candidates []Candidate) {
	states := make([]candidateState, len(candidates))
	for index, candidate := range candidates {
		states[index].Candidate = candidate
		if known := slices.IndexFunc(p.candidates, func(state candidateState) bool { return state.Candidate == candidate }); known >= 0 {
			states[index] = p.candidates[known]
		}
	}
	p.candidates = states
}

// selectVoters returns the first candidates that answer: up to two switches, and one other node for
// each machine. It calls poll for those, and for the silent ones that would be preferred.
func (p *voterPool) selectVoters(now time.Duration, poll func(candidateState)) (voters []Voter) {
	var machines []string
	switchCount := 0
	for _, candidate := range p.candidates {
		if len(voters) == voterLimit || candidate.IsSwitch && switchCount == switchVoterLimit || !candidate.IsSwitch && slices.Contains(machines, candidate.Machine) {
			continue
		}
		if poll(candidate); candidate.expiryTime <= now {
			continue
		}
		voters = append(voters, Voter{Name: candidate.Name, Incarnation: candidate.incarnation, IsSwitch: candidate.IsSwitch})
		if candidate.IsSwitch {
			switchCount++
		} else {
			machines = append(machines, candidate.Machine)
		}
	}
	return voters
}

func (p *voterPool) handleReply(now time.Duration, arbiterName string, incarnation uint64) {
	for index := range p.candidates {
		if state := &p.candidates[index]; state.Name == arbiterName {
			state.incarnation, state.expiryTime = incarnation, now+arbiterTimeout
		}
	}
}
