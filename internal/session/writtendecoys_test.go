package session

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"decoysplice/internal/protocol"
	"decoysplice/internal/session/transcript"
)

// serverModel is a pool of third-party servers that keep each write, and confirm it with a constant reply.
type serverModel struct {
	*harness
	random *rand.Rand
	names  []string
	// writeCounts has the decoy's name and the command as its key.
	writeCounts map[[2]string]int
	decoys      map[LegID]string
	pending     []func()
}

func (s *serverModel) OpenLeg(id LegID, tier protocol.Tier, _ bool, exclude []string) {
	candidates := slices.DeleteFunc(slices.Clone(s.names), func(name string) bool { return slices.Contains(exclude, name) })
	s.pending = append(s.pending, func() {
		if tier == protocol.Full || len(candidates) == 0 {
			s.machine.HandleLegClosed(s.now, id, errDecoyCrashed)
			return
		}
		s.decoys[id] = candidates[s.random.IntN(len(candidates))]
		s.machine.HandleLegOpened(id, s.decoys[id])
		s.sendReply(id, "hello")
	})
}

func (s *serverModel) Send(id LegID, input protocol.Message) {
	reply, key := "ok", [2]string{s.decoys[id], input.Command}
	if input.Command == "risky" && s.random.IntN(3) == 0 {
		reply = "giveaway"
	}
	if s.writeCounts[key]++; strings.HasPrefix(input.Command, "write") && s.writeCounts[key] > 1 {
		s.t.Fatalf("leg %d repeats %q on %s", id, input.Command, s.decoys[id])
	}
	s.pending = append(s.pending, func() { s.sendReply(id, reply) })
}

func TestNoServerGetsAWriteTwice(t *testing.T) {
	for seed := range uint64(500) {
		h := &harness{t: t, isExternal: true}
		s := &serverModel{harness: h, random: rand.New(rand.NewPCG(seed, 0)), writeCounts: map[[2]string]int{}, decoys: map[LegID]string{}}
		s.names = []string{"a", "b", "c", "d", "e"}[:1+seed%5]
		h.machine = New(Options{Effects: s, Policy: h, Visit: h, Transcript: transcript.New(t.TempDir(), 1<<20), UnsupportedTimeout: time.Second, FollowerDebt: time.Hour})
		for step := range 200 {
			switch choice := s.random.IntN(20); {
			case choice == 0:
				h.machine.HandleLegClosed(h.now, LegID(s.random.IntN(int(h.machine.nextLegID))), errDecoyCrashed)
			case choice == 1:
				h.advanceClock(testVoteTimeout << s.random.IntN(10))
			case choice < 6 && h.machine.IsAnswered():
				h.submitCommand([]string{"risky", fmt.Sprint("write ", step)}[choice%2])
			case len(s.pending) > 0:
				s.pending[0]()
				s.pending = s.pending[1:]
			}
			h.machine.HandleCommitDurable(h.machine.epoch)
			h.advanceClock(time.Millisecond)
		}
	}
}

// failWrittenPrimary returns a session that has written on decoy0, and lost it.
func failWrittenPrimary(t *testing.T, prepare func(*harness)) *harness {
	t.Helper()
	h := newHarness(t, Options{UnsupportedTimeout: 5 * time.Second})
	h.isExternal = true
	h.runExchange("write", "ok")
	prepare(h)
	h.machine.HandleLegClosed(h.now, 0, errDecoyCrashed)
	return h
}

func TestWritesAreReplayedOnAnotherServer(t *testing.T) {
	h := failWrittenPrimary(t, func(*harness) {})
	if h.expectEffects("close 0", "open 1 cheap"); !slices.Equal(h.excluded, []string{"decoy0"}) {
		t.Errorf("the replacement excludes %q, expected decoy0", h.excluded)
	}
	h.openLeg(1)
	h.expectEffects("send 1 write")
	h.sendReply(1, "ok")
	h.expectEffects("commit decoy1 failover")
}

func TestSessionEscalatesIfEveryServerHasItsWrites(t *testing.T) {
	h := failWrittenPrimary(t, func(*harness) {})
	h.expectEffects("close 0", "open 1 cheap")
	h.machine.HandleLegClosed(h.now, 1, errDecoyCrashed)
	h.expectEffects("close 1", "open 2 full")
	h.openLeg(2)
	h.expectEffects("send 2 write")
	h.sendReply(2, "ok")
	h.expectEffects("commit decoy2 handoff")
}

func TestWritesAreNotReplayedWhereALostProxysVotersMayHaveRun(t *testing.T) {
	h := failWrittenPrimary(t, func(h *harness) {
		h.machine.voters.activateVoters()
		h.machine.HandleTakeover(h.now)
	})
	h.expectEffects("close 0", "open 1025 full")
}

func TestSessionWithoutAnUnwrittenServerTakesASlotThatIsFreeLater(t *testing.T) {
	h := failWrittenPrimary(t, func(h *harness) {
		h.submitCommand("read")
		h.expectEffects("send 0 read")
	})
	for h.now < failoverTimeout/2 {
		h.advanceClock(100 * time.Millisecond)
		for _, l := range h.machine.legs {
			h.machine.HandleLegClosed(h.now, l.id, errDecoyCrashed)
		}
	}
	for h.machine.legs.findRole(roleTarget) == nil && h.now < failoverTimeout {
		h.advanceClock(100 * time.Millisecond)
	}
	target := h.machine.legs.findRole(roleTarget)
	if h.effects = nil; target == nil {
		t.Fatal("the session has not asked for a slot again")
	}
	h.isExternal = false // The slot is a bundled one, which needs no replay to detect a hang.
	h.openLeg(target.id)
	h.expectEffects(fmt.Sprintf("send %d write", target.id))
	h.sendReply(target.id, "ok")
	h.expectEffects(fmt.Sprintf("send %d read", target.id), fmt.Sprintf("commit decoy%d handoff", target.id), fmt.Sprint("close ", target.id+1))
}
