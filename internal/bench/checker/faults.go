package checker

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"decoysplice/internal/bench/history"
	"decoysplice/internal/bench/workload"
)

// hostClockSkew is the assumed bound on the difference between two hosts' clocks.
// It decides only which sessions a fault affected.
const hostClockSkew = 100 * time.Millisecond

// listFaults returns all faults in start order, with their nodes, roles and decoys.
func listFaults(evidence *Evidence) ([]FaultReport, error) {
	faults := slices.Clone(evidence.ExternalFaults)
	for _, host := range evidence.Hosts {
		faults = append(faults, host.Faults...)
	}
	slices.SortStableFunc(faults, func(a, b history.Fault) int { return cmp.Compare(a.StartSeconds, b.StartSeconds) })
	var reports []FaultReport
	for _, fault := range faults {
		report := FaultReport{Fault: fault, roles: map[string]bool{}}
		report.Nodes = nil
		unknownNames := slices.Concat(fault.Nodes, fault.Machines)
		for _, node := range evidence.Hosts[0].Manifest.Nodes {
			if slices.Contains(fault.Nodes, node.Name) || slices.Contains(fault.Machines, node.Machine) {
				report.Nodes, report.decoys, report.roles[node.Role] = append(report.Nodes, node.Name), append(report.decoys, node.Decoys...), true
				unknownNames = slices.DeleteFunc(unknownNames, func(name string) bool { return name == node.Name || name == node.Machine })
			}
		}
		if len(unknownNames) > 0 {
			return nil, fmt.Errorf("the fault at %v s names %q, which the lab does not have", fault.StartSeconds, unknownNames)
		}
		reports = append(reports, report)
	}
	return reports, nil
}

// isOutage reports whether the nodes of f stopped serving.
func (f *FaultReport) isOutage() bool {
	return f.Action != history.ActionSlowDisk && f.Action != history.ActionClockStep
}

// truncatesJournals reports whether f killed a decoy host, whose last journal
// entries were then still queued.
func (f *FaultReport) truncatesJournals() bool {
	return f.killsProcesses() && (f.roles[workload.RoleCheap] || f.roles[workload.RoleFull])
}

func (f *FaultReport) killsProcesses() bool {
	return slices.Contains([]string{workload.FaultKill, workload.FaultEmptyDiskRestart, history.ActionPowerLoss, history.ActionDestroy}, f.Action)
}

// isDuring reports whether fault overlaps the interval from start to end.
func (c *checker) isDuring(fault *FaultReport, start, end time.Duration) bool {
	var skew time.Duration
	if len(c.evidence.Hosts) > 1 {
		skew = hostClockSkew
	}
	return start <= workload.ConvertSeconds(fault.EndSeconds)+skew && end >= workload.ConvertSeconds(fault.StartSeconds)-skew
}

// findFault returns the first fault that matches, or nil.
func (c *checker) findFault(matches func(*FaultReport) bool) *FaultReport {
	for index := range c.report.Faults {
		if fault := &c.report.Faults[index]; matches(fault) {
			return fault
		}
	}
	return nil
}

// isProxyInFault reports whether t was live on a proxy of fault. An established
// connection with no log record was on a proxy that failed before writing one.
func (c *checker) isProxyInFault(t *trace, fault *FaultReport) bool {
	isOnProxy := slices.Contains(fault.Nodes, t.log.proxy) || (t.log.proxy == "" && t.RoundTrip > 0 && fault.roles[workload.RoleProxy])
	startTime := t.OpenTime
	for _, migrationTime := range slices.Sorted(maps.Keys(t.log.laterProxies)) {
		if isOnProxy && c.isDuring(fault, startTime, migrationTime) {
			return fault.isOutage()
		}
		startTime, isOnProxy = migrationTime, slices.Contains(fault.Nodes, t.log.laterProxies[migrationTime])
	}
	return isOnProxy && fault.isOutage() && c.isDuring(fault, startTime, t.CloseTime)
}

func (c *checker) isLegInFault(t *trace, l *leg, fault *FaultReport) bool {
	openTime, closeTime := max(l.OpenTime-c.clocks.tolerance, t.OpenTime), min(cmp.Or(l.CloseTime, t.CloseTime)+c.clocks.tolerance, t.CloseTime)
	return fault.isOutage() && c.isDuring(fault, openTime, closeTime) && slices.Contains(fault.decoys, l.Decoy)
}

func (c *checker) isLegFaulted(t *trace, l *leg) bool {
	return c.findFault(func(fault *FaultReport) bool { return c.isLegInFault(t, l, fault) }) != nil
}

// markTruncatedLegs finds the legs of t whose journal a fault cut short, and adds
// an empty leg for each owner of which it left no entry.
func (c *checker) markTruncatedLegs(t *trace) {
	for _, owner := range t.log.owners {
		l := t.findLeg(owner.record)
		isMissing := l == nil
		if isMissing {
			l = &leg{Leg: &history.Leg{Number: owner.record.LegNumber, Decoy: owner.record.Decoy, Tier: owner.record.Tier}}
		}
		if l.CloseTime != 0 {
			continue
		}
		l.truncation = c.findFault(func(fault *FaultReport) bool {
			isDestroyed := isMissing && c.isDestroyedAfter(fault, t.OpenTime) && slices.Contains(fault.decoys, l.Decoy)
			return isDestroyed || (c.isLegInFault(t, l, fault) && fault.truncatesJournals())
		})
		if isMissing && l.truncation != nil {
			t.legs, t.session.isFaulted = append(t.legs, l), true
		}
	}
}

// isPrimaryInFault reports whether a decoy had fault while it was the primary of
// t, and not only before its promotion or after its replacement.
func (c *checker) isPrimaryInFault(t *trace, fault *FaultReport) bool {
	for index, owner := range t.log.owners {
		startTime, endTime := t.OpenTime, t.CloseTime
		if index > 0 {
			startTime = owner.record.AppendTime
		}
		if index+1 < len(t.log.owners) {
			endTime = cmp.Or(t.log.owners[index+1].record.AppendTime, endTime)
		}
		l := t.findLeg(owner.record)
		if l != nil && c.isLegInFault(t, l, fault) && c.isDuring(fault, startTime-c.clocks.tolerance, endTime+c.clocks.tolerance) {
			return true
		}
	}
	return false
}

// attributeFaults marks the session of t if its own proxy or decoy had a fault.
// A follower's fault does not count. A failure counts for the last such fault.
func (c *checker) attributeFaults(t *trace) {
	c.markTruncatedLegs(t)
	var owners []*leg
	for _, owner := range t.log.owners {
		if l := t.findLeg(owner.record); l != nil {
			owners = append(owners, l)
		}
	}
	var lastFault *FaultReport
	for index := range c.report.Faults {
		fault := &c.report.Faults[index]
		if !c.isProxyInFault(t, fault) && !slices.ContainsFunc(owners, func(l *leg) bool { return c.isLegInFault(t, l, fault) }) {
			continue
		}
		t.firstFault = cmp.Or(t.firstFault, fault)
		if !c.isProxyInFault(t, fault) && !c.isPrimaryInFault(t, fault) {
			continue
		}
		t.session.isFaulted, lastFault = true, fault
		fault.SessionCount++
		if trigger := t.findTrigger(); trigger != nil && c.isDuring(fault, trigger.SendTime, t.getEndTime(trigger.Exchange)) {
			fault.PendingHandoffCount++
		}
	}
	if lastFault != nil && t.session.Failure != nil {
		lastFault.FailedSessionCount++
		if t.session.Failure.Cause == history.CauseTimeout {
			lastFault.TimeoutCount++
		}
	}
}

// getEndTime returns when exchange was answered or abandoned.
func (t *trace) getEndTime(exchange *history.Exchange) time.Duration {
	if exchange.IsAnswered() {
		return exchange.SendTime + exchange.Latency
	}
	return t.CloseTime
}

// isDestroyedAfter reports whether fault is the loss of a machine, with its
// evidence, after offset.
func (c *checker) isDestroyedAfter(fault *FaultReport, offset time.Duration) bool {
	return fault.Action == history.ActionDestroy && c.isDuring(fault, offset, neverDurable)
}

// isLogDestroyedAfter reports whether a capture node that matches was destroyed
// after offset.
func (c *checker) isLogDestroyedAfter(offset time.Duration, matches func(history.Node) bool) bool {
	return c.findFault(func(fault *FaultReport) bool {
		return c.isDestroyedAfter(fault, offset) && slices.ContainsFunc(c.manifest.Nodes, func(node history.Node) bool {
			return node.Role == workload.RoleLog && slices.Contains(fault.Nodes, node.Name) && matches(node)
		})
	}) != nil
}
