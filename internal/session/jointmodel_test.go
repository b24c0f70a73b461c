package session

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
	"decoysplice/internal/visit"
)

// jointModel runs the machines of one visit against models of its owners and decoys, with random delays.
// The files of a decoy are the names of its writes, in their order, and each reply lists them.
type jointModel struct {
	*rand.Rand
	now         time.Duration
	events      []modelEvent
	connections []*modelConnection

	// state, log and tokenQueue are the owners'. The first connection in tokenQueue has the token.
	state      visit.State
	log        []string
	tokenQueue []*modelConnection

	hasFreeSlot bool
	slots       map[visit.Slot]*[]string
}

type modelEvent struct {
	time time.Duration
	run  func()
}

// modelLink delivers its messages in order.
type modelLink struct{ lastTime time.Duration }

func (w *jointModel) transmitMessage(link *modelLink, run func()) {
	limit := []time.Duration{time.Millisecond, time.Millisecond, 30 * time.Millisecond}[w.IntN(3)]
	link.lastTime = max(link.lastTime, w.now+time.Duration(w.Int64N(int64(limit))))
	w.scheduleEvent(link.lastTime, run)
}

func (w *jointModel) scheduleEvent(eventTime time.Duration, run func()) {
	index := slices.IndexFunc(w.events, func(later modelEvent) bool { return later.time > eventTime })
	if index < 0 {
		index = len(w.events)
	}
	w.events = slices.Insert(w.events, index, modelEvent{eventTime, run})
}

// runUntil runs the events of up to a minute.
func (w *jointModel) runUntil(isDone func() bool) {
	for deadline := w.now + time.Minute; !isDone() && len(w.events) > 0 && w.events[0].time < deadline; {
		next := w.events[0]
		w.now, w.events = next.time, w.events[1:]
		next.run()
	}
}

// modelConnection is the caller of one machine. It has the policy of harness.
type modelConnection struct {
	*harness
	world             *jointModel
	sessionID         string
	requests, replies modelLink
	// view is the latest state that the owners have sent.
	view     visit.State
	legs     map[LegID]*modelLeg
	nextSlot visit.Slot
	wakeTime time.Duration
	// delivered has the replies to its commands, and slotLeg is the target that has been promoted.
	delivered []string
	slotLeg   *modelLeg
	// A connection that isSilent has lost its proxy. One that isIrreproducible gets other replies from a slot.
	isSilent, isIrreproducible, isFinished bool
}

type modelLeg struct {
	inputs, outputs modelLink
	slot            visit.Slot
	files           *[]string
	// expectedFiles follows the deltas that the leg is sent.
	expectedFiles, replies []string
}

func (c *modelConnection) runStep(handle func()) {
	if c.isSilent || c.isFinished {
		return
	}
	handle()
	if deadline := c.machine.Advance(c.world.now); deadline != Never && deadline != c.wakeTime {
		c.wakeTime = deadline
		c.world.scheduleEvent(deadline, func() { c.runStep(func() {}) })
	}
}

// changeState applies change at the owners, which then send each connection the result.
func (c *modelConnection) changeState(change func(*visit.State)) {
	w := c.world
	w.transmitMessage(&c.requests, func() {
		change(&w.state)
		for _, member := range w.connections {
			state, hasToken, isContended := w.state, slices.Index(w.tokenQueue, member) == 0, len(w.tokenQueue) > 1
			w.transmitMessage(&member.replies, func() { member.runStep(func() { member.receiveState(state, hasToken, isContended) }) })
		}
	})
}

func (c *modelConnection) receiveState(state visit.State, hasToken, isContended bool) {
	isNewSlot, replay := state.Slot != c.view.Slot, state.JointReplay
	peers, peerCount := replay.SummarizePeers(c.sessionID)
	c.view, c.visitStatus.Version, c.visitStatus.IsContended = state, state.Version, hasToken && isContended
	if c.visitStatus.Joint = (JointStatus{HasPeers: peerCount > 0}); replay.HasParticipant(c.sessionID) && replay.GetID() != "" {
		c.visitStatus.Joint = JointStatus{
			HasPeers: peerCount > 0, ID: replay.GetID(), IsInvited: replay.Slot.SessionID != c.sessionID,
			IsCanceled: replay.IsCanceled, IsCommitted: replay.Slot == state.Slot, Peers: JointProgress(peers),
		}
	}
	if isNewSlot && state.Slot.SessionID != c.sessionID {
		c.nextSlot = state.Slot
		c.machine.FollowVisit(c.world.now)
		c.nextSlot = visit.Slot{}
	}
}

func (c *modelConnection) RequestToken() {
	c.changeState(func(*visit.State) {
		if c.world.tokenQueue = append(c.world.tokenQueue, c); len(c.world.tokenQueue) == 1 {
			c.grantToken()
		}
	})
}

func (c *modelConnection) grantToken() {
	state := c.world.state
	c.world.transmitMessage(&c.replies, func() {
		c.runStep(func() {
			if c.receiveState(state, true, false); !state.HasSlot() {
				c.machine.HandleToken()
			}
		})
	})
}

func (c *modelConnection) ReleaseToken(kind ReleaseKind) {
	w := c.world
	c.visitStatus.IsContended = false
	c.changeState(func(state *visit.State) {
		if kind == ReleaseAsReader || kind == ReleaseAsWriter {
			state.JointReplay.Begin(c.sessionID, visit.Slot{})
		} else {
			state.JointReplay.RemoveParticipant(c.sessionID)
		}
		hadToken := slices.Index(w.tokenQueue, c) == 0
		w.tokenQueue = slices.DeleteFunc(w.tokenQueue, func(listed *modelConnection) bool { return listed == c })
		if hadToken && len(w.tokenQueue) > 0 {
			w.tokenQueue[0].grantToken()
		}
	})
}

func (c *modelConnection) AppendDelta(_ uint64, delta protocol.Delta, _ bool) {
	c.changeState(func(state *visit.State) {
		state.Version++
		c.world.log = append(c.world.log, string(delta.Operations))
	})
}

func (c *modelConnection) ReadLog(afterVersion, lastVersion uint64) {
	var entries []LogEntry
	for _, name := range c.world.log[afterVersion:lastVersion] {
		entries = append(entries, LogEntry{Operations: []byte(name)})
	}
	c.world.transmitMessage(&c.replies, func() { c.runStep(func() { c.machine.HandleLogEntries(entries) }) })
}

func (c *modelConnection) BeginJointReplay(id LegID) string {
	candidate := c.legs[id].slot
	c.changeState(func(state *visit.State) { state.JointReplay.Begin(c.sessionID, candidate) })
	return visit.JointReplay{Slot: candidate}.GetID()
}

func (c *modelConnection) CancelJointReplay(replayID string) {
	c.changeState(func(state *visit.State) { state.JointReplay.Cancel(c.sessionID, replayID) })
}

func (c *modelConnection) JoinReplay(replayID string) (isJoined bool) {
	if isJoined = c.view.JointReplay.CanJoin(c.sessionID, replayID); isJoined {
		c.nextSlot = c.view.JointReplay.Slot
	}
	return isJoined
}

func (c *modelConnection) LeaveJointReplay() {
	c.changeState(func(state *visit.State) { state.JointReplay.RemoveParticipant(c.sessionID) })
}

func (c *modelConnection) ReportProgress(replayID string, progress JointProgress) {
	c.changeState(func(state *visit.State) {
		state.JointReplay.SetProgress(c.sessionID, replayID, visit.ReplayProgress(progress))
	})
}

func (c *modelConnection) OpenLeg(id LegID, tier protocol.Tier, _ bool, _ []string) {
	w, l := c.world, &modelLeg{files: new([]string)}
	if c.legs[id] = l; tier == protocol.Full {
		if l.slot, c.nextSlot = c.nextSlot, (visit.Slot{}); l.slot == (visit.Slot{}) {
			l.slot = visit.Slot{Decoy: "full", SessionID: c.sessionID, Leg: int(id)}
			w.slots[l.slot] = l.files
		}
		l.files = w.slots[l.slot]
	}
	w.transmitMessage(&l.outputs, func() {
		c.runStep(func() {
			if tier == protocol.Full && !w.hasFreeSlot {
				c.machine.HandleLegClosed(w.now, id, errors.New("no free slot"))
				return
			}
			c.machine.HandleLegOpened(id, string(tier))
			c.machine.HandleOutput(w.now, id, protocol.Message{Kind: protocol.FirstKind, Flags: protocol.End | protocol.Script})
		})
	})
}

func (c *modelConnection) CloseLeg(LegID) {}

func (c *modelConnection) RetainLeg(id LegID) {
	if c.slotLeg = c.legs[id]; c.slotLeg.slot.SessionID == c.sessionID {
		c.changeState(func(state *visit.State) { state.Slot = c.slotLeg.slot })
	}
}

func (c *modelConnection) Send(id LegID, input protocol.Message) {
	w, l := c.world, c.legs[id]
	w.transmitMessage(&l.inputs, func() {
		outputs := c.runInput(l, input)
		w.transmitMessage(&l.outputs, func() {
			c.runStep(func() {
				c.machine.HandleSent(id, input.Size())
				for _, output := range outputs {
					c.machine.HandleOutput(w.now, id, output)
				}
			})
		})
	})
}

// runInput makes each argument of a command a write with a delta of its own.
func (c *modelConnection) runInput(l *modelLeg, input protocol.Message) (outputs []protocol.Message) {
	delta, _ := protocol.DecodeDelta(input.Data)
	switch {
	case input.Kind == protocol.KindQuota:
		return nil
	case input.Kind == protocol.KindBarrier:
		return []protocol.Message{input}
	case input.Kind == protocol.KindStateCheck && slices.Equal(*l.files, l.expectedFiles):
		return []protocol.Message{protocol.NewStateVerdict("")}
	case input.Kind == protocol.KindStateCheck:
		return []protocol.Message{protocol.NewStateVerdict("the files differ")}
	case input.Kind == protocol.KindDelta:
		if l.expectedFiles = append(l.expectedFiles, string(delta.Operations)); !input.IsExpectedDelta() {
			*l.files = append(*l.files, string(delta.Operations))
		}
		return nil
	}
	isFull := l.slot != visit.Slot{}
	for _, name := range strings.Fields(input.Command)[1:] {
		if *l.files = append(*l.files, name); !isFull {
			output := protocol.NewDelta(protocol.Delta{Operations: []byte(name)})
			output.Flags, output.Command = protocol.Persistent, name
			outputs = append(outputs, output)
		}
	}
	if isFull && input.Command == "trigger" {
		*l.files = append(*l.files, input.Command)
	}
	reply := protocol.Message{Kind: protocol.FirstKind, Flags: protocol.End | protocol.Stream, Data: fmt.Append(nil, *l.files)}
	if isFull && c.isIrreproducible {
		reply.Data = []byte("different")
	}
	if !isFull && input.Command == "trigger" {
		reply.Flags |= protocol.Unsupported
	}
	l.replies = append(l.replies, string(reply.Data))
	return append(outputs, reply)
}

func (c *modelConnection) Deliver(output protocol.Message) {
	if len(output.Data) > 0 {
		c.delivered = append(c.delivered, string(output.Data))
	}
	c.world.scheduleEvent(c.world.now, func() { c.runStep(func() { c.machine.HandleDelivered(output.Size()) }) })
}

func (c *modelConnection) Commit(commit event.Commit) {
	c.world.transmitMessage(&c.replies, func() { c.runStep(func() { c.machine.HandleCommitDurable(commit.Epoch) }) })
}

func (c *modelConnection) Finish(CloseCause, string) {
	c.isFinished = true
	c.ReleaseToken(ReleaseFinal)
}
