package proxy

import (
	"context"
	"errors"
	"slices"
	"time"

	"decoysplice/internal/base/failpoint"
	"decoysplice/internal/node/proxy/pool"
	"decoysplice/internal/persona"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
	"decoysplice/internal/protocol/smtp"
	"decoysplice/internal/session"
	"decoysplice/internal/visit"
)

// effects implements session.Effects. The relay's mutex is held in every call.
type effects relay

func (e *effects) OpenLeg(id session.LegID, tier protocol.Tier, speculative bool, exclude []string) {
	failpoint.Trace("effects", e.server.node.Name, e, "open")
	binding := e.buildLegBinding(id, e.machine != nil && e.machine.GetTier() == protocol.Full)
	ctx, cancel := context.WithCancel(context.Background())
	e.legs[id] = &leg{id: id, cancelOpen: cancel, request: pool.Request{
		Tier:           tier,
		Binding:        binding,
		Speculative:    speculative,
		Detachable:     tier == protocol.Full && e.isDetachable(),
		PrefersWholeVM: tier == protocol.Full && e.machine != nil && e.machine.PrefersWholeVM(),
		Exclude:        exclude,
	}}
	if request := &e.legs[id].request; tier == protocol.Cheap && e.replacementDecoy != "" {
		request.Decoy, request.Exclude, e.replacementDecoy = e.replacementDecoy, nil, ""
	}
	(*relay)(e).constrainLegLocked(e.legs[id])
	go (*relay)(e).openLeg(ctx, e.legs[id])
}

func (c *connection) buildLegBinding(id session.LegID, isReplacement bool) protocol.Binding {
	binding := c.binding
	binding.Leg, binding.IsReplacement = int(id), isReplacement
	return binding
}

func (e *effects) ClaimLeg(id session.LegID) {
	r := (*relay)(e)
	l := e.legs[id]
	l.awaitsClaim = true
	l.lease.Claim(func() {
		defer r.recoverPanic()
		r.step(func(time.Duration) {
			l.awaitsClaim = false
			r.machine.HandleLegClaimed(id)
		})
	})
}

func (c *connection) isDetachable() bool {
	_, isResumable := c.adapter.(resumableAdapter)
	// SMTP can log in after a splice, and only the proxy can ask the visit for its chosen password.
	needsVisitLogin := func(account persona.Account) bool { return account.Protocol == smtp.Name && account.AnyPassword }
	return c.server.splicer != nil && isResumable && (c.binding.Protocol != smtp.Name || !slices.ContainsFunc(c.Persona().Accounts, needsVisitLogin))
}

func (e *effects) CloseLeg(id session.LegID) {
	failpoint.Trace("effects", e.server.node.Name, e, "close")
	l := e.legs[id]
	delete(e.legs, id)
	if l.cancelOpen(); l.changes.slot != (visit.Slot{}) {
		e.visit.member.SendChanges()
	}
	switch r := (*relay)(e); {
	case l.lease == nil:
	case len(l.withheld) > 0 && l.outbox.isEmpty() && (r.closeReason != "" || r.machine.IsClosed()):
		go r.writeLastInputs(l.lease, l.withheld)
	default:
		r.closeLease(l.lease)
	}
}

func (e *effects) Send(id session.LegID, input protocol.Message) {
	failpoint.Trace("effects", e.server.node.Name, e, "send")
	(*relay)(e).sendInputLocked(e.legs[id], input)
}

func (e *effects) Deliver(output protocol.Message) {
	failpoint.Trace("effects", e.server.node.Name, e, "deliver")
	e.recordWrittenFiles(&output)
	e.socket.appendOutput(output)
	e.handoffStall.addOutput(output.Size())
	(*relay)(e).enqueueLocked(&e.outbox, output)
}

func (e *effects) Consume(input protocol.Message) {
	if controller, ok := e.attacker.(protocol.FlowController); ok {
		controller.Consume(input)
	}
}

func (e *effects) HasBacklog(channelNumber uint32) bool {
	controller, ok := e.attacker.(protocol.FlowController)
	return ok && controller.HasBacklog(channelNumber)
}

// HasUnsentOutput is false for a session that could not move anyway.
func (e *effects) HasUnsentOutput() bool {
	return (*relay)(e).needsCheckpointLocked() && (!e.outbox.isEmpty() || !e.socket.queue.isWritten() || e.socket.HasUnsentOutput())
}

// HandleBacklogSent implements protocol.BacklogObserver.
func (c *connection) HandleBacklogSent() {
	if r := c.relay.Load(); r != nil {
		go r.wakeMachine()
	}
}

func (e *effects) Record(details event.Event) {
	failpoint.Trace("effects", e.server.node.Name, e, details)
	(*relay)(e).countEvent(details)
	sequence := e.socket.log.AppendEvent(details)
	// Like a commit, the first primary's name is durable before its first byte.
	if _, namesOwner := details.(event.Attach); namesOwner {
		e.socket.raiseBarrier(sequence)
	}
}

func (e *effects) Commit(commit event.Commit) {
	failpoint.Trace("effects", e.server.node.Name, e, "commit")
	r := (*relay)(e)
	r.countEvent(commit)
	e.socket.raiseBarrier(e.socket.log.AppendEvent(commit))
	e.socket.log.Expedite()
	r.awaitPromotionLocked(commit.Epoch)
}

// awaitPromotionLocked keeps the former primary until a successor no longer needs it.
func (r *relay) awaitPromotionLocked(epoch uint32) {
	r.promotionEpoch = epoch
	r.socket.queue.isCommitDue.Store(true)
	r.socket.notifyCommitted(func() {
		go func() {
			defer r.recoverPanic()
			r.step(func(time.Duration) {
				if r.machine.HandleCommitDurable(epoch); r.promotionEpoch == epoch {
					r.promotionEpoch = 0
				}
			})
		}()
	})
}

func (e *effects) ObserveLatency(id session.LegID, input protocol.Message, latency time.Duration, isLive bool) {
	if e.legs[id].lease.IsDelayed() {
		return
	}
	if isLive {
		e.getPacing().ObserveLive(e.binding.Protocol, input, latency)
	} else if now := time.Now(); e.profile.latency.AdmitsLatency(now, e.binding.Source.Addr(), e.binding.Protocol, input, latency) {
		e.profile.latency.Observe(now, e.binding.Protocol, input, latency)
	}
}

func (e *effects) ObserveLead(id session.LegID, input protocol.Message, lead time.Duration, isLive bool) {
	if !e.legs[id].lease.IsDelayed() {
		e.getPacing().ObserveLead(e.binding.Protocol, input, lead, isLive)
	}
}

func (e *effects) ObserveOverrun(input protocol.Message, drawn, actual time.Duration) {
	e.getPacing().ObserveOverrun(e.binding.Protocol, input, drawn, actual)
}

func (e *effects) Finish(cause session.CloseCause, reason string) {
	r := (*relay)(e)
	r.closeReason = reason
	switch cause {
	case session.CloseNoDecoy:
		e.server.metrics.rejections.Increment("decoy")
	case session.CloseVisit:
		r.reportVisitRefusal(errors.New(reason))
	}
	r.drainTimer = time.AfterFunc(drainTimeout, func() { r.abort(reason) })
	r.closeIfDrainedLocked()
}
