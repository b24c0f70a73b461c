package visits

import (
	"bufio"
	"os/exec"
	"strings"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/lab"
)

func TestAgentDrainWaitsForTheVisitsOfAStoppedHost(t *testing.T) {
	t.Parallel()
	c := startCluster(t, lab.Options{AgentCount: 1, ProxyCount: 1, FullCount: 1, CheapCounts: map[string]int{"ssh": 3}})
	v := c.newVisitor(t, "ssh")
	v.expectOnce("echo content > /tmp/f; "+trigger, triggerReply)
	v.waitForGauge("agent-1", "leases_active", 0)
	testenv.RequireNoError(t, c.Kill("full-host-1"))
	v.waitForGauge("agent-1", "slots_idle", 0)

	drain := exec.CommandContext(t.Context(), c.Binary, "drain", "agent-1", "--wait", "--dir", c.Directory)
	output, err := drain.StdoutPipe()
	testenv.RequireNoError(t, err)
	testenv.RequireNoError(t, drain.Start())
	t.Cleanup(func() { _ = drain.Wait() }) // It runs after the context has killed the command.
	lines := bufio.NewScanner(output)
	waitForLine := func(prefix string) {
		t.Helper()
		for !strings.HasPrefix(lines.Text(), prefix) {
			if !lines.Scan() {
				t.Fatalf("the drain ended without printing %q", prefix)
			}
		}
	}
	waitForLine("Full hosts that have not listed their visits: 1")
	testenv.RequireNoError(t, c.Restart("full-host-1"))
	waitForLine("Leases and idle visits on agent-1: 1")
}
