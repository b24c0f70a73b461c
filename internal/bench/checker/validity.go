package checker

import (
	"fmt"
	"math"
	"net/netip"
	"slices"
	"time"

	"decoysplice/internal/bench/history"
	"decoysplice/internal/bench/workload"
)

type visitKey struct {
	source netip.Addr
	target netip.AddrPort
}

func (t *trace) getVisitKey() visitKey { return visitKey{t.Flow.Source.Addr(), t.Flow.Target} }

// findSharedVisits marks the visits of which several connections reached a decoy.
func (c *checker) findSharedVisits() map[visitKey]bool {
	isShared := map[visitKey]bool{}
	for _, s := range c.sessions {
		for _, t := range s.traces {
			if c.workload.HasVisits() && len(t.legs) > 0 {
				_, isKnown := isShared[t.getVisitKey()]
				isShared[t.getVisitKey()] = isKnown || len(s.traces) > 1
			}
		}
	}
	return isShared
}

// checkValidity decides whether the run measured what its workload describes.
func (c *checker) checkValidity() {
	c.checkLoad()
	c.checkCompleteness()
	sharedVisits := c.findSharedVisits()
	for _, s := range c.sessions {
		t := s.getMainTrace()
		for _, command := range t.commands {
			// A visit gets its full machine as soon as it has a second connection.
			if command.step.Escalate || sharedVisits[t.getVisitKey()] {
				break
			}
			if !command.step.Risky && command.isAnsweredByFull() {
				c.report.InvalidReasons.addFinding(t, "a full machine answered an unmarked command before the escalate step", fmt.Sprintf("%.80q", command.Command))
				break
			}
		}
		if s.Failure != nil && s.Failure.Cause == history.CauseGenerator {
			c.report.InvalidReasons.addFinding(t, "the generator failed", s.Failure.Detail)
		}
	}
	if len(c.report.SkippedScripts) > 0 {
		c.addInvalidReason("scripts were skipped: %v", c.report.SkippedScripts)
	}
	c.report.Valid = len(c.report.InvalidReasons) == 0
}

// isOmittedAsLate reports whether the reducer has dropped the server records of t, which
// may have reached its proxy as much as lag after the scheduled start of its session.
func (c *checker) isOmittedAsLate(t *trace) (lag time.Duration, isOmitted bool) {
	if len(t.Exchanges) == 0 || t.log.sessionID != "" || len(t.legs) > 0 || c.manifest.IsSampled(t.Flow) {
		return 0, false
	}
	lag = t.session.StartLag + t.getEndTime(&t.Exchanges[0]) - t.session.traces[0].OpenTime
	return lag, lag+max(c.clocks.tolerance, hostClockSkew) > history.LateStartLimit
}

func (c *checker) addInvalidReason(format string, arguments ...any) {
	c.report.InvalidReasons.getGroup(fmt.Sprintf(format, arguments...)).Count++
}

// checkLoad requires 90% of the stated load. Of a small count, it allows two
// standard errors less.
func (c *checker) checkLoad() {
	const minimumShare, standardErrorCount, smallCountLimit = 0.9, 2, 1000
	load := &c.report.Load
	load.Stated = workload.NewPlanner(c.workload).ComputeStatedVolume()
	stated, measured := load.Stated, load.Measured
	for _, quantity := range []struct {
		name                         string
		stated, measured, eventCount int64
	}{
		{"connections", stated.ConnectionCount, measured.ConnectionCount, stated.ConnectionCount},
		{"exchanges", stated.ExchangeCount, measured.ExchangeCount, stated.ExchangeCount},
		{"escalations", stated.EscalationCount, measured.EscalationCount, stated.EscalationCount},
		{"payload bytes", stated.PayloadBytes, measured.PayloadBytes, stated.TransferCount},
	} {
		share := minimumShare
		if quantity.eventCount < smallCountLimit {
			share -= standardErrorCount / math.Sqrt(float64(max(quantity.eventCount, 1)))
		}
		if float64(quantity.measured) < share*float64(quantity.stated) {
			c.addInvalidReason("%s: measured %d, stated %d", quantity.name, quantity.measured, quantity.stated)
		}
	}
}

// checkCompleteness requires the evidence of every generator and witness.
func (c *checker) checkCompleteness() {
	for index := range c.manifest.GeneratorCount {
		if !slices.ContainsFunc(c.evidence.Hosts, func(host *HostEvidence) bool { return host.GeneratorIndex != nil && *host.GeneratorIndex == index }) {
			c.addInvalidReason("the evidence of generator %d is missing", index)
		}
	}
	for _, name := range c.manifest.Witnesses {
		isDestroyed := slices.ContainsFunc(c.report.Faults, func(fault FaultReport) bool {
			return fault.Action == history.ActionDestroy && slices.Contains(fault.Nodes, name)
		})
		if !c.hasEvidence(name) && !isDestroyed {
			c.addInvalidReason("the evidence of node %s is missing", name)
		}
	}
}

func (c *checker) hasEvidence(nodeName string) bool {
	return slices.ContainsFunc(c.evidence.Hosts, func(host *HostEvidence) bool { return slices.Contains(host.Witnesses, nodeName) })
}
