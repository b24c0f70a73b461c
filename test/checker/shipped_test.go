package checker_test

import (
	"testing"

	"decoysplice/internal/bench/history"
	"decoysplice/internal/lab/labtest"
)

func TestEveryFaultWithShippedSettings(t *testing.T) {
	t.Parallel()
	for name, flags := range map[string][]string{"listed": nil, "random": {"--random-faults=24"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			bench, binary := buildBench(t), labtest.Build(t)
			report, _ := runBench(t, bench, append([]string{"run", "testdata/shipped.yaml", "--binary", binary}, flags...)...)
			timeoutCount, checked := report.FailureCounts[history.CauseTimeout], report.Checked
			if countViolations(report)+timeoutCount != 0 || report.Capture.UnloggedAcknowledgedBytes != 0 || min(checked.StateReadCount, checked.HandoffCount) == 0 {
				t.Errorf("%d violations, %d timeouts and %d unlogged bytes after the checks %+v, expected none after some handoffs and reads of state",
					report.PromiseViolationCount, timeoutCount, report.Capture.UnloggedAcknowledgedBytes, checked)
			}
		})
	}
}
