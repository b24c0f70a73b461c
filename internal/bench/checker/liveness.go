package checker

import (
	"slices"
	"time"

	"decoysplice/internal/bench/history"
	"decoysplice/internal/bench/workload"
)

const (
	// hangTimeout is the shortest wait on a healthy cluster that counts as a hang.
	hangTimeout = 10 * time.Second
	// greetingHangTimeout replaces it before a connection's first output: an overloaded
	// proxy promises to refuse that connection after 10 s, which the refusal cannot precede.
	greetingHangTimeout = 15 * time.Second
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
	timeout := hangTimeout
	if t.Banner == "" && len(t.Exchanges) <= 2 && len(t.log.owners) == 0 {
		timeout = greetingHangTimeout
	}
	if wait := t.CloseTime - healthyTime; !last.IsAnswered() && wait >= timeout+healthyTime-last.SendTime {
		c.addViolation(t, PromiseStream, "a client hung on a healthy cluster", "no reply or reset for %s: %s", wait.Round(time.Millisecond), failure.Detail)
	}
}

// hasPendingInjectedDelay reports whether the workload itself held back a decoy's last reply.
func (t *trace) hasPendingInjectedDelay() bool {
	return slices.ContainsFunc(t.legs, func(l *leg) bool {
		return len(l.Commands) > 0 && l.Commands[len(l.Commands)-1].InjectedDelay >= hangTimeout
	})
}
