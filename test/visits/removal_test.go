package visits

import (
	"errors"
	"os"
	"regexp"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/lab"
)

func TestLoginsSurviveAFailedAgentAfterTheRemovalOfAnother(t *testing.T) {
	t.Parallel()
	c := startCluster(t, lab.Options{AgentCount: 3, ProxyCount: 1, CheapCounts: map[string]int{"ssh": 9}})
	deployment, err := c.LoadDeployment()
	testenv.RequireNoError(t, err)
	v := c.newVisitor(t, "ssh")
	v.withSource(1).expectOnce("echo before", "before")

	// The match ends before the next key of the deployment.
	remaining := regexp.MustCompile(` *- name: agent-3\n(?: .*\n)*`).ReplaceAll(deployment.Source, nil)
	testenv.RequireNoError(t, errors.Join(c.Kill("agent-3"), os.WriteFile(deployment.Path, remaining, 0o600)))
	c.RunCLI(t, "config", "apply")
	v.waitForNodeLog("proxy-1", "owner=agent-2 visit_count=")
	testenv.RequireNoError(t, c.Kill("agent-2"))
	v.expectOnce("echo after", "after")
}
