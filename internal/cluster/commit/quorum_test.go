package commit

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

// TestBallotHasOneWinner delivers the messages of both sides in any order, between restarts of arbiters.
func TestBallotHasOneWinner(t *testing.T) {
	type envelope struct {
		asker   *ballot
		name    string
		message Message
		isReply bool
	}
	restartWinCounts := map[Side]int{}
	for seed := range uint64(40_000) {
		random, arbiters := rand.New(rand.NewPCG(seed, 0)), map[string]*Arbiter{}
		voters := make([]Voter, 1+random.IntN(voterLimit))
		for index, switchCount := 0, random.IntN(switchVoterLimit+1); index < len(voters); index++ {
			voters[index] = Voter{Name: fmt.Sprint(index), Incarnation: 1, IsSwitch: index < switchCount}
			arbiters[voters[index].Name] = NewArbiter(1, 10)
		}
		var messages []envelope
		askFor := func(asker *ballot) AskFunc {
			return func(name string, request Message) { messages = append(messages, envelope{asker, name, request, false}) }
		}
		ballots, hasWon := []*ballot{newBallot(1, SideOwner, voters), newBallot(1, SideStandby, voters)}, map[Side]bool{}
		for range 150 {
			switch choice := random.IntN(40); {
			case choice == 0:
				arbiters[voters[random.IntN(len(voters))].Name] = NewArbiter(2, 10)
			case choice < 4 || len(messages) == 0:
				asker := ballots[random.IntN(len(ballots))]
				asker.readVotes(askFor(asker))
			default:
				index := random.IntN(len(messages))
				next := messages[index]
				if !next.isReply {
					messages[index] = envelope{next.asker, next.name, arbiters[next.name].HandleRequest(next.message), true}
					continue
				}
				messages[index], messages = messages[len(messages)-1], messages[:len(messages)-1]
				b := next.asker
				if b.handleReply(next.name, next.message, askFor(b)); b.getWinner() == b.side && !hasWon[b.side] {
					if hasWon[b.side] = true; !b.hasQuorum(b.side, stateBySide[b.side]) {
						restartWinCounts[b.side]++
					}
				}
			}
		}
		if hasWon[SideOwner] && hasWon[SideStandby] {
			t.Fatalf("with seed %d, both sides win among %+v", seed, voters)
		}
	}
	if restartWinCounts[SideOwner] == 0 || restartWinCounts[SideStandby] == 0 {
		t.Errorf("the sides have won %v ballots through a restart, expected some each", restartWinCounts)
	}
}
