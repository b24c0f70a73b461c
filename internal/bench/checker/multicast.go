package checker

import (
	"maps"
	"slices"

	"decoysplice/internal/bench/workload"
)

// checkMulticast reports a script that received a giveaway and never had a vote.
// Commands may miss their voters under load, which only three_decoy_share counts.
func (c *checker) checkMulticast() {
	const minimumUnvotedCount = 5
	riskyCounts, unvoted, hasGiveaway := map[string]int{}, map[string][]*trace{}, map[string]bool{}
	for _, s := range c.sessions {
		t := s.getMainTrace()
		for _, command := range t.commands {
			if !command.step.Risky || command.owner == nil || command.isAnsweredByFull() || t.firstFault != nil || !c.isBetweenFaults(command.SendTime) {
				continue
			}
			riskyCounts[s.Script]++
			hasGiveaway[s.Script] = hasGiveaway[s.Script] || c.findGiveaway(t, command, command.Output) != ""
			if !slices.ContainsFunc(t.legs, func(l *leg) bool {
				return l != command.owner && l.Tier == workload.RoleCheap && command.index < len(l.Commands)
			}) {
				unvoted[s.Script] = append(unvoted[s.Script], t)
			}
		}
	}
	for _, script := range slices.Sorted(maps.Keys(unvoted)) {
		if count := len(unvoted[script]); count >= minimumUnvotedCount && count == riskyCounts[script] && hasGiveaway[script] {
			c.addViolation(unvoted[script][0], PromiseVote, "risky commands are not multicast", "none of the %d of script %s reached a second decoy", count, script)
		}
	}
}
