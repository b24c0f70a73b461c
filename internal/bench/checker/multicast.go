package checker

import (
	"maps"
	"slices"

	"decoysplice/internal/bench/workload"
)

// checkMulticast reports a script whose risky commands are not voted on at all.
// One command may miss its voters under load, which only three_decoy_share counts.
func (c *checker) checkMulticast() {
	const minimumUnvotedCount = 5
	riskyCounts, unvoted := map[string]int{}, map[string][]*trace{}
	for _, s := range c.sessions {
		t := s.getMainTrace()
		for _, command := range t.commands {
			if !command.step.Risky || command.owner == nil || command.isAnsweredByFull() || t.firstFault != nil || !c.isBetweenFaults(command.SendTime) {
				continue
			}
			riskyCounts[s.Script]++
			if !slices.ContainsFunc(t.legs, func(l *leg) bool {
				return l != command.owner && l.Tier == workload.RoleCheap && command.index < len(l.Commands)
			}) {
				unvoted[s.Script] = append(unvoted[s.Script], t)
			}
		}
	}
	for _, script := range slices.Sorted(maps.Keys(unvoted)) {
		if count := len(unvoted[script]); count >= minimumUnvotedCount && count == riskyCounts[script] {
			c.addViolation(unvoted[script][0], PromiseVote, "risky commands are not multicast", "none of the %d of script %s reached a second decoy", count, script)
		}
	}
}
