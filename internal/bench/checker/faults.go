package checker

import (
	"cmp"
	"slices"
	"time"

	"decoysplice/internal/bench/history"
	"decoysplice/internal/bench/workload"
)

// hostClockSkew is the assumed bound on the difference between two hosts' clocks.
// It decides only which sessions a fault affected.
const hostClockSkew = 100 * time.Millisecond

// isDuring reports whether fault overlaps the interval from start to end.
func (c *checker) isDuring(fault history.Fault, start, end time.Duration) bool {
	var skew time.Duration
	if len(c.evidence.Hosts) > 1 {
		skew = hostClockSkew + c.clocks.tolerance
	}
	return start <= workload.ConvertSeconds(fault.EndSeconds)+skew && end >= workload.ConvertSeconds(fault.StartSeconds)-skew
}

// isProxyFaulted reports whether t was live on a proxy of fault. An established
// connection with no log record was on a proxy that failed before writing one.
func (c *checker) isProxyFaulted(t *trace, fault history.Fault) bool {
	isOnProxy := slices.Contains(fault.Nodes, t.log.proxy) || (t.log.proxy == "" && t.RoundTrip > 0 && len(fault.Nodes) > 0)
	return fault.Role == workload.RoleProxy && isOnProxy && c.isDuring(fault, t.OpenTime, t.CloseTime)
}

func (c *checker) isLegInFault(t *trace, l *leg, fault history.Fault) bool {
	return slices.Contains(fault.Decoys, l.Decoy) && c.isDuring(fault, l.OpenTime, min(cmp.Or(l.CloseTime, t.CloseTime), t.CloseTime))
}

func (c *checker) isLegFaulted(t *trace, l *leg) bool {
	return slices.ContainsFunc(c.report.Faults, func(fault FaultReport) bool { return c.isLegInFault(t, l, fault.Fault) })
}

// attributeFaults marks the session of t if its own proxy or decoy had a fault.
// A follower's fault does not count.
func (c *checker) attributeFaults(t *trace) {
	isOwner := func(l *leg) bool {
		return slices.ContainsFunc(t.log.owners, func(owner replicated[history.OwnerRecord]) bool { return owner.record.Decoy == l.Decoy })
	}
	for index := range c.report.Faults {
		fault := &c.report.Faults[index]
		if !c.isProxyFaulted(t, fault.Fault) && !slices.ContainsFunc(t.legs, func(l *leg) bool { return c.isLegInFault(t, l, fault.Fault) && isOwner(l) }) {
			continue
		}
		t.session.isFaulted = true
		fault.SessionCount++
		if t.session.Failure != nil {
			fault.FailedSessionCount++
		}
		if trigger := t.findTrigger(); trigger != nil {
			endTime := t.CloseTime
			if trigger.IsAnswered() {
				endTime = trigger.SendTime + trigger.Latency
			}
			if c.isDuring(fault.Fault, trigger.SendTime, endTime) {
				fault.PendingHandoffCount++
			}
		}
	}
}

// isLogDestroyedAfter reports whether a capture machine was lost, with its
// evidence, after offset.
func (c *checker) isLogDestroyedAfter(offset time.Duration) bool {
	return slices.ContainsFunc(c.evidence.ExternalFaults, func(fault history.Fault) bool {
		return fault.Action == history.ActionDestroy && fault.Role == workload.RoleLog && c.isDuring(fault, offset, neverDurable)
	})
}
