package visits

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/monitor"
	"decoysplice/internal/lab"
)

func TestVisitsWithTwoAgentsAndAWitness(t *testing.T) {
	t.Parallel()
	// The only full machine is on agent-2.
	c := startCluster(t, lab.Options{FullCount: 1, CheapCounts: map[string]int{"ssh": 6, "modbus": 3}})
	v, modbus := c.newVisitor(t, "ssh"), c.newVisitor(t, "modbus")

	t.Log("the witness replaces a silent agent")
	testenv.RequireNoError(t, c.Pause("agent-1"))
	v.expectOnce("echo content > /tmp/f", "")
	v.expectOnce("cat /tmp/f", "content")
	testenv.RequireNoError(t, c.Resume("agent-1"))

	t.Log("a drain waits for the silent agent of a slot")
	c.RunCLI(t, "drain", "proxy-2", "--wait")
	shell := v.openClient()
	shell.expectLine("cat /tmp/f", "content")
	c.RunCLI(t, "drain", "proxy-2", "--undo")
	waitForResume := v.pauseNodes(8*time.Second, "agent-2")
	c.RunCLI(t, "drain", "proxy-1", "--wait")
	waitForResume()
	shell.expectLine("cat /tmp/f", "content")

	t.Log("a session that was taken over neither misses nor erases the write of another")
	moved := v.withSource(2).openClient()
	moved.expectLine("echo 1 >> /tmp/f; echo written", "written")
	c.RunCLI(t, "drain", "proxy-1", "--undo")
	testenv.WaitUntil(t, "both sessions have a checkpoint", func() bool {
		count, err := monitor.SumGauge(c.RunCLI(t, "metrics", "proxy-2"), "sessions_checkpointed")
		return err == nil && count == 2
	})
	testenv.RequireNoError(t, c.Kill("proxy-2"))
	moved.expectLine("cat /tmp/f", "1")
	moved.expectOnce("echo 2 >> /tmp/f", "")
	expected := "1\n2\n3"
	if reply := moved.runLine("echo 3 >> /tmp/f; wc -l < /tmp/f"); reply != "3" {
		expectClosed(t, reply)
		expected = "1\n2"
	}
	moved.expectOnce("cat /tmp/f", expected)
	testenv.RequireNoError(t, c.Restart("proxy-2"))
	c.RunCLI(t, "health", "--wait", "1m")

	t.Log("a new return_ttl applies at once, and does not run under a silent connection")
	const returnTTL = 4 * time.Second
	path := filepath.Join(c.Directory, config.FileName)
	settings, err := os.ReadFile(path)
	testenv.RequireNoError(t, err)
	testenv.RequireNoError(t, os.WriteFile(path, bytes.Replace(settings, []byte("return_ttl: 10m0s"), []byte("return_ttl: "+returnTTL.String()), 1), 0o600))
	c.RunCLI(t, "config", "apply")
	writer, silent := modbus.dial(1)[0], modbus.dial(1)[0]
	modbus.exchangeFrame(writer, "000100000006010600000007")
	writer.Close()
	departed := v.withSource(1)
	departed.expectOnce("echo content > /tmp/f; "+trigger, triggerReply)
	departed.waitUntilLogged(`"source":"`+departed.source.String(), `"end_time"`)
	time.Sleep(2 * returnTTL)
	expectContains(t, modbus.runMbpoll(), "[1]: \t7")
	expectContains(t, departed.runOnce("cat /tmp/f"), "No such file")
	silent.Close()
}
