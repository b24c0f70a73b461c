package checker_test

import (
	"testing"

	"decoysplice/internal/lab/labtest"
)

func TestEachDefectIsReportedByItsCause(t *testing.T) {
	t.Parallel()
	for expectedCause, defectName := range map[string]string{
		"a client hung":             "drop a read",
		"state was lost":            "drop a write",
		"columns differ":            "rename a column",
		"without a matching replay": "corrupt an upload",
	} {
		t.Run(expectedCause, func(t *testing.T) {
			t.Parallel()
			if report, _ := runBench(t, buildBench(t), "run", "testdata/writes.yaml", "--binary", buildWithDefect(t, defectName)); !hasCause(report.Violations, expectedCause) {
				t.Errorf("the violations are %v, expected one with the cause %q", report.Promises, expectedCause)
			}
		})
	}
}

func TestRunThatSkipsAScriptIsInvalidWithoutAViolation(t *testing.T) {
	t.Parallel()
	report, _ := runBench(t, buildBench(t), "run", "testdata/writes.yaml", "--protocols=ssh", "--binary", labtest.Build(t))
	if report.PromiseViolationCount != 0 || report.Checked.StateReadCount == 0 || !hasCause(report.InvalidReasons, "scripts were skipped") {
		t.Errorf("%d violations after the checks %+v, expected none and an invalid run", report.PromiseViolationCount, report.Checked)
	}
}
