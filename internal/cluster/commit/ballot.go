package commit

import "slices"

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
	// final is the standby's statement, once that is known.
	final Vote
}

func newBallot(id uint64, side Side, voters []Voter) *ballot {
	return &ballot{id: id, side: side, voters: voters, states: make([]voterState, len(voters))}
}

// hasQuorum counts the voters that are in one of states. Any quorum of the owner intersects any of
// the standby. The switches alone suffice for the owner, since a standby needs one to get a flow.
func (b *ballot) hasQuorum(side Side, states ...voterState) bool {
	var count, switchCount, missingSwitchCount int
	for index, voter := range b.voters {
		switch isCounted := slices.Contains(states, b.states[index]); {
		case isCounted && voter.IsSwitch:
			count, switchCount = count+1, switchCount+1
		case isCounted:
			count++
		case voter.IsSwitch:
			missingSwitchCount++
		}
	}
	if side == SideOwner {
		return 2*count >= len(b.voters) || switchCount > 0 && missingSwitchCount == 0
	}
	return 2*count > len(b.voters) && (switchCount > 0 || missingSwitchCount == 0)
}

// getWinner returns SideNone while the ballot is open. A standby may still give up a ballot
// that it has won, so the owner learns of a defeat only from its statement.
func (b *ballot) getWinner() Side {
	switch {
	case b.final.IsFinal:
		return b.final.Side
	case b.hasQuorum(SideOwner, voterForOwner):
		return SideOwner
	case b.side == SideStandby && b.hasQuorum(SideStandby, voterForStandby):
		return SideStandby
	}
	return SideNone
}

// isSplit reports whether both sides have votes.
func (b *ballot) isSplit() bool {
	return slices.Contains(b.states, voterForOwner) && slices.Contains(b.states, voterForStandby)
}

// readVotes starts a round.
func (b *ballot) readVotes(ask AskFunc) {
	for index, voter := range b.voters {
		if b.states[index] < voterForOwner {
			b.states[index] = voterSilent
		}
		ask(voter.Name, Message{Vote: Vote{Ballot: b.id}})
	}
}

func (b *ballot) handleReply(arbiterName string, reply Message, ask AskFunc) {
	index := slices.IndexFunc(b.voters, func(voter Voter) bool { return voter.Name == arbiterName })
	if reply.IsFinal {
		b.final = reply.Vote
	}
	if reply.IsFinal || index < 0 || reply.Incarnation != b.voters[index].Incarnation || reply.Side > SideStandby {
		return
	}
	b.states[index] = max(b.states[index], stateBySide[reply.Side])
	if !b.hasQuorum(b.side, voterUndecided, voterAsked, stateBySide[b.side]) {
		return
	}
	for index, voter := range b.voters {
		if b.states[index] == voterUndecided {
			b.states[index] = voterAsked
			ask(voter.Name, Message{Vote: Vote{Ballot: b.id, Side: b.side}, Incarnation: voter.Incarnation})
		}
	}
}
