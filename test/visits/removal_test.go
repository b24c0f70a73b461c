package visits

import (
	"errors"
	"os"
	"regexp"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/monitor"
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
	changed, err := c.LoadDeployment()
	testenv.RequireNoError(t, err)
	witness := changed.ListVisitOwners().Witness
	if count, err := monitor.SumGauge(c.RunCLI(t, "metrics", witness), "visit_owner_recovering"); count != 0 || err != nil {
		t.Fatalf("config apply has returned before %s has caught up (error: %v)", witness, err)
	}
	v.waitForNodeLog("proxy-1", "owner=agent-2 visit_count=")
	testenv.RequireNoError(t, c.Kill("agent-2"))
	v.expectOnce("echo after", "after")
}

func TestChangeThatWouldEndAConnectedVisitIsRefused(t *testing.T) {
	t.Parallel()
	c := startCluster(t, lab.Options{AgentCount: 3, FullCount: 2, CheapCounts: map[string]int{"ssh": 3}})
	v, used := c.newVisitor(t, "ssh"), c.findFullMachine(t, "full-host-1")
	c.RunCLI(t, "drain", "full-2")
	c.RunCLI(t, "drain", "proxy-2", "--wait")
	connected := v.openClient()
	// The output keeps the visit from being idle.
	token := connected.runLine("head -c 9 /dev/urandom | base64 | tee /tmp/f; until [ -e /tmp/stop ]; do date +%N | tee /tmp/g; sleep 0.1; done")
	c.RunCLI(t, "drain", "full-2", "--undo")
	renameDecoy := func(f deploymentFiles) { f.findDecoy("full-1").Name = "renamed" }
	for _, change := range []func(deploymentFiles){
		renameDecoy,
		func(f deploymentFiles) { f.Agents = f.Agents[1:] },
		func(f deploymentFiles) { f.Agents[0].Hosts[1].Port++ },
	} {
		output, _ := c.tryChange(t, change)
		expectContains(t, output, "would end the slots of full-1, and 1 have the only copy")
	}
	removeProxy := func(f deploymentFiles) { f.Proxies = f.Proxies[1:] }
	output, _ := c.tryChange(t, removeProxy)
	expectContains(t, output, "would remove proxy-1, which has 1 connections")
	c.RunCLI(t, "drain", "proxy-2", "--undo")
	c.RunCLI(t, "drain", "proxy-1", "--wait")
	c.applyChange(t, removeProxy)
	v.expectOnce("touch /tmp/stop", "")
	connected.logOut()
	c.waitForArchives(t, used.agent)
	c.applyChange(t, renameDecoy)
	v.expectOnce("cat /tmp/f", token)
}

func TestVisitOutlivesTheRemovalOfItsProtocolFromItsMachine(t *testing.T) {
	t.Parallel()
	testenv.RequireRoot(t)
	c := startCluster(t, lab.Options{AllServices: true, AgentCount: 3, FullCount: 2, CheapCounts: map[string]int{"ssh": 1}})
	v, used := c.newVisitor(t, "ssh"), c.findFullMachine(t, "full-host-1")
	c.RunCLI(t, "drain", "full-2")
	database := v.withService("postgres")
	database.expectOnce("CREATE TABLE t AS SELECT 7", "")
	v.expectOnce("echo kept > /tmp/f", "")
	v.withSource(1).expectOnce(trigger+" > /tmp/f", "")
	c.RunCLI(t, "drain", "full-2", "--undo")
	expectWrites := func() {
		v.expectOnce("cat /tmp/f", "kept")
		v.withSource(1).expectOnce("cat /tmp/f", triggerReply)
		database.expectOnce("TABLE t", "7")
	}
	c.applyChange(t, func(f deploymentFiles) { f.findDecoy("full-1").Protocols = []string{"postgres"} })
	expectWrites()
	c.waitForArchives(t, used.agent)
	v.terminateNode(used.host)
	testenv.RequireNoError(t, c.Restart(used.host))
	used.waitForHealth()
	expectWrites()
}
