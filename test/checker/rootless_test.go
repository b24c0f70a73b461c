package checker_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/bench/checker"
	"decoysplice/internal/bench/history"
	"decoysplice/internal/lab/labtest"
)

func TestBenchmarkRunsWithoutRoot(t *testing.T) {
	t.Parallel()
	const userID = 54321
	bench, directory := buildBench(t), filepath.Dir(labtest.Build(t))
	testenv.RequireNoError(t, exec.Command("install", bench, workloadPath, directory).Run())
	testenv.RequireNoError(t, os.Chown(directory, userID, userID))

	command := exec.CommandContext(t.Context(), filepath.Join(directory, filepath.Base(bench)),
		"run", filepath.Base(workloadPath), "--hold-timeout=30s", "--report=report.json")
	command.Dir, command.Env = directory, append(os.Environ(), "HOME="+directory, "TMPDIR="+directory)
	command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: userID, Gid: userID}}
	output, err := command.CombinedOutput()
	t.Logf("decoybench ended with %v:\n%s", err, output)
	var report checker.Report
	testenv.RequireNoError(t, history.ReadJSON(filepath.Join(directory, "report.json"), &report))
	requireExitStatus(t, command, report)
	requireCleanReport(t, report)
}
