package checker_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/bench/checker"
)

// runVisits runs workloads/visits.yaml with timeouts that a busy machine meets. edits are pairs of old and new text.
func runVisits(t *testing.T, bench, binary string, edits ...string) checker.Report {
	t.Helper()
	path := filepath.Join(t.TempDir(), "visits.yaml")
	source, err := os.ReadFile("../../workloads/visits.yaml")
	testenv.RequireNoError(t, err)
	replacer := strings.NewReplacer(append(edits, "vote_deadline_ms: 120\n", "vote_deadline_ms: 15000\n")...)
	testenv.RequireNoError(t, os.WriteFile(path, []byte(replacer.Replace(string(source))), 0o600))
	report, _ := runBench(t, bench, "run", path, "--hold-timeout=5s", "--binary", binary)
	return report
}

func TestBuildThatRollsStateBackFails(t *testing.T) {
	t.Parallel()
	// Both hosts are killed, because placement can leave either without a session.
	report := runVisits(t, buildBench(t), buildWithDefect(t, "roll state back"), "action: kill, role: full,", "action: kill, role: full, count: 2,")
	if !hasCause(report.Violations, "rolled back in saved_clock") && !hasCause(report.Violations, "rolled back in background_job") {
		t.Errorf("the violations are %v, expected a replayed clock or a lost background job", report.Promises)
	}
}
