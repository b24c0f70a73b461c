package session

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"decoysplice/internal/protocol"
	"decoysplice/internal/session/transcript"
	"decoysplice/internal/visit"
)

var jointSeedCount = flag.Uint64("joint-seeds", 500, "number of seeds of each case of TestJointReplayModel")

// jointFault affects one connection other than the escalating one.
type jointFault struct {
	inject func(*modelConnection)
	// sparesOthers is set if all remaining connections must reach the slot.
	sparesOthers    bool
	precedesTrigger bool
}

func TestJointReplayModel(t *testing.T) {
	for name, fault := range map[string]jointFault{
		"no fault":           {sparesOthers: true},
		"divergence":         {inject: func(c *modelConnection) { c.isIrreproducible = true }, sparesOthers: true},
		"disconnect":         {inject: func(c *modelConnection) { c.runStep(func() { c.machine.HandleDisconnect(c.world.now, "reset") }) }, sparesOthers: true},
		"move":               {inject: func(c *modelConnection) { c.runStep(c.machine.HandleMove) }, sparesOthers: true},
		"lost proxy":         {inject: (*modelConnection).loseProxy},
		"lost slot":          {inject: func(c *modelConnection) { c.world.destroyCandidate() }, sparesOthers: true},
		"proxy lost earlier": {inject: (*modelConnection).loseProxy, sparesOthers: true, precedesTrigger: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			directory := t.TempDir()
			for seed := range *jointSeedCount {
				w := &jointModel{Rand: rand.New(rand.NewPCG(seed, 0)), slots: map[visit.Slot]*[]string{}}
				if err := w.runScenario(directory, fault); err != nil {
					t.Fatalf("seed %d: %v", seed, err)
				}
			}
		})
	}
}

// destroyCandidate ends the legs in the slot of the joint replay, unless its leader may have committed.
func (w *jointModel) destroyCandidate() {
	replay := w.state.JointReplay
	if peers, _ := replay.SummarizePeers(replay.Slot.SessionID); replay.GetID() == "" || peers.IsSynchronized {
		return
	}
	for _, c := range w.connections {
		for id, l := range c.legs {
			if l.slot == replay.Slot {
				w.transmitMessage(&l.outputs, func() { c.runStep(func() { c.machine.HandleLegClosed(w.now, id, errors.New("lost host")) }) })
			}
		}
	}
}

// loseProxy spares a holder of the token, which the model's owners would never take back.
func (c *modelConnection) loseProxy() {
	c.isSilent = !slices.Contains(c.world.tokenQueue, c) && !c.machine.HoldsToken()
}

func (w *jointModel) addConnection(directory string) {
	c := &modelConnection{harness: &harness{}, world: w, sessionID: fmt.Sprint("session", len(w.connections)), legs: map[LegID]*modelLeg{}}
	c.visitStatus, c.lacksFreeSlot = VisitStatus{IsSplit: true, RemainingSize: 1 << 30}, true
	c.machine = New(Options{
		Effects: c, Policy: c, Visit: c, Transcript: transcript.New(directory, 1<<30), FollowerDebt: time.Hour,
		Retention: true, HasDeltas: true, VisitTimeout: testVisitTimeout, UnsupportedTimeout: 3 * time.Second,
	})
	c.machine.visit.token.phase = tokenReleased
	w.connections = append(w.connections, c)
}

// runCommand requires that the reply lists exactly the confirmed writes.
func (c *modelConnection) runCommand(command string, confirmed []string) error {
	earlierCount := len(c.delivered)
	c.runStep(func() { c.submitCommand(command) })
	c.world.runUntil(func() bool { return len(c.delivered) > earlierCount })
	if actual := strings.Join(c.delivered[earlierCount:], ""); actual != fmt.Sprint(confirmed) {
		return fmt.Errorf("%s gets %q for %q, expected %v", c.sessionID, actual, command, confirmed)
	}
	return nil
}

// runShortage has the connections take turns without a slot. Some of them leave.
func (w *jointModel) runShortage(directory string) (open []*modelConnection, confirmed []string, _ error) {
	for range 2 + w.IntN(4) {
		w.addConnection(directory)
	}
	open = slices.Clone(w.connections)
	for index := range len(open) + w.IntN(20) {
		c, earlierCount := open[w.IntN(len(open))], len(confirmed)
		if index < len(w.connections) {
			c = w.connections[index]
		} else if len(open) > 2 && w.IntN(8) == 0 {
			c.runStep(func() { c.machine.HandleDisconnect(w.now, "reset") })
			open = slices.DeleteFunc(open, func(other *modelConnection) bool { return other == c })
			continue
		}
		command := "read"
		for range w.IntN(3) {
			confirmed = append(confirmed, fmt.Sprint(len(confirmed)))
			command = "write " + strings.Join(confirmed[earlierCount:], " ")
		}
		if err := c.runCommand(command, confirmed); err != nil {
			return nil, nil, err
		}
	}
	return open, confirmed, nil
}

func (w *jointModel) runScenario(directory string, fault jointFault) error {
	open, confirmed, err := w.runShortage(directory)
	if err != nil {
		return err
	}
	w.Shuffle(len(open), func(a, b int) { open[a], open[b] = open[b], open[a] })
	if w.hasFreeSlot = true; fault.inject != nil {
		faulty := open[1]
		open = slices.Delete(open, 1, 2)
		if fault.precedesTrigger {
			fault.inject(faulty)
		} else {
			w.scheduleEvent(w.now+time.Duration(w.Int64N(int64(300*time.Millisecond))), func() { fault.inject(faulty) })
		}
	}
	confirmed = append(confirmed, "trigger")
	if err := open[0].runCommand("trigger", confirmed); err != nil || open[0].machine.GetTier() != protocol.Full {
		return fmt.Errorf("the trigger is answered in tier %s, with the error %w", open[0].machine.GetTier(), err)
	}
	w.runUntil(func() bool { return false })
	for _, c := range w.connections {
		if l := c.slotLeg; l != nil && (l.slot != w.state.Slot || !slices.Equal(l.replies, c.delivered)) {
			return fmt.Errorf("%s was sent %q, and is promoted to %v with %q", c.sessionID, c.delivered, l.slot, l.replies)
		}
	}
	for _, c := range open {
		if c.slotLeg == nil && !fault.sparesOthers {
			continue
		}
		confirmed = append(confirmed, c.sessionID)
		if err := c.runCommand("write "+c.sessionID, confirmed); err != nil {
			return err
		}
	}
	return nil
}

// A free slot reunites readers. If one of them diverges there, all stay on their emulators.
func TestReunionLeavesNoConnectionBehind(t *testing.T) {
	directory := t.TempDir()
	for seed := range *jointSeedCount {
		w := &jointModel{Rand: rand.New(rand.NewPCG(seed, 0)), slots: map[visit.Slot]*[]string{}}
		if err := w.runReunion(directory, seed%2 == 0); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}

func (w *jointModel) runReunion(directory string, hasDivergence bool) error {
	w.addConnection(directory)
	w.addConnection(directory)
	for _, c := range w.connections {
		if err := c.runCommand("read", nil); err != nil {
			return err
		}
	}
	w.hasFreeSlot, w.connections[w.IntN(2)].isIrreproducible = true, hasDivergence
	for _, c := range w.connections {
		c.runStep(func() { c.visitStatus.MayReunite, c.lacksFreeSlot = true, false })
	}
	w.runUntil(func() bool { return false })
	var confirmed []string
	for _, c := range w.connections {
		confirmed = append(confirmed, c.sessionID)
		if err := c.runCommand("write "+c.sessionID, confirmed); err != nil {
			return err
		}
		if isInSlot := c.machine.GetTier() == protocol.Full; isInSlot == hasDivergence {
			return fmt.Errorf("%s has isInSlot %t, with hasDivergence %t", c.sessionID, isInSlot, hasDivergence)
		}
	}
	return nil
}
