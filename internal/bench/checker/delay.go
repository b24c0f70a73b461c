package checker

import (
	"cmp"
	"slices"
	"time"

	"decoysplice/internal/bench/history"
)

// The keys of Report.AddedDelay, besides the exchange kinds.
const (
	groupOrdinary = "ordinary"
	groupRisky    = "risky"
	groupEscalate = "escalate"
)

// NetworkFloor describes the probes from attackers' hosts through proxies' to
// full machines' and back, less the idle round trip.
type NetworkFloor struct {
	Quantiles
	LostCount int `json:"lost_count"`
}

// delayGroups holds delays by the name of their group.
type delayGroups map[string][]time.Duration

func (g delayGroups) addDelay(name string, delay time.Duration) { g[name] = append(g[name], delay) }

func (g delayGroups) computeQuantiles() map[string]Quantiles {
	quantiles := map[string]Quantiles{}
	for name, delays := range g {
		quantiles[name] = summarizeDelays(delays)
	}
	return quantiles
}

func findIdleRoundTrips(sessions []*session) map[*HostEvidence]time.Duration {
	roundTrips := map[*HostEvidence]time.Duration{}
	for _, s := range sessions {
		if roundTrip := s.getMainTrace().RoundTrip; roundTrip > 0 {
			roundTrips[s.host] = min(cmp.Or(roundTrips[s.host], roundTrip), roundTrip)
		}
	}
	return roundTrips
}

// scoreDelays computes the added delay of ordinary and risky exchanges.
func (c *checker) scoreDelays() {
	byKind, byProxy, byStep := delayGroups{groupOrdinary: nil}, delayGroups{}, delayGroups{}
	addExchange := func(t *trace, exchange *history.Exchange, delay time.Duration) {
		action := string(exchange.Kind)
		if exchange.Kind == history.KindCommand {
			step := t.session.script.FlatSteps[exchange.StepIndex]
			if step.Risky {
				byKind.addDelay(groupRisky, delay)
			}
			if step.Risky || step.Escalate {
				return
			}
			if step.Shell != "" {
				action = "pty " + action
			}
		}
		byKind.addDelay(groupOrdinary, delay)
		byKind.addDelay(string(exchange.Kind), delay)
		byProxy.addDelay(cmp.Or(t.log.proxy, "unknown"), delay)
		byStep.addDelay(t.getProtocol()+" "+action, delay)
		for _, impact := range c.listImpacts(exchange.SendTime, t.getEndTime(exchange)) {
			impact.delays = append(impact.delays, delay)
		}
	}
	var startLags []time.Duration
	for _, s := range c.listSample() {
		startLags = append(startLags, s.StartLag)
		for _, t := range s.traces {
			for exchange, served := range t.iterateServices {
				if exchange.Kind != history.KindSetup && exchange.IsAnswered() && c.workload.GetWindow().Contains(exchange.SendTime) {
					addExchange(t, exchange, c.getAddedDelay(t, exchange, served))
				}
			}
		}
	}
	report := c.report
	report.AddedDelay, report.AddedDelayByProxy, report.AddedDelayByStep = byKind.computeQuantiles(), byProxy.computeQuantiles(), byStep.computeQuantiles()
	report.AddedDelayP99MS = report.AddedDelay[groupOrdinary].P99MS
	report.Load.StartLag = summarizeDelays(startLags)
}

func (c *checker) scoreNetworkFloor() {
	var delays []time.Duration
	sentCount := 0
	for _, host := range c.evidence.Hosts {
		sentCount += host.Echoes.SentCount
		for roundTrip, count := range host.Echoes.RoundTripCounts {
			delays = append(delays, slices.Repeat([]time.Duration{max(roundTrip-c.idleRoundTrips[host], 0)}, count)...)
		}
	}
	c.report.NetworkFloor = NetworkFloor{Quantiles: summarizeDelays(delays), LostCount: sentCount - len(delays)}
}
