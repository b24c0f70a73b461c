package checker_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"decoysplice/internal/bench/checker"
	"decoysplice/internal/bench/runner"
	"decoysplice/internal/bench/workload"
	"decoysplice/internal/dataplane/namespace"
	"decoysplice/internal/lab/labtest"
)

const (
	faultWorkloadPath = "testdata/faults.yaml"
	// faultHoldTimeout lets handoffs commit on a loaded machine. It is below the workload's timeout_ms.
	faultHoldTimeout = "--hold-timeout=2s"
	// startDelay lets the labs of all hosts start on a loaded machine. A fault
	// that precedes their start finds no session.
	startDelay = 40 * time.Second
)

func runProgram(name string, arguments ...string) error {
	if output, err := exec.Command(name, arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s %v: %w\n%s", name, arguments, err, output)
	}
	return nil
}

func requireAllFaults(t *testing.T, report checker.Report) {
	t.Helper()
	const expectedNodeCount = 8
	nodeCount := 0
	for _, fault := range report.Faults {
		nodeCount += len(fault.Nodes)
		if fault.Role == workload.RoleProxy && fault.SessionCount == 0 {
			t.Errorf("no session was on the proxy: %+v", fault)
		}
	}
	if nodeCount != expectedNodeCount {
		t.Errorf("%d nodes had a fault, expected %d", nodeCount, expectedNodeCount)
	}
}

func TestEveryFaultOnOneHost(t *testing.T) {
	t.Parallel()
	report, _ := runBench(t, buildBench(t), "run", faultWorkloadPath, faultHoldTimeout, "--binary", labtest.Build(t))
	requireCleanReport(t, report)
	requireAllFaults(t, report)
}

func TestRandomFaults(t *testing.T) {
	t.Parallel()
	const faultCount = 24
	report, _ := runBench(t, buildBench(t), "run", faultWorkloadPath, faultHoldTimeout, "--binary", labtest.Build(t), "--duration=24s", "--random-faults", fmt.Sprint(faultCount))
	requireCleanReport(t, report)
	if len(report.Faults) != faultCount {
		t.Errorf("the report has %d faults, expected %d", len(report.Faults), faultCount)
	}
}

func TestSampledRunOnSeveralHosts(t *testing.T) {
	t.Parallel()
	bench, binary, root := buildBench(t), labtest.Build(t), t.TempDir()
	prepared := filepath.Join(root, "prepared")
	if err := runProgram(bench, "prepare", faultWorkloadPath, prepared, faultHoldTimeout, "--sample-share=0.5", "--switches=2", "--host=10.9.0.1", "--host=10.9.0.2", "--host=10.9.0.3"); err != nil {
		t.Fatal(err)
	}
	_, hosts := labtest.CreateHosts(t, 3)
	startTime := fmt.Sprint(time.Now().Add(startDelay).Unix())
	var group errgroup.Group
	for index, host := range hosts {
		directory := filepath.Join(root, fmt.Sprint(index))
		group.Go(func() error {
			for _, argv := range [][]string{
				{"cp", "-a", prepared, directory},
				{bench, "host", directory, "--index", fmt.Sprint(index), "--start-time", startTime, "--binary", binary},
				{bench, "reduce", directory},
			} {
				if err := namespace.Run(host, func() error { return runProgram(argv[0], argv[1:]...) }); err != nil {
					return err
				}
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		t.Fatal(err)
	}
	report, _ := runBench(t, bench, "check", root)
	requireCleanReport(t, report)
	requireAllFaults(t, report)
	if floor := report.NetworkFloor; floor.Count <= floor.LostCount {
		t.Errorf("the network floor is %+v, expected most probes to return", floor)
	}

	if err := runProgram(bench, "reduce", filepath.Join(root, "0"), "--selections", root); err != nil {
		t.Fatal(err)
	}
	if selected, _ := runBench(t, bench, "check", root); selected.Checked != report.Checked || countViolations(selected) != 0 {
		t.Errorf("after a second reduction the checks cover %+v, expected %+v and no violation", selected.Checked, report.Checked)
	}

	if err := os.RemoveAll(filepath.Join(root, "2", runner.EvidenceDirectoryName)); err != nil {
		t.Fatal(err)
	}
	partial, _ := runBench(t, bench, "check", root)
	if !hasCause(partial.InvalidReasons, "is missing") {
		t.Error("a run without one host's evidence is not reported as incomplete")
	}
}
