package checker

import (
	"regexp"
	"slices"
	"time"

	"decoysplice/internal/bench/workload"
)

// resourceError matches the replies with which bash, PostgreSQL, MariaDB and
// Postfix refuse an input for lack of resources.
var resourceError = regexp.MustCompile(`(?im)Resource temporarily unavailable|out of memory|^45[12] `)

// checkState checks that a session saw one machine, whose state never went back.
// A journal cannot show that, because a replay matches although it lacks a
// background job's or another connection's writes. So the script reads them back.
func (c *checker) checkState(t *trace) {
	for _, command := range t.commands {
		if !command.IsAnswered() || !command.step.ReadsState && !t.hasLeftFullMachine(command) {
			continue
		}
		c.report.Checked.StateReadCount++
		if command.IsUnexpected && !t.session.hasResourceError() {
			c.addViolation(t, PromiseStream, "state was lost or rolled back in "+t.session.Script,
				"reply %.120q to %.80q does not match %q", command.Output, command.Command, command.step.Expect)
		}
	}
}

// hasLeftFullMachine reports whether t was on a full machine before the decoy
// that answered command.
func (t *trace) hasLeftFullMachine(command *command) bool {
	owners := t.log.owners[:t.log.countOwnersAt(command.Exchange)]
	for _, owner := range owners {
		if owner.record.Tier == workload.RoleFull && t.findLeg(owner.record) != t.findLeg(owners[len(owners)-1].record) {
			return true
		}
	}
	return false
}

// hasResourceError reports whether the attacker was told that an input had no effect.
func (s *session) hasResourceError() bool {
	return slices.ContainsFunc(s.traces, func(t *trace) bool {
		return slices.ContainsFunc(t.commands, func(sent *command) bool { return resourceError.MatchString(sent.Output) })
	})
}

// hasLostOtherMachine reports whether, by offset, a fault killed a full machine
// that served another connection of t's session but never t.
func (c *checker) hasLostOtherMachine(t *trace, offset time.Duration) bool {
	return c.findFault(func(fault *FaultReport) bool {
		wasOnKilledMachine := func(other *trace) bool {
			for _, owner := range other.log.owners {
				if owner.record.Tier == workload.RoleFull && slices.Contains(fault.decoys, owner.record.Decoy) && c.isDuring(fault, owner.record.AppendTime, offset) {
					return true
				}
			}
			return false
		}
		return fault.killsProcesses() && !wasOnKilledMachine(t) && slices.ContainsFunc(t.session.traces, wasOnKilledMachine)
	}) != nil
}
