package workload

import (
	"testing"

	"decoysplice/internal/base/testenv"
)

func TestScaledVisitsKeepTheirOwnSources(t *testing.T) {
	w, err := Load("../../../workloads/visits.yaml", Overrides{Scale: 1.5})
	testenv.RequireNoError(t, err)
	plans, sources := NewPlanner(w).ListEscalating(AllSessions), map[int]bool{}
	for _, plan := range plans {
		sources[plan.SourceRank] = true
	}
	if len(sources) != len(plans) {
		t.Errorf("%d sessions have %d sources, expected one each", len(plans), len(sources))
	}
}
