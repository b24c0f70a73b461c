package visits

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/lab"
)

func TestIrreproducibleSessionKeepsItsWritesAcrossAMove(t *testing.T) {
	t.Parallel()
	c := startCluster(t, lab.Options{AgentCount: 1, FullCount: 1, CheapCounts: map[string]int{"ssh": 3}})
	v := c.newVisitor(t, "ssh")
	c.RunCLI(t, "drain", "proxy-2", "--wait")
	shell := v.openClient()
	shell.runLine(irreproducibleLine)
	shell.expectLine("echo first >> /tmp/f; echo written", "written")
	v.expectOnce("cat /tmp/f", "first")
	c.RunCLI(t, "drain", "proxy-2", "--undo")
	c.RunCLI(t, "drain", "proxy-1", "--wait")
	shell.expectLine("echo second >> /tmp/f; echo written", "written")
	shell.logOut()
	v.expectOnce("cat /tmp/f", "first\nsecond")
	v.waitForGauge("agent-1", "leases_active", 0)
	v.waitForGauge("agent-1", "slots_idle", 0)
}

func TestWriteSurvivesAnAgentThatFailsDuringItsSessionsClose(t *testing.T) {
	t.Parallel()
	v := startCluster(t, lab.Options{AgentCount: 1, ProxyCount: 1, FullCount: 1, CheapCounts: map[string]int{"ssh": 3}}).newVisitor(t, "ssh")
	connection := v.openMultiplexer()
	connection.runCommand("echo content > /tmp/f")
	for range 20 { // The follower catches up meanwhile.
		connection.runCommand("true")
	}
	testenv.RequireNoError(t, v.Pause("agent-1"))
	testenv.RequireNoError(t, connection.socket.CloseWrite())
	_ = connection.client.Wait() // It reports the proxy's close.
	for _, inject := range []func(string) error{v.Kill, v.Restart} {
		testenv.RequireNoError(t, errors.Join(inject("agent-1"), inject("full-host-1")))
	}
	v.expectOnce("cat /tmp/f", "content")
}

func TestDrainedProxyIsNotNeededForWritesThatHaveNoSlot(t *testing.T) {
	t.Parallel()
	c := startCluster(t, lab.Options{AgentCount: 1, FullCount: 1, CheapCounts: map[string]int{"ssh": 3}})
	v := c.newVisitor(t, "ssh")
	c.RunCLI(t, "drain", "proxy-2", "--wait")
	v.drainFullMachine()
	v.expectOnce("echo content > /tmp/f", "")
	c.RunCLI(t, "drain", "proxy-2", "--undo")
	c.RunCLI(t, "drain", "proxy-1", "--wait")
	testenv.RequireNoError(t, c.Kill("proxy-1"))
	v.expectOnce("cat /tmp/f", "content")
}

func TestSessionMovesAgainAfterJoiningTheSlotOfAnother(t *testing.T) {
	t.Parallel()
	c := startCluster(t, lab.Options{AgentCount: 1, FullCount: 1, CheapCounts: map[string]int{"ssh": 3}})
	v := c.newVisitor(t, "ssh")
	c.RunCLI(t, "drain", "proxy-2", "--wait")
	v.drainFullMachine()
	first := v.openClient()
	first.expectLine("pwd", "/root")
	c.RunCLI(t, "drain", "proxy-2", "--undo")
	c.RunCLI(t, "drain", "proxy-1", "--wait")
	second := v.openClient()
	second.expectLine("pwd", "/root")
	c.RunCLI(t, "drain", "full-1", "--undo")
	testenv.WaitUntil(t, "a slot is available", func() bool { return v.withSource(1).runOnce(trigger) == triggerReply })
	second.expectLine("echo content > /tmp/f; "+trigger, triggerReply)
	first.expectLine("cat /tmp/f", "content")
	c.RunCLI(t, "drain", "proxy-1", "--undo")
	c.RunCLI(t, "drain", "proxy-2", "--wait")
	first.expectLine("cat /tmp/f", "content")

	t.Log("sessions also move after return_ttl has become 0")
	path := filepath.Join(c.Directory, config.FileName)
	settings, err := os.ReadFile(path)
	testenv.RequireNoError(t, err)
	testenv.RequireNoError(t, os.WriteFile(path, bytes.Replace(settings, []byte("return_ttl: 10m0s"), []byte("return_ttl: 0s"), 1), 0o600))
	c.RunCLI(t, "config", "apply")
	c.RunCLI(t, "drain", "proxy-2", "--undo")
	c.RunCLI(t, "drain", "proxy-1")
	v.waitForGauge("proxy-1", "sessions_active", 0)
	first.expectLine("echo changed > /tmp/f; echo written", "written")
	second.expectLine("cat /tmp/f", "changed")
}
