package checker_test

import (
	"testing"

	"decoysplice/internal/lab/labtest"
)

func TestVisitsKeepTheirStateUnderFaultsWithShippedSettings(t *testing.T) {
	t.Parallel()
	report, _ := runBench(t, buildBench(t), "run", "testdata/visits.yaml", "--binary", labtest.Build(t))
	if countViolations(report)+report.FalseHandoffCount != 0 || report.Capture.UnloggedAcknowledgedBytes != 0 || report.Checked.StateReadCount == 0 {
		t.Errorf("%d violations and %d unlogged bytes after the checks %+v, expected none after some reads of state",
			report.PromiseViolationCount, report.Capture.UnloggedAcknowledgedBytes, report.Checked)
	}
}
