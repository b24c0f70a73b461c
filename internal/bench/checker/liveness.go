package checker

import (
	"slices"
	"time"

	"decoysplice/internal/bench/history"
	"decoysplice/internal/bench/workload"
)

// recoveryTimeout is how long after a fault a session may lack a standby, so that another fault can reset it.
const recoveryTimeout = 10 * time.Second

// switchRole occurs only in external faults.
const switchRole = "switch"

// checkAvailability judges the failure of s. An overload excuses only that of a connection which was not admitted.
func (c *checker) checkAvailability(s *session) {
	if s.Failure == nil {
		return
	}
	switch t := s.traces[s.Failure.ConnectionIndex]; s.Failure.Cause {
	case history.CauseTimeout:
		c.checkLiveness(t)
	case history.CauseReset:
		c.checkReset(t)
	}
}

// checkLiveness checks that a client gets a reply or a reset once all faults have ended.
// TCP's backoff can extend a wait by as long as the faults took of it.
func (c *checker) checkLiveness(t *trace) {
	if len(t.Exchanges) == 0 || t.hasPendingInjectedDelay() {
		return
	}
	failure, last := t.session.Failure, &t.Exchanges[len(t.Exchanges)-1]
	// The client's timeout starts before it sends, and an upload may have stalled before its last write.
	startTime := min(last.SendTime, t.CloseTime-failure.Timeout)
	healthyTime := startTime
	for index := range c.report.Faults {
		if fault := &c.report.Faults[index]; c.isDuring(fault, startTime, t.CloseTime) {
			healthyTime = max(healthyTime, workload.ConvertSeconds(fault.EndSeconds))
		}
	}
	timeout := history.HangTimeout
	if !t.IsAdmitted() && len(t.log.owners) == 0 {
		timeout = history.GreetingHangTimeout
	}
	if wait := t.CloseTime - healthyTime; !last.IsAnswered() && wait >= timeout+healthyTime-startTime {
		c.addViolation(t, PromiseStream, "a client hung on a healthy cluster", "no reply or reset for %s: %s", wait.Round(time.Millisecond), failure.Detail)
	}
}

// checkReset permits the resets that docs/guarantees.md lists as limits.
func (c *checker) checkReset(t *trace) {
	var cause string
	switch isLoggedIn := t.isLoggedIn(); {
	case c.findFault(func(fault *FaultReport) bool {
		return c.isProxyInFault(t, fault) && (!isLoggedIn || c.mayLackStandby(t, fault)) || c.isSlotInFault(t, fault)
	}) != nil:
		return
	case isLoggedIn:
		cause = "a session was reset after its login"
	case c.hasLostOtherMachine(t, t.CloseTime):
		cause = "a visit was lost with its full machine"
	case t.IsAdmitted():
		cause = "an admitted connection was reset before its login"
	default:
		return
	}
	c.addViolation(t, PromiseAvailability, cause, "%s", t.session.Failure.Detail)
}

// isLoggedIn reports whether the server has accepted a login of t, or has answered a command that needs none.
func (t *trace) isLoggedIn() bool {
	return slices.ContainsFunc(t.Exchanges, func(e history.Exchange) bool {
		return e.IsAnswered() && (e.Kind == history.KindCommand || e.Kind == history.KindLogin && t.session.script.FlatSteps[e.StepIndex].Login == workload.LoginValid)
	})
}

// mayLackStandby reports whether another proxy, or a switch, was out of service near fault, which is of the proxy of t.
func (c *checker) mayLackStandby(t *trace, fault *FaultReport) bool {
	proxyCount := 0
	for _, node := range c.manifest.Nodes {
		if node.Role == workload.RoleProxy && slices.Contains(fault.Nodes, node.Name) {
			proxyCount++
		}
	}
	startTime := workload.ConvertSeconds(fault.StartSeconds)
	return proxyCount > 1 || fault.roles[switchRole] || c.findFault(func(other *FaultReport) bool {
		endTime := workload.ConvertSeconds(max(other.EndSeconds, other.RestartSeconds))
		return other != fault && other.isOutage() && (other.roles[workload.RoleProxy] || other.roles[switchRole]) &&
			workload.ConvertSeconds(other.StartSeconds) <= t.CloseTime && endTime+recoveryTimeout >= startTime
	}) != nil
}

// isSlotInFault reports whether fault hit the full machine of t, whose running programs no replay restores.
// Without server records, any full machine may be that one.
func (c *checker) isSlotInFault(t *trace, fault *FaultReport) bool {
	if !t.session.IsSelected(c.manifest) {
		return fault.isOutage() && (fault.roles[workload.RoleFull] || fault.roles[workload.RoleAgent]) && c.isDuring(fault, t.OpenTime, t.CloseTime)
	}
	return slices.ContainsFunc(t.log.owners, func(owner replicated[history.OwnerRecord]) bool {
		return fault.isOutage() && owner.record.Tier == workload.RoleFull && slices.Contains(fault.decoys, owner.record.Decoy) && c.isDuring(fault, t.OpenTime, t.CloseTime)
	})
}

// hasPendingInjectedDelay reports whether the workload itself held back a decoy's last reply.
func (t *trace) hasPendingInjectedDelay() bool {
	return slices.ContainsFunc(t.legs, func(l *leg) bool {
		return len(l.Commands) > 0 && l.Commands[len(l.Commands)-1].InjectedDelay >= history.HangTimeout
	})
}
