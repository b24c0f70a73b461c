package visits

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/monitor"
	"decoysplice/internal/lab"
)

func (c *cluster) disconnectAgentFromLog(t *testing.T) (reconnect func()) {
	deployment, err := c.LoadDeployment()
	testenv.RequireNoError(t, err)
	for _, node := range deployment.Captures {
		rules := fmt.Sprintf("table inet partition { chain filter { type filter hook output priority 0; ip daddr %s drop; }; }", node.Address.Addr())
		testenv.RequireNoError(t, c.Command("agent-1", "nft", rules).Run())
	}
	return func() { testenv.RequireNoError(t, c.Command("agent-1", "nft", "delete table inet partition").Run()) }
}

// Some events are on the agent's disk at its crash, and the last ones only on the host.
func TestEventsSurviveTheCrashOfAnAgentThatCannotLog(t *testing.T) {
	testenv.RequireRoot(t)
	c := startCluster(t, lab.Options{AgentCount: 1, CheapCounts: map[string]int{"ssh": 3}})
	v := c.newVisitor(t, "ssh")
	v.expectOnce(trigger, triggerReply)
	reconnect := c.disconnectAgentFromLog(t)
	shell := v.openClient()
	shell.expectLine("curl -s http://example.test/first; head -c 12M /dev/urandom > /tmp/large; echo done", "done")
	testenv.WaitUntil(t, "the agent has the file", func() bool {
		size, _ := monitor.SumGauge(c.RunCLI(t, "metrics", "agent-1"), "spool_bytes")
		return size > 12<<20
	})
	shell.expectLine("curl -s http://example.test/second; echo > /tmp/last; echo done", "done")
	testenv.RequireNoError(t, c.Kill("agent-1"))
	reconnect()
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

func TestProgramsAndFilesSurviveTheirSpool(t *testing.T) {
	t.Parallel()
	testenv.RequireRoot(t)
	c := startCluster(t, lab.Options{AgentCount: 1, FullCount: 1, CheapCounts: map[string]int{"ssh": 3}})
	v := c.newVisitor(t, "ssh")
	v.expectOnce(trigger+"; echo > /tmp/logged", triggerReply)
	v.waitForExportedText(`"destfile":"/tmp/logged"`, 1)
	reconnect := c.disconnectAgentFromLog(t)
	waitUntilSpooled := func(path string) {
		v.expectOnce("echo > "+path+"; echo done", "done")
		testenv.WaitUntil(t, "the spool has "+path, func() bool {
			content, _ := os.ReadFile(filepath.Join(c.Directory, "data", "agent-1", "spool.db"))
			return bytes.Contains(content, []byte(`"path":"`+path+`"`))
		})
	}
	// The first report may be in a socket, which outlives the agent, and the last may lack its acknowledgement.
	for _, path := range []string{"/tmp/first", "/tmp/lost", "/tmp/last"} {
		waitUntilSpooled(path)
	}
	testenv.RequireNoError(t, c.EraseDisk("agent-1"))
	reconnect()
	testenv.RequireNoError(t, c.Restart("agent-1"))
	c.RunCLI(t, "health", "--wait", "1m")
	v.withSource(1).expectOnce(trigger+"; echo > /tmp/later", triggerReply)
	v.waitForExportedText(`"destfile":"/tmp/later"`, 1)
	expectedCounts := map[string]int{`"arguments":["factor","91"]`: 2, `"arguments":["bash","-c","echo \u003e /tmp/lost; echo done"]`: 1}
	for _, path := range []string{"/tmp/logged", "/tmp/first", "/tmp/lost", "/tmp/last"} {
		expectedCounts[`"destfile":"`+path+`"`] = 1
	}
	expectCounts(t, string(c.RunCLI(t, "export", "cowrie")), expectedCounts)
	expectCounts(t, string(c.RunCLI(t, "export", "cowrie", "--index", t.TempDir())), expectedCounts)
}

func TestDrainOfAnAgentWaitsForItsSpool(t *testing.T) {
	testenv.RequireRoot(t)
	c := startCluster(t, lab.Options{AgentCount: 1, CheapCounts: map[string]int{"ssh": 3}})
	path := filepath.Join(c.Directory, config.FileName)
	settings, err := os.ReadFile(path)
	testenv.RequireNoError(t, errors.Join(err, os.WriteFile(path, bytes.Replace(settings, []byte("return_ttl: 10m0s"), []byte("return_ttl: 0s"), 1), 0o600)))
	c.RunCLI(t, "config", "apply")
	shell := c.newVisitor(t, "ssh").openClient()
	shell.expectLine(trigger, triggerReply)
	reconnect := c.disconnectAgentFromLog(t)
	shell.expectLine("curl -s http://example.test/last; echo done", "done")
	shell.logOut()

	ctx, cancel := context.WithTimeout(t.Context(), clientTimeout)
	defer cancel()
	drain := exec.CommandContext(ctx, c.Binary, "drain", "agent-1", "--wait", "--dir", c.Directory)
	output, err := drain.StdoutPipe()
	testenv.RequireNoError(t, errors.Join(err, drain.Start()))
	for lines := bufio.NewScanner(output); !strings.HasPrefix(lines.Text(), "Bytes of events"); {
		if t.Log(lines.Text()); !lines.Scan() {
			t.Fatalf("the drain has ended with error %v, expected it to wait for the spool", drain.Wait())
		}
	}
	reconnect()
	testenv.RequireNoError(t, errors.Join(drain.Wait(), c.Kill("agent-1")))
	expectCounts(t, string(c.RunCLI(t, "export", "cowrie")), map[string]int{`"detail":"GET http://example.test/last"`: 1})
}
