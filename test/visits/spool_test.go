package visits

import (
	"fmt"
	"strings"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/monitor"
	"decoysplice/internal/lab"
)

// Some events are on the agent's disk at its crash, and the last ones only on the host.
func TestEventsSurviveTheCrashOfAnAgentThatCannotLog(t *testing.T) {
	testenv.RequireRoot(t)
	c := startCluster(t, lab.Options{AgentCount: 1, CheapCounts: map[string]int{"ssh": 3}})
	deployment, err := c.LoadDeployment()
	testenv.RequireNoError(t, err)
	v := c.newVisitor(t, "ssh")
	v.expectOnce(trigger, triggerReply)
	for _, node := range deployment.Captures {
		rules := fmt.Sprintf("table inet partition { chain filter { type filter hook output priority 0; ip daddr %s drop; }; }", node.Address.Addr())
		testenv.RequireNoError(t, c.Command("agent-1", "nft", rules).Run())
	}
	shell := v.openClient()
	shell.expectLine("curl -s http://example.test/first; head -c 12M /dev/urandom > /tmp/large; echo done", "done")
	testenv.WaitUntil(t, "the agent has the file", func() bool {
		size, _ := monitor.SumGauge(c.RunCLI(t, "metrics", "agent-1"), "spool_bytes")
		return size > 12<<20
	})
	shell.expectLine("curl -s http://example.test/second; echo > /tmp/last; echo done", "done")
	testenv.RequireNoError(t, c.Kill("agent-1"))
	testenv.RequireNoError(t, c.Command("agent-1", "nft", "delete table inet partition").Run())
	testenv.RequireNoError(t, c.Restart("agent-1"))
	var events string
	testenv.WaitUntil(t, "the log has the last file", func() bool {
		events = string(c.RunCLI(t, "export", "cowrie"))
		return strings.Contains(events, `"destfile":"/tmp/last"`)
	})
	expectCounts(t, events, map[string]int{
		`"detail":"GET http://example.test/first"`: 1, `"detail":"GET http://example.test/second"`: 1, `"path":"/usr/bin/curl"`: 2, `"destfile":"/tmp/large"`: 1,
	})
	expectCounts(t, string(c.RunCLI(t, "export", "files", "--output", t.TempDir())), map[string]int{`"size":12582912`: 1, `"partial":true`: 0})
}
