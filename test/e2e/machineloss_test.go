package e2e

import (
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/rules"
	"decoysplice/internal/lab"
)

// The only full machine shares the machine of proxy-1, and no replay reproduces the clients' values.
func TestSessionsKeepTheirStateWhenTheirProxyAndSlotAreCutOffTogether(t *testing.T) {
	t.Parallel()
	testenv.RequireRoot(t)
	c := startCluster(t, lab.Options{
		Rules: rules.DefaultFile, ReturnTTL: 10 * time.Minute, ProxyCount: 3, AgentCount: 3, FullCount: 1,
		CheapCounts: map[string]int{"ssh": 3, "postgres": 3, "mysql": 3},
	})
	defer func() {
		if t.Failed() {
			t.Logf("the events are:\n%s", c.RunCLI(t, "export", "cowrie"))
		}
	}()
	setDrains := func(flag string) {
		c.RunCLI(t, "drain", "proxy-2", flag)
		c.RunCLI(t, "drain", "proxy-3", flag)
	}
	applyAction := func(action lab.Action) {
		for _, node := range []string{"proxy-1", "capture-1", "agent-1"} {
			testenv.RequireNoError(t, c.InjectFault(action, node))
		}
	}
	setDrains("--wait")
	clients := c.startCountingClients(t)
	setDrains("--undo")
	testenv.WaitUntil(t, "all sessions have a checkpoint", func() bool { return c.readGauge(t, "proxy-1", "sessions_checkpointed") == len(clients) })
	applyAction("partition")
	for _, client := range clients {
		client.sendLine(client.increment)
	}
	testenv.WaitUntil(t, "other proxies have taken the sessions over", func() bool {
		return c.readGauge(t, "proxy-2", "sessions_active")+c.readGauge(t, "proxy-3", "sessions_active") == len(clients)
	})
	// proxy-1 still has its local link to the agent, and learns of the takeover before its successors get theirs.
	testenv.RequireNoError(t, c.InjectFault("heal", "proxy-1"))
	testenv.WaitUntil(t, "proxy-1 has no session", func() bool { return c.readGauge(t, "proxy-1", "sessions_active") == 0 })
	applyAction("heal")
	for _, client := range clients {
		client.expectCount("the partition", 2)
		client.sendLine(client.increment)
		client.expectCount("the return of the machine", 3)
	}
}
