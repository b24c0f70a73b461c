package commit

import (
	"cmp"
	"slices"
)

// Voter is one incarnation of an arbiter.
type Voter struct {
	Name        string
	Incarnation uint64
	IsSwitch    bool
}

// AskFunc sends request to an arbiter. The request and its reply may be lost, delayed or repeated.
type AskFunc func(arbiterName string, request Message)

type voterState uint8

const (
	voterSilent voterState = iota
	voterUndecided
	voterAsked
	voterForOwner
	voterForStandby
)

var stateBySide = [...]voterState{SideNone: voterUndecided, SideOwner: voterForOwner, SideStandby: voterForStandby}

// ballot is one side's count of the votes. It first reads them, and asks for votes only if it can
// win. So a proxy that is in a minority or receives nothing does not obstruct the other one.
type ballot struct {
	id     uint64
	side   Side
	voters []Voter
	states []voterState
	// round counts the calls of readVotes. replyRounds has that of each voter's latest reply.
	round       uint64
	replyRounds []uint64
	// switchRestartRound and otherRestartRound are 0, or the round in which a voter of that kind was first seen to have restarted.
	switchRestartRound, otherRestartRound uint64
	// final is the standby's statement, once that is known.
	final Vote
}

func newBallot(id uint64, side Side, voters []Voter) *ballot {
	return &ballot{id: id, side: side, voters: voters, states: make([]voterState, len(voters)), replyRounds: make([]uint64, len(voters))}
}

// getWinner returns SideNone while the ballot is open. A standby may still give up a ballot
// that it has won, so the owner learns of a defeat only from its statement.
func (b *ballot) getWinner() Side {
	switch {
	case b.final.IsFinal:
		return b.final.Side
	case b.hasQuorum(SideOwner, voterForOwner):
		return SideOwner
	case b.hasQuorum(b.side, stateBySide[b.side]), b.hasQuorumAfterRestart():
		return b.side
	}
	return SideNone
}

// isSplit reports whether both sides have votes.
func (b *ballot) isSplit() bool {
	return slices.Contains(b.states, voterForOwner) && slices.Contains(b.states, voterForStandby)
}

// readVotes starts a round.
func (b *ballot) readVotes(ask AskFunc) {
	b.round++
	for index, voter := range b.voters {
		if b.states[index] < voterForOwner {
			b.states[index] = voterSilent
		}
		ask(voter.Name, Message{Vote: Vote{Ballot: b.id}, Round: b.round})
	}
}

func (b *ballot) handleReply(arbiterName string, reply Message, ask AskFunc) {
	switch index := slices.IndexFunc(b.voters, func(voter Voter) bool { return voter.Name == arbiterName }); {
	case reply.IsFinal:
		b.final = reply.Vote
		return
	case index < 0 || reply.Side > SideStandby:
		return
	case reply.Incarnation == b.voters[index].Incarnation:
		b.states[index], b.replyRounds[index] = max(b.states[index], stateBySide[reply.Side]), max(b.replyRounds[index], reply.Round)
	case b.voters[index].IsSwitch:
		b.switchRestartRound = cmp.Or(b.switchRestartRound, b.round)
	default:
		b.otherRestartRound = cmp.Or(b.otherRestartRound, b.round)
	}
	possible := []voterState{voterUndecided, voterAsked, stateBySide[b.side]}
	if !b.hasQuorum(b.side, possible...) && (b.getRestartRound() == 0 || !b.countVoters(0, possible...).isRestartQuorum(b.side)) {
		return
	}
	for index, voter := range b.voters {
		if b.states[index] == voterUndecided {
			b.states[index] = voterAsked
			ask(voter.Name, Message{Vote: Vote{Ballot: b.id, Side: b.side}, Incarnation: voter.Incarnation, Round: b.round})
		}
	}
}
