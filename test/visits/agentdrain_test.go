package visits

import (
	"bufio"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/monitor"
	"decoysplice/internal/lab"
	"decoysplice/internal/lab/labtest"
)

// startDrain runs `drain --wait`.
func (c *cluster) startDrain(t *testing.T, name string) (waitForLine func(prefix string), waitForExit func() error) {
	drain := exec.CommandContext(t.Context(), c.Binary, "drain", name, "--wait", "--dir", c.Directory)
	output, err := drain.StdoutPipe()
	testenv.RequireNoError(t, err)
	testenv.RequireNoError(t, drain.Start())
	t.Cleanup(func() { _ = drain.Wait() }) // It runs after the context has killed the command.
	lines := bufio.NewScanner(output)
	return func(prefix string) {
		t.Helper()
		for !strings.HasPrefix(lines.Text(), prefix) {
			if !lines.Scan() {
				t.Fatalf("the drain ended without printing %q", prefix)
			}
		}
	}, drain.Wait
}

func TestAgentDrainWaitsForTheVisitsOfAStoppedHost(t *testing.T) {
	t.Parallel()
	c := startCluster(t, lab.Options{AgentCount: 1, ProxyCount: 1, FullCount: 1, CheapCounts: map[string]int{"ssh": 3}})
	v := c.newVisitor(t, "ssh")
	v.expectOnce("echo content > /tmp/f; "+trigger, triggerReply)
	v.waitForGauge("agent-1", "leases_active", 0)
	testenv.RequireNoError(t, c.Kill("full-host-1"))
	v.waitForGauge("agent-1", "slots_idle", 0)

	waitForLine, _ := c.startDrain(t, "agent-1")
	waitForLine("Full hosts that have not listed their visits: 1")
	testenv.RequireNoError(t, c.Restart("full-host-1"))
	waitForLine("Leases and idle visits on agent-1: 1")
}

func TestCellDrainWaitsForItsAgentsSlotsAndOwners(t *testing.T) {
	t.Parallel()
	testenv.ReserveCores(t, labtest.LabCoreCount)
	directory := t.TempDir()
	testenv.RequireNoError(t, lab.Generate(t.Context(), lab.Options{
		Directory: directory, CellCount: 2, ProxyCount: 2, CaptureCount: 4, AgentCount: 2, FullCount: 2, CheapCounts: map[string]int{"ssh": 2}, ReturnTTL: 5 * time.Second,
	}))
	// Each cell gets one full machine, and its own agents own its visits.
	for machine, cell := range map[string]string{"back-1": "cell-2", "back-2": "cell-2", "back-3": "cell-1"} {
		replaceInFile(t, filepath.Join(directory, config.FileName), machine+"\n  cell: shared", machine+"\n  cell: "+cell)
	}
	c := startDetachedLab(t, labtest.Build(t), directory, "start")
	v, leaving := c.newVisitor(t, "ssh"), c.findFullMachine(t, "full-host-2")
	c.RunCLI(t, "drain", "full-1")
	connected := v.openClient()
	token := connected.runLine(trigger + " > /dev/null; head -c 9 /dev/urandom | base64 | tee /tmp/f")
	c.RunCLI(t, "drain", "full-1", "--undo")
	c.RunCLI(t, "drain", "proxy-2", "--wait")

	waitForLine, waitForExit := c.startDrain(t, "cell-2")
	waitForLine("Leases and idle visits on " + leaving.agent + ": 1")
	for index := range 4 {
		v.withSource(1+index).expectOnce(trigger, triggerReply)
	}
	if count, err := monitor.SumGauge(c.RunCLI(t, "metrics", leaving.agent), "slots_idle"); err != nil || count > 0 {
		t.Errorf("the drained cell has got %v further slots (error: %v)", count, err)
	}
	connected.expectLine("cat /tmp/f", token)
	connected.logOut()
	waitForLine("Logins need the cell's owners")
	testenv.RequireNoError(t, waitForExit())
	for _, node := range c.readDeploymentFiles(t).Agents {
		if node.Cell == "cell-2" {
			testenv.RequireNoError(t, c.Kill(node.Name))
		}
	}
	for index := range 8 {
		v.withSource(10+index).expectOnce(trigger, triggerReply)
	}
}
