package proxy

import (
	"math/rand/v2"
	"time"

	"decoysplice/internal/cluster/rules"
	"decoysplice/internal/node/proxy/pool"
	"decoysplice/internal/node/proxy/pressure"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/generic"
	"decoysplice/internal/protocol/shell"
	"decoysplice/internal/protocol/verify"
	"decoysplice/internal/session"
	"decoysplice/internal/session/forecast"
	"decoysplice/internal/session/pace"
)

// policy implements session.Policy with the rules that are current at each call.
type policy struct {
	*connection
	giveaways rules.Filter
	forecast  forecast.Session
}

func (p *policy) getRules() *rules.Set { return p.server.settings.Load().rules }

func (p *policy) ClassifyCommand(command string) *rules.Trigger {
	set := p.getRules()
	p.giveaways.ObserveCommand(set, command)
	trigger, matches := p.ruleSession.FindTrigger(set, p.describeCommand(command))
	p.logRuleMatches(matches)
	return trigger
}

func (p *policy) IsRisky(command string) bool {
	return p.getRules().IsRisky(p.binding.Protocol, command)
}

// GetTypeAheadTrigger treats type-ahead as a kind of unsupported input.
func (p *policy) GetTypeAheadTrigger() *rules.Trigger {
	return p.findUnsupportedTrigger(rules.CauseTypeAhead)
}

func (p *policy) findUnsupportedTrigger(cause string) *rules.Trigger {
	trigger, matches := p.ruleSession.FindUnsupportedTrigger(p.getRules(), cause)
	p.logRuleMatches(matches)
	return trigger
}

func (p *policy) InspectOutput(output protocol.Message) *rules.Trigger {
	set := p.getRules()
	switch {
	case output.Has(protocol.Unsupported):
		return p.findUnsupportedTrigger(rules.CauseUnsupported)
	case len(output.Data) == 0:
		return nil
	default:
		return p.giveaways.FindTrigger(set, func() []byte { return verify.ExtractTextAndContents(p.adapter, []protocol.Message{output}) })
	}
}

func (p *policy) NeedsReservation() bool { return p.forecast.NeedsReservation() }

func (p *policy) ObserveInput(input protocol.Message, step forecast.Step) forecast.Allowance {
	step.Class, step.Cost = "file access", step.Cost+p.getDescriptor().SlotCost
	step.HasSpareCPU = p.settings.allowsReservation && hasSpareCPU(int(p.server.steering.cpuPercent.Load()), p.server.decoys.GetFullHostLoad())
	if !input.Has(protocol.Opaque) || input.Has(protocol.Submit) {
		step.Class = pace.Classify(p.binding.Protocol, input)
	}
	return p.forecast.ObserveStep(step)
}

// hasSpareCPU takes the loads of both machines that a replay uses. Its limit leaves a margin to 50%, from which short queues form.
func hasSpareCPU(proxyPercent, fullHostPercent int) bool {
	const limitPercent = 35
	return fullHostPercent > 0 && max(proxyPercent, fullHostPercent) <= limitPercent
}

func (p *policy) ObserveEscalation() { p.forecast.ObserveEscalation() }

func (p *policy) ObserveClose(step forecast.Step) {
	step.Cost += p.getDescriptor().SlotCost
	p.forecast.ObserveClose(step)
}

func (p *policy) IsIndependent(input protocol.Message) bool {
	return p.getDescriptor().IsIndependent(input)
}

func (p *policy) IsDeterministic(input protocol.Message) bool {
	return p.getDescriptor().IsDeterministic(input)
}

func (p *policy) IsReadOnly(input protocol.Message) bool {
	return p.isReadOnly(input)
}

func (c *connection) isReadOnly(input protocol.Message) bool {
	if pattern := c.settings.readOnlyPatterns[c.binding.Protocol]; pattern != nil && input.Has(protocol.Submit) {
		return pattern.MatchString(input.Command)
	}
	return c.getDescriptor().IsReadOnly(input)
}

func (p *policy) MayHideWrite(input protocol.Message, hasVisitWritten bool) bool {
	return p.getDescriptor().MayHideWrite(input, hasVisitWritten)
}

func (p *policy) IsRaw() bool { return p.binding.Protocol == generic.RawName }

func (p *policy) ListPaths(input protocol.Message) []string {
	return p.getDescriptor().ListPaths(input)
}

func (p *policy) BuildSubstitutes(refused []protocol.Message, output protocol.Message) []protocol.Message {
	return p.getDescriptor().BuildSubstitutes(refused, output)
}

func (p *policy) IsSubstituteError(output protocol.Message) bool {
	return p.getDescriptor().IsSubstituteError(output)
}

func (p *policy) GetJobDuration(input protocol.Message) time.Duration {
	return p.getDescriptor().GetJobDuration(input)
}

func (p *policy) TrackTransactionTime(hasShownTime bool, output protocol.Message) bool {
	return p.getDescriptor().TrackTransactionTime(hasShownTime, output)
}

func (p *policy) GetChannelKinds() session.ChannelKinds {
	if p.binding.Protocol == shell.Protocol {
		return session.ChannelKinds{
			Open: shell.KindSetup, EOF: shell.KindEOF, Close: shell.KindClose, CloseOutput: shell.KindCloseOutput, HangUp: shell.KindHangUp, Forward: shell.KindForward,
		}
	}
	return session.ChannelKinds{}
}

func (p *policy) GetRoundTrip() time.Duration {
	return max(p.server.decoys.GetRoundTrip(protocol.Full), p.server.decoys.GetSpeed(p.binding, "").CommandTime)
}

func (p *policy) GetHoldExtension(decoyName string) time.Duration {
	return pool.ComputeHoldExtension(p.server.decoys.GetSpeed(p.binding, decoyName))
}

func (p *policy) JudgeReply(reply []protocol.Message) ([]byte, string) {
	text := verify.ExtractTextAndContents(p.adapter, reply)
	return text, p.giveaways.FindGiveaway(p.getRules(), text)
}

func (c *connection) getPacing() *pace.Model {
	return c.profile.latency.GetCurrent(time.Now(), c.binding.Protocol)
}

func (p *policy) DrawLatency(input protocol.Message) time.Duration {
	return max(p.getPacing().Draw(p.binding.Protocol, input)-p.server.scheduler.GetLateness(), 0)
}

func (p *policy) DrawLead(input protocol.Message) time.Duration {
	return p.getPacing().DrawLead(p.binding.Protocol, input)
}

// DrawVoteTimeout spreads fallbacks over an exponential tail, because replies at
// one fixed delay would show as a spike in a latency histogram.
func (p *policy) DrawVoteTimeout() (timeout, fallbackDelay time.Duration) {
	const meanDelayShare = 0.25
	timeout = p.getRules().GetVoteTimeout()
	return timeout, time.Duration(float64(timeout) * meanDelayShare * rand.ExpFloat64())
}

func (p *policy) IsOverloaded() bool { return p.server.pressure.GetLevel() >= pressure.Elevated }

func (p *policy) IsSuspect(decoyName string) bool { return p.server.decoys.IsSuspect(decoyName) }

func (p *policy) NewVerifier() session.Verifier {
	return p.settings.catalog.NewVerifier(p.binding.Protocol, p.adapter)
}
