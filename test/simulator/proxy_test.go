package simulator

import (
	"encoding/json"
	"errors"
	"slices"
	"time"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
	"decoysplice/internal/session"
	"decoysplice/internal/session/transcript"
)

var (
	errRefused = errors.New("no decoy is available")
	errRevoked = errors.New("the lease has ended")
)

// proxy stands in for package proxy: it implements session.Effects on simulated
// links, and shows each effect to the checker.
type proxy struct {
	*world
	node
	options    session.Options
	machine    *session.Machine
	transcript *transcript.Transcript
	timer      timer
	visit      *modelVisit
	legs       []*leg // by session.LegID
	// barrier is the sequence number that must be durable before a write.
	barrier           int
	crashed, finished bool
}

// leg is the proxy's end of a decoy connection.
type leg struct {
	id                    session.LegID
	tier                  protocol.Tier
	speculative, retained bool
	isCompetitor          bool
	instance              *instance // nil after a refusal
	// receiveBuffer holds the events that the proxy has not read.
	receiveBuffer []func()
	// opened and ended are set when the machine is told; closed when it closes.
	opened, ended, closed bool
	// wasUnresponsive is set if the machine closed the leg while its decoy was.
	wasUnresponsive bool
	history         legHistory
}

func (l *leg) isLost() bool { return l.ended || l.wasUnresponsive }

// timer is a timer of the proxy's process, which does not fire during a pause.
type timer struct {
	world    *world
	callback func()
	armed    bool
	deadline time.Duration
}

func (t *timer) advanceDeadline(deadline time.Duration) {
	if t.armed && t.deadline <= deadline {
		return
	}
	t.armed, t.deadline = true, deadline
	var lateness time.Duration
	if t.world.profile == arbitrary && t.world.drawBool(0.1) {
		lateness = t.world.drawDuration(time.Second)
	}
	t.world.scheduleAt(deadline+lateness, func() {
		if !t.armed || t.deadline != deadline {
			return
		}
		t.armed = false
		if resumeTime := t.world.proxy.resumeTime; resumeTime > t.world.now {
			t.advanceDeadline(resumeTime)
		} else {
			t.callback()
		}
	})
}

func newProxy(w *world) *proxy {
	sizeLimit := int64(1 << 30)
	if w.profile == arbitrary && w.drawBool(0.05) {
		sizeLimit = w.Int64N(2000)
	}
	p := &proxy{world: w, transcript: transcript.New(w.spillDirectory, sizeLimit)}
	p.timer = timer{world: w, callback: func() { p.reportEvent(func() {}) }}
	p.options = session.Options{
		Effects: p, Policy: policy{w}, Transcript: p.transcript,
		Returning:          w.profile == arbitrary && w.drawBool(0.05),
		Retention:          w.drawBool(0.6),
		HasDeltas:          true,
		VisitTimeout:       50 * time.Second,
		UnsupportedTimeout: unsupportedTimeout,
		Pacing:             w.drawBool(0.7),
		Reservation:        w.drawBool(0.5),
		FollowerDebt:       drawElement(w.scheduler, time.Millisecond, 8*time.Millisecond, time.Hour),
		VoterDebt:          drawElement(w.scheduler, 0, time.Millisecond, voteTimeout/2),
	}
	return p
}

func (p *proxy) startSession() {
	p.visit = newModelVisit(p.world)
	p.options.Visit = p.visit
	p.machine = session.New(p.options)
}

func (p *proxy) isRunning() bool { return !p.crashed && !p.finished }

// reportEvent steps the machine once for report, and once for each buffered
// event of a leg that has no backpressure.
func (p *proxy) reportEvent(report func()) {
	for ; report != nil && p.isRunning(); report = p.takeBufferedEvent() {
		report()
		deadline := p.machine.Advance(p.now)
		p.checker.checkStep(deadline)
		if deadline != session.Never {
			p.timer.advanceDeadline(deadline)
		}
	}
}

func (p *proxy) takeBufferedEvent() (report func()) {
	for _, l := range p.legs {
		if len(l.receiveBuffer) > 0 && !p.machine.IsOutputQueueFull(l.id) {
			report, l.receiveBuffer = l.receiveBuffer[0], l.receiveBuffer[1:]
			break
		}
	}
	return report
}

func (p *proxy) bufferEvent(l *leg, report func()) {
	l.receiveBuffer = append(l.receiveBuffer, report)
	p.reportEvent(p.takeBufferedEvent())
}

func (p *proxy) receiveInput(input protocol.Message) {
	p.reportEvent(func() {
		p.barrier = p.log.appendRecord()
		p.checker.observeInput(input, p.barrier)
		p.machine.HandleInput(input)
	})
}

func (p *proxy) receiveOutput(l *leg, output protocol.Message) {
	p.bufferEvent(l, func() {
		p.traceMessage("output from", l, output)
		if !output.IsStateMessage() && !output.IsFlowControl() {
			l.history.produced.appendMessage(output)
			l.history.lastOutputs[output.Channel] = arrival{p.now, output.Flags == protocol.Script}
		}
		p.machine.HandleOutput(p.now, l.id, output)
	})
}

func (p *proxy) receiveClose(l *leg, cause error) {
	p.bufferEvent(l, func() {
		p.tracef("leg %d ends: %v", l.id, cause)
		l.ended = true
		p.machine.HandleLegClosed(p.now, l.id, cause)
	})
}

func (p *proxy) traceMessage(action string, l *leg, m protocol.Message) {
	if p.trace != nil {
		p.tracef("%s leg %d: channel %d kind %d flags %#x %.60q %q", action, l.id, m.Channel, m.Kind, m.Flags, m.Data, m.Command)
	}
}

func (p *proxy) expireLeases() {
	for _, target := range p.decoys {
		target.failInstances()
	}
}

func (p *proxy) evictSpeculativeLegs() {
	for _, l := range p.legs {
		if l.instance != nil && l.instance.evictable {
			l.instance.closeConnection(errRevoked)
		}
	}
}

func (p *proxy) OpenLeg(id session.LegID, tier protocol.Tier, speculative bool, exclude []string) {
	l := &leg{id: id, tier: tier, speculative: speculative, history: legHistory{produced: streams{}, lastOutputs: map[uint32]arrival{}}}
	p.checker.checkOpen(l)
	p.legs = append(p.legs, l)
	candidates := slices.DeleteFunc(slices.Clone(p.decoys), func(candidate *modelDecoy) bool {
		return candidate.tier != tier || !candidate.isAvailable() || slices.Contains(exclude, candidate.name)
	})
	if len(candidates) == 0 || p.profile >= recoverable && p.drawBool(0.05) {
		p.newLink(&node{}).transmitMessage(func() { p.receiveClose(l, errRefused) })
		return
	}
	target := drawElement(p.scheduler, candidates...)
	p.tracef("open leg %d on %s", id, target.name)
	l.instance = target.startInstance(l)
	l.instance.outputs.transmitMessage(func() {
		p.bufferEvent(l, func() {
			l.opened = true
			p.machine.HandleLegOpened(id, target.name)
		})
	})
}

func (p *proxy) getOpenLeg(id session.LegID) *leg {
	l := p.legs[id]
	if !l.opened || l.closed {
		p.reportf(invariantLegs, "leg %d is used with opened %t and closed %t", id, l.opened, l.closed)
	}
	return l
}

func (p *proxy) ClaimLeg(id session.LegID) {
	l := p.getOpenLeg(id)
	l.instance.inputs.transmitMessage(func() {
		if l.instance.stopped {
			return
		}
		l.instance.evictable = false
		// The acknowledgement comes from the agent, in no order with the leg's output.
		p.newLink(&node{}).transmitMessage(func() {
			l.speculative = false
			p.reportEvent(func() { p.machine.HandleLegClaimed(id) })
		})
	})
}

func (p *proxy) RetainLeg(id session.LegID) {
	p.getOpenLeg(id).retained = true
	p.visit.setSlot(p.legs[id], p.machine.GetLogVersion())
}

func (p *proxy) CloseLeg(id session.LegID) {
	p.tracef("close leg %d", id)
	l := p.legs[id]
	p.checker.checkClose(l)
	l.closed = true
	if l.instance != nil {
		l.wasUnresponsive = l.instance.decoy.unresponsiveCount > 0
		l.instance.inputs.transmitMessage(func() { l.instance.closeConnection(errRevoked) })
	}
}

func (p *proxy) Send(id session.LegID, input protocol.Message) {
	l := p.getOpenLeg(id)
	p.traceMessage("send to", l, input)
	p.checker.checkSend(l, input)
	l.instance.inputs.transmitMessage(func() {
		l.instance.handleInput(input)
		l.history.unsentSize -= input.Size()
		p.reportEvent(func() { p.machine.HandleSent(id, input.Size()) })
	})
}

func (p *proxy) Deliver(output protocol.Message) {
	p.traceMessage("DELIVER from", p.checker.owner, output)
	checkWrite := p.checker.checkDeliver(output)
	p.log.appendRecord()
	p.log.notifyDurable(p.barrier, p.visit.writeAfterCommit(func() {
		checkWrite()
		p.attacker.outputs.transmitMessage(func() {
			p.attacker.handleOutput(output)
			p.checker.undeliveredSize -= output.Size()
			p.reportEvent(func() { p.machine.HandleDelivered(output.Size()) })
		})
	}))
}

func (p *proxy) HasUnsentOutput() bool { return false }

func (p *proxy) HasBacklog(uint32) bool { return false }

func (p *proxy) Consume(input protocol.Message) { p.checker.checkConsume(input) }

func (p *proxy) Record(details event.Event) {
	if p.trace != nil {
		encoded, _ := json.Marshal(details) // Unlike %v, it prints no addresses.
		p.tracef("%T %s", details, encoded)
	}
	sequence := p.log.appendRecord()
	if _, namesOwner := details.(event.Attach); namesOwner {
		p.barrier = sequence
	}
	p.checker.checkEvent(details, sequence)
}

func (p *proxy) Commit(commit event.Commit) {
	p.tracef("COMMIT %+v", commit)
	sequence := p.log.appendRecord()
	p.checker.checkCommit(commit, sequence)
	p.barrier = max(p.barrier, sequence)
	p.log.notifyDurable(sequence, func() { p.reportEvent(func() { p.machine.HandleCommitDurable(commit.Epoch) }) })
}

func (p *proxy) ObserveLead(session.LegID, protocol.Message, time.Duration, bool) {}

func (p *proxy) ObserveOverrun(protocol.Message, time.Duration, time.Duration) {}

func (p *proxy) ObserveLatency(session.LegID, protocol.Message, time.Duration, bool) {}

func (p *proxy) Finish(_ session.CloseCause, reason string) {
	p.tracef("finish: %s", reason)
	p.checker.checkFinish(reason)
	p.finished = true
}
