package checker_test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"decoysplice/internal/bench/history"
	"decoysplice/internal/bench/runner"
	"decoysplice/internal/dataplane/namespace"
	"decoysplice/internal/lab"
	"decoysplice/internal/lab/labtest"
)

// killHost kills the supervisor of the run in directory, which ends all its
// nodes at once, and the decoybench process.
func killHost(directory string, bench *exec.Cmd) error {
	cluster, err := lab.Open(filepath.Join(directory, runner.LabDirectoryName))
	if err != nil {
		return err
	}
	status, err := cluster.Status()
	if err != nil {
		return err
	}
	node, err := procfs.NewProc(status.Nodes[slices.IndexFunc(status.Nodes, func(node lab.Node) bool { return node.PID != 0 })].PID)
	if err != nil {
		return err
	}
	stat, err := node.Stat()
	if err != nil {
		return err
	}
	err = errors.Join(syscall.Kill(stat.PPID, syscall.SIGKILL), bench.Process.Kill())
	_ = bench.Wait() // It reports the signal.
	return err
}

func TestKilledHostRejoinsTheRun(t *testing.T) {
	t.Parallel()
	const killedIndex, killOffset, outageDuration = 2, 6 * time.Second, 2 * time.Second
	bench, binary, root := buildBench(t), labtest.Build(t), t.TempDir()
	prepared := filepath.Join(root, "prepared")
	if err := runProgram(bench, "prepare", faultWorkloadPath, prepared, faultHoldTimeout, "--duration=20s", "--random-faults=0",
		"--host=10.9.0.1=switch,controller,capture", "--host=10.9.0.2=proxy,capture,agent", "--host=10.9.0.3=proxy,capture,agent"); err != nil {
		t.Fatal(err)
	}
	_, hosts := labtest.CreateHosts(t, 3)
	startTime := time.Now().Add(startDelay).Truncate(time.Second)
	outage := history.Fault{Action: history.ActionPowerLoss, Machines: []string{"10.9.0.3"}}
	runHost := func(index int) error {
		directory := filepath.Join(root, fmt.Sprint(index))
		arguments := []string{"host", directory, "--index", fmt.Sprint(index), "--start-time", fmt.Sprint(startTime.Unix()),
			"--binary", binary, "--data-directory", directory + "-data"}
		if err := runProgram("cp", "-a", prepared, directory); err != nil {
			return err
		}
		if index == killedIndex {
			first := exec.CommandContext(t.Context(), bench, arguments...)
			if err := first.Start(); err != nil {
				return err
			}
			time.Sleep(time.Until(startTime))
			waitForFile(filepath.Join(directory, "observations.json"))
			time.Sleep(killOffset)
			outage.StartSeconds = time.Since(startTime).Seconds()
			if err := killHost(directory, first); err != nil {
				return err
			}
			time.Sleep(outageDuration)
			outage.EndSeconds = time.Since(startTime).Seconds()
		}
		if err := runProgram(bench, arguments...); err != nil {
			return err
		}
		return runProgram(bench, "reduce", directory)
	}
	var group errgroup.Group
	for index, host := range hosts {
		group.Go(func() error { return namespace.Run(host, func() error { return runHost(index) }) })
	}
	if err := group.Wait(); err != nil {
		t.Fatal(err)
	}
	faultsPath := filepath.Join(root, "faults.json")
	if err := history.WriteJSON(faultsPath, []history.Fault{outage}); err != nil {
		t.Fatal(err)
	}
	report, _ := runBench(t, bench, "check", root, "--faults", faultsPath)
	requireCleanReport(t, report)
	if report.Faults[0].SessionCount == 0 {
		t.Errorf("no session was on the host: %+v", report.Faults[0])
	}
}

func waitForFile(path string) {
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		if _, err := os.Stat(path); err == nil {
			return
		}
	}
}
