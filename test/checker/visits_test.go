package checker_test

import (
	"testing"

	"decoysplice/internal/lab/labtest"

	"decoysplice/internal/bench/history"
	"decoysplice/internal/bench/workload"
)

func TestVisitsKeepTheirStateThroughFaults(t *testing.T) {
	t.Parallel()
	report := runVisits(t, buildBench(t), labtest.Build(t))
	requireCleanReport(t, report)
	if report.Checked.StateReadCount == 0 || report.FailureCounts[history.CauseGenerator] != 0 {
		t.Errorf("state was read %d times and the failures are %v, expected reads and no generator failure", report.Checked.StateReadCount, report.FailureCounts)
	}
	for _, fault := range report.Faults {
		if fault.SessionCount == 0 {
			t.Errorf("no session was on the nodes of fault %+v", fault.Fault)
		}
		if fault.Action == workload.FaultPause && 2*fault.FailedSessionCount > fault.SessionCount {
			t.Errorf("%d of %d sessions failed after the pause of their proxy, expected most to reattach their slots", fault.FailedSessionCount, fault.SessionCount)
		}
	}
}
