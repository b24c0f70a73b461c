package visits

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/lab"
)

func TestCloseDuringAHostsStopReportsNoLoss(t *testing.T) {
	t.Parallel()
	c := startCluster(t, lab.Options{ProxyCount: 1, AgentCount: 1, FullCount: 1, CheapCounts: map[string]int{"ssh": 3}})
	v := c.newVisitor(t, "ssh")
	v.expectOnce("echo content > /tmp/f; "+trigger, triggerReply)
	// The logins of a departed visit would wait for the host.
	v.openClient().expectLine("cat /tmp/f", "content")
	v.terminateNode("full-host-1")
	v.expectOnce("cat /tmp/f", closedLogin)
	v.waitForNodeLog("proxy-1", "refusing a connection of a visit")

	testenv.RequireNoError(t, c.Restart("full-host-1"))
	testenv.WaitUntil(t, "the visit has its file", func() bool { return v.runOnce("cat /tmp/f") == "content" })
	log, err := os.ReadFile(filepath.Join(c.Directory, lab.LogDirectoryName, "proxy-1.log"))
	testenv.RequireNoError(t, err)
	if expected := `cause="no available machine has the visit's writes`; !strings.Contains(string(log), expected) {
		t.Errorf("the proxy's log lacks %s:\n%s", expected, log)
	}
}
