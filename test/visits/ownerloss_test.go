package visits

import (
	"errors"
	"strings"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/lab"
)

func TestVisitOfASingleAgentOutlivesTheDisksOfItsOwners(t *testing.T) {
	t.Parallel()
	// The witnesses are switch-1 and controller-1.
	c := startCluster(t, lab.Options{AgentCount: 1, ProxyCount: 1, FullCount: 1, CheapCounts: map[string]int{"ssh": 3}})
	small := c.newVisitor(t, "ssh")
	large := small.withSource(1)
	small.expectOnce("echo content > /tmp/f", "")
	large.uploadWithSCP(strings.Repeat("uploaded\n", 5000), "/tmp/f")
	eraseNodes := func(names ...string) {
		for _, action := range []func(string) error{c.EraseDisk, c.Restart} {
			for _, name := range names {
				testenv.RequireNoError(t, action(name))
			}
		}
		c.RunCLI(t, "health", "--wait", "1m")
	}
	eraseNodes("agent-1")
	small.expectOnce("cat /tmp/f", "content")
	large.expectOnce("grep -c uploaded /tmp/f", "5000")

	t.Log("the proxy returns the records")
	eraseNodes("agent-1", "switch-1", "controller-1")
	small.expectOnce("cat /tmp/f", "content")
	small.withSource(2).expectOnce("echo content > /tmp/f; cat /tmp/f", "content")
}

func TestConfigApplyKeepsTheLastCopyOfTheLog(t *testing.T) {
	t.Parallel()
	c := startCluster(t, lab.Options{CaptureCount: 4, FullCount: 1, CheapCounts: map[string]int{"ssh": 3}})
	v := c.newVisitor(t, "ssh")
	testenv.RequireNoError(t, errors.Join(c.Kill("capture-3"), c.Kill("capture-4")))
	v.expectOnce("echo content", "content")
	removeHolders := func(f deploymentFiles) { f.Captures = f.Captures[2:] }
	output, _ := c.tryChange(t, removeHolders)
	expectContains(t, output, "may have the last copy of a record")

	testenv.RequireNoError(t, errors.Join(c.Restart("capture-3"), c.Restart("capture-4")))
	c.RunCLI(t, "capture", "retire", "capture-1")
	output, _ = c.tryChange(t, removeHolders)
	expectContains(t, output, `"capture-2"] would be removed`)
	c.RunCLI(t, "capture", "retire", "capture-2")
	c.applyChange(t, removeHolders)
	v.waitForExportedText("echo content", 1)
}
