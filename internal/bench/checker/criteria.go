package checker

import (
	"maps"
	"slices"

	"decoysplice/internal/bench/history"
	"decoysplice/internal/bench/workload"
)

// The values of Criterion.Verdict.
const (
	VerdictPass = "pass"
	VerdictFail = "FAIL"
	// VerdictNotMeasured is that of a criterion without samples, and that of the
	// added delay in a paced run.
	VerdictNotMeasured = "not measured"
)

// The values of Criterion.Relation.
const (
	atLeast = ">="
	atMost  = "<="
)

// Criterion is one pass criterion from the header of workloads/peak.yaml.
type Criterion struct {
	Name     string  `json:"name"`
	Value    float64 `json:"value"`
	Relation string  `json:"relation"`
	Limit    float64 `json:"limit"`
	Verdict  string  `json:"verdict"`
	// Subject names the script that Value describes, if it is one script's.
	Subject string `json:"subject,omitempty"`
}

func newCriterion(name string, value float64, relation string, limit float64, isMeasured bool) Criterion {
	criterion := Criterion{Name: name, Value: value, Relation: relation, Limit: limit, Verdict: VerdictPass}
	if !isMeasured {
		criterion.Verdict = VerdictNotMeasured
	} else if (relation == atLeast && value < limit) || (relation == atMost && value > limit) {
		criterion.Verdict = VerdictFail
	}
	return criterion
}

func (c *checker) evaluateCriteria() {
	const floorMarginMS, addedDelayLimitMS = 5, 20
	r := c.report
	hasVotes := r.Votes.Latency.Count > 0
	r.Criteria = []Criterion{
		newCriterion("unnoticed_handoff_rate", r.UnnoticedRate, atLeast, 0.995, r.EscalationCount > 0),
		r.evaluateWorstScript(),
		newCriterion("added_delay_p99_ms", r.AddedDelayP99MS, atMost, min(r.NetworkFloor.P99MS+floorMarginMS, addedDelayLimitMS), !r.Pacing && r.AddedDelay[groupOrdinary].Count > 0),
		newCriterion("vote_p95_ms", r.VoteP95MS, atMost, 150, hasVotes),
		newCriterion("three_decoy_share", r.Votes.ThreeDecoyShare, atLeast, 0.999, hasVotes),
		newCriterion("flagged_session_rate", r.FlaggedSessionRate, atMost, 0.001, r.SessionCount > 0),
		newCriterion("reset_without_fault_count", float64(c.countResetsWithoutFault()), atMost, 0, true),
		newCriterion("promise_violation_count", float64(r.PromiseViolationCount), atMost, 0, true),
	}
	r.Passed = r.Valid && !slices.ContainsFunc(r.Criteria, func(criterion Criterion) bool { return criterion.Verdict == VerdictFail })
}

func (r *Report) evaluateWorstScript() Criterion {
	worstName, worstRate := "", 0.0
	for _, name := range slices.Sorted(maps.Keys(r.Scripts)) {
		score := r.Scripts[name]
		if score.Handoff == workload.HandoffRequired && score.EscalationCount > 0 && (worstName == "" || score.UnnoticedRate < worstRate) {
			worstName, worstRate = name, score.UnnoticedRate
		}
	}
	criterion := newCriterion("worst_script_handoff_rate", worstRate, atLeast, 0.95, worstName != "")
	criterion.Subject = worstName
	return criterion
}

// countResetsWithoutFault covers all sessions with evidence that were live in
// the measured window.
func (c *checker) countResetsWithoutFault() (count int) {
	for _, s := range c.sessions {
		if !s.isFaulted && s.Failure != nil && s.Failure.Cause == history.CauseReset && s.getMainTrace().CloseTime >= c.workload.GetWindow().Start {
			count++
		}
	}
	return count
}
