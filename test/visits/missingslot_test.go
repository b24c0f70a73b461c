package visits

import (
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/lab"
)

// The writer's former proxy is still a member of the visit, but supplies no other slot.
func TestLoginDuringAHostsStopKeepsTheSlotOfAMovedWriter(t *testing.T) {
	t.Parallel()
	c := startCluster(t, lab.Options{AgentCount: 1, FullCount: 1, CheapCounts: map[string]int{"ssh": 3}})
	v := c.newVisitor(t, "ssh")
	bystander := v.withSource(1)
	c.RunCLI(t, "drain", "proxy-2", "--wait")
	bystander.expectOnce("touch /tmp/f; "+trigger, triggerReply)
	writer := v.openClient()
	content := writer.runLine("head -c 9 /dev/urandom | base64 | tee /tmp/f")
	writer.expectLine(trigger, triggerReply)
	c.RunCLI(t, "drain", "proxy-2", "--undo")
	c.RunCLI(t, "drain", "proxy-1", "--wait")
	v.terminateNode("full-host-1")
	if v.runOnce("echo served") == "served" {
		t.Fatal("a login was served while the visit's host was stopped")
	}

	testenv.RequireNoError(t, c.Restart("full-host-1"))
	testenv.WaitUntil(t, "the host serves a saved visit", func() bool { return bystander.runOnce("pwd") == "/root" })
	v.expectOnce("cat /tmp/f", content)
}
