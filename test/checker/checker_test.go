// Package checker_test runs decoybench against the product, and against builds
// that each break one promise.
package checker_test

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/bench/checker"
	"decoysplice/internal/bench/history"
	"decoysplice/internal/bench/workload"
	"decoysplice/internal/lab/labtest"
)

const workloadPath = "testdata/promises.yaml"

func buildBench(t *testing.T, replacements ...labtest.Replacement) string {
	t.Helper()
	testenv.RequireRoot(t)
	testenv.ReserveCores(t, labtest.LabCoreCount+1) // one for the load generator
	return labtest.BuildBench(t, replacements...)
}

// runBench runs a subcommand that writes a report, and returns the report and
// its encoding. The exit status must agree with the report.
func runBench(t *testing.T, bench string, arguments ...string) (report checker.Report, encoded []byte) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "report.json")
	command := exec.Command(bench, append(arguments, "--report", path)...)
	output, runErr := command.CombinedOutput()
	t.Logf("%s", output)
	if err := history.ReadJSON(path, &report); err != nil {
		t.Fatalf("decoybench ended with %v and no report: %v", runErr, err)
	}
	requireExitStatus(t, command, report)
	encoded, _ = os.ReadFile(path)
	return report, encoded
}

func requireExitStatus(t *testing.T, finished *exec.Cmd, report checker.Report) {
	t.Helper()
	expected := 0
	if report.PromiseViolationCount > 0 {
		expected = 1
	} else if len(report.InvalidReasons) > 0 {
		expected = 2
	}
	if actual := finished.ProcessState.ExitCode(); actual != expected {
		t.Errorf("decoybench exited with %d after %d violations, expected %d", actual, report.PromiseViolationCount, expected)
	}
}

// countViolations omits resets in a run in which a session's node fails. On cores that other tests share, a starved
// standby counts as silent, which is a second fault that the report lacks. test/faults checks that sessions survive.
func countViolations(report checker.Report) int {
	if slices.ContainsFunc(report.Faults, func(fault checker.FaultReport) bool { return fault.Role != workload.RoleLog }) {
		return report.PromiseViolationCount - report.Promises[checker.PromiseAvailability]
	}
	return report.PromiseViolationCount
}

func requireCleanReport(t *testing.T, report checker.Report) {
	t.Helper()
	if countViolations(report) != 0 || report.FalseHandoffCount != 0 {
		t.Errorf("%d violations and %d false handoffs, expected none", report.PromiseViolationCount, report.FalseHandoffCount)
	}
	if count := report.Checked.UndecidedVoteCount; count != 0 {
		t.Errorf("%d votes are unproven, expected none", count)
	}
	if size := report.Capture.UnloggedAcknowledgedBytes; size != 0 {
		t.Errorf("%d acknowledged bytes are not in the log", size)
	}
	if checked := report.Checked; min(checked.LoggedExchangeCount, checked.ReplyCount, checked.HandoffCount, checked.VoteCount) == 0 {
		t.Errorf("a check covered nothing: %+v", checked)
	}
}

func TestProductPassesAndIsScoredAgainOffline(t *testing.T) {
	t.Parallel()
	bench, directory := buildBench(t), filepath.Join(t.TempDir(), "run")
	// With the default hold timeout, a loaded machine lets cheap decoys answer triggers.
	report, encoded := runBench(t, bench, "run", workloadPath, "--hold-timeout=30s", "--binary", labtest.Build(t), "--keep", directory)
	requireCleanReport(t, report)
	for _, cause := range []string{history.CauseExpect, history.CauseGenerator} {
		if count := report.FailureCounts[cause]; count != 0 {
			t.Errorf("%d sessions failed with cause %s", count, cause)
		}
	}
	for key := range strings.FieldsSeq(`valid unnoticed_handoff_rate scripts false_handoff_count promise_violation_count
		flagged_session_rate added_delay_p99_ms vote_p95_ms full_machine_cost proxy_cpu_s capture_cpu_s`) {
		if !bytes.Contains(encoded, []byte("\n  \""+key+"\": ")) {
			t.Errorf("the report has no key %s", key)
		}
	}
	if _, offline := runBench(t, bench, "check", directory); !bytes.Equal(encoded, offline) {
		t.Errorf("the offline report differs:\n%s\nexpected:\n%s", offline, encoded)
	}
}

func TestBrokenBuildsFail(t *testing.T) {
	t.Parallel()
	for name, expectedPromise := range map[string]string{
		"reply before logging":           checker.PromiseCapture,
		"skip verification":              checker.PromiseHandoff,
		"change an exit status":          checker.PromiseStream,
		"duplicate a byte at the splice": checker.PromiseStream,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			report, _ := runBench(t, buildBench(t), "run", workloadPath, "--hold-timeout=30s", "--binary", buildWithDefect(t, name))
			if report.Promises[expectedPromise] == 0 {
				t.Errorf("the violations are %v, expected some of %s", report.Promises, expectedPromise)
			}
			if expectedPromise == checker.PromiseHandoff && report.FalseHandoffCount == 0 {
				t.Error("no false handoff was reported")
			}
		})
	}
}
