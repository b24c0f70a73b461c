package checker_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/bench/checker"
)

// runVisits runs workloads/visits.yaml with timeouts that a busy machine meets.
func runVisits(t *testing.T, bench, binary string) checker.Report {
	t.Helper()
	path := filepath.Join(t.TempDir(), "visits.yaml")
	source, err := os.ReadFile("../../workloads/visits.yaml")
	testenv.RequireNoError(t, err)
	testenv.RequireNoError(t, os.WriteFile(path, bytes.Replace(source, []byte("vote_deadline_ms: 120"), []byte("vote_deadline_ms: 15000"), 1), 0o600))
	report, _ := runBench(t, bench, "run", path, "--hold-timeout=5s", "--binary", binary)
	return report
}

func TestBuildThatRollsStateBackFails(t *testing.T) {
	t.Parallel()
	report := runVisits(t, buildBench(t), buildWithDefect(t, "roll state back"))
	if !hasCause(report.Violations, "rolled back in saved_clock") && !hasCause(report.Violations, "rolled back in background_job") {
		t.Errorf("the violations are %v, expected a replayed clock or a lost background job", report.Promises)
	}
}
