package checker

import (
	"slices"
	"time"

	"decoysplice/internal/bench/history"
	"decoysplice/internal/bench/workload"
)

// checkLiveness checks that a client gets a reply or a reset once all faults have ended.
// TCP's backoff can extend a wait by as long as the faults took of it.
func (c *checker) checkLiveness(t *trace) {
	failure := t.session.Failure
	if failure == nil || failure.Cause != history.CauseTimeout || len(t.Exchanges) == 0 || t.hasPendingInjectedDelay() {
		return
	}
	last := &t.Exchanges[len(t.Exchanges)-1]
	healthyTime := last.SendTime
	for index := range c.report.Faults {
		if fault := &c.report.Faults[index]; c.isDuring(fault, last.SendTime, t.CloseTime) {
			healthyTime = max(healthyTime, workload.ConvertSeconds(fault.EndSeconds))
		}
	}
	timeout := history.HangTimeout
	if t.Banner == "" && len(t.Exchanges) <= 2 && len(t.log.owners) == 0 {
		timeout = history.GreetingHangTimeout
	}
	if wait := t.CloseTime - healthyTime; !last.IsAnswered() && wait >= timeout+healthyTime-last.SendTime {
		c.addViolation(t, PromiseStream, "a client hung on a healthy cluster", "no reply or reset for %s: %s", wait.Round(time.Millisecond), failure.Detail)
	}
}

// hasPendingInjectedDelay reports whether the workload itself held back a decoy's last reply.
func (t *trace) hasPendingInjectedDelay() bool {
	return slices.ContainsFunc(t.legs, func(l *leg) bool {
		return len(l.Commands) > 0 && l.Commands[len(l.Commands)-1].InjectedDelay >= history.HangTimeout
	})
}
