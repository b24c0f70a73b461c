package commit

import "slices"

// The owner wins with half of the voters, or with all switches and one other voter. The standby wins
// with a majority that has a switch. These quorums intersect.
//
// A restart destroys a vote, so each side has one more way:
//
//   - The owner sees that another voter has restarted, and then that all switches vote for it.
//   - The standby sees that a switch has restarted, and then that all other voters, a majority, vote for it.
//
// Both cannot happen: the other voter's restart would have to precede the switch's, and follow it.

// tally counts the voters of each kind that are, and that are not, in certain states.
type tally struct{ switchCount, missingSwitchCount, otherCount, missingOtherCount int }

// countVoters counts only the voters that have replied in firstRound or later.
func (b *ballot) countVoters(firstRound uint64, states ...voterState) (t tally) {
	for index, voter := range b.voters {
		switch isCounted := slices.Contains(states, b.states[index]) && b.replyRounds[index] >= firstRound; {
		case voter.IsSwitch && isCounted:
			t.switchCount++
		case voter.IsSwitch:
			t.missingSwitchCount++
		case isCounted:
			t.otherCount++
		default:
			t.missingOtherCount++
		}
	}
	return t
}

// getLead returns by how many the counted voters outnumber the rest.
func (t tally) getLead() int {
	return t.switchCount + t.otherCount - t.missingSwitchCount - t.missingOtherCount
}

func (t tally) hasAllSwitches() bool { return t.switchCount > 0 && t.missingSwitchCount == 0 }

func (t tally) isRestartQuorum(side Side) bool {
	if side == SideOwner {
		return t.hasAllSwitches()
	}
	return t.missingOtherCount == 0 && t.getLead() > 0
}

func (b *ballot) hasQuorum(side Side, states ...voterState) bool {
	t := b.countVoters(0, states...)
	if side == SideOwner {
		return t.getLead() >= 0 || t.hasAllSwitches() && t.otherCount > 0
	}
	return t.getLead() > 0 && (t.switchCount > 0 || t.missingSwitchCount == 0)
}

// getRestartRound returns the round in which the ballot's side saw the restart that it can use, or 0.
func (b *ballot) getRestartRound() uint64 {
	if b.side == SideOwner {
		return b.otherRestartRound
	}
	return b.switchRestartRound
}

func (b *ballot) hasQuorumAfterRestart() bool {
	round := b.getRestartRound()
	return round > 0 && b.countVoters(round+1, stateBySide[b.side]).isRestartQuorum(b.side)
}
