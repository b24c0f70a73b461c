package checker

import (
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/bench/history"
)

func TestFailureCountsOnlyForLastFault(t *testing.T) {
	f := newFixture(t)
	f.session.Failure = &history.Failure{Cause: history.CauseTimeout}
	f.ExternalFaults = []history.Fault{
		{Nodes: []string{"proxy-1"}, StartSeconds: 2, EndSeconds: 2.5},
		{Nodes: []string{"proxy-1"}, StartSeconds: 3.5, EndSeconds: 3.5},
	}
	report, err := Check(f.Evidence, 0)
	testenv.RequireNoError(t, err)
	for index, expectedCount := range []int{0, 1} {
		if fault := report.Faults[index]; fault.SessionCount != 1 || fault.FailedSessionCount != expectedCount || fault.TimeoutCount != expectedCount {
			t.Errorf("fault %d has %d failed and %d timed out of %d sessions, expected %d of 1", index, fault.FailedSessionCount, fault.TimeoutCount, fault.SessionCount, expectedCount)
		}
	}
}
