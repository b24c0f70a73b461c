package faults_test

import (
	"bytes"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/vishvananda/netlink"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/dataplane/namespace"
	"decoysplice/internal/lab"
)

// routeThroughSwitch makes the upstream router send all IPv4 flows to one switch.
func (c *cluster) routeThroughSwitch(switchNumber int) {
	c.runScript(lab.InternetNamespace, fmt.Sprint("ip route replace 100.64.0.0/16 via 10.202.0.", 2+4*switchNumber))
}

// dropPackets drops the incoming packets of a namespace that match expression, until heal is called.
func (c *cluster) dropPackets(namespaceName, expression string) (heal func()) {
	c.runScript(namespaceName, fmt.Sprintf("nft 'table inet partition { chain filter { type filter hook input priority 0; %s drop; }; }'", expression))
	return func() { c.runScript(namespaceName, "nft delete table inet partition") }
}

func (c *cluster) cutPathFromFirstProxy(receiver string) (heal func()) {
	node, _ := c.deployment.FindNode("proxy-1")
	return c.dropPackets(receiver, fmt.Sprint("ip saddr ", node.Address.Addr()))
}

// waitForFirstProxy returns when switchCount switches report health for it.
func (c *cluster) waitForFirstProxy(health string, switchCount int) {
	const proxyName = "proxy-1"
	pattern := regexp.MustCompile(`(?m)^` + proxyName + ` .* ` + health)
	testenv.WaitUntil(c.t, fmt.Sprint(proxyName, " is ", health, " on ", switchCount, " switches"), func() bool {
		return len(pattern.FindAll(c.RunCLI(c.t, "flows"), -1)) == switchCount
	})
}

// startSilentClients starts sessions on proxy-1 whose clients send no keepalive,
// and returns when each has a checkpoint.
func (c *cluster) startSilentClients(count int) []*client {
	clients := c.startOnFirstProxy(count)
	c.silenceClients(clients)
	c.waitForCheckpoints(len(clients))
	return clients
}

// silenceClients returns once clients, which are on proxy-1, will send neither a keepalive nor a delayed ACK.
func (c *cluster) silenceClients(clients []*client) {
	for _, started := range clients {
		testenv.RequireNoError(c.t, started.Conn.(*net.TCPConn).SetKeepAlive(false))
	}
	testenv.WaitUntil(c.t, "all replies are acknowledged", func() bool {
		return !strings.Contains(c.runScript("proxy-1", "ss --tcp --info --numeric src 100.64.0.0/16"), "unacked:")
	})
}

func (c *cluster) waitForCheckpoints(count int) {
	testenv.WaitUntil(c.t, "all sessions have a checkpoint", func() bool { return c.readProxyGauge("proxy-1", "sessions_checkpointed") == count })
}

func (c *cluster) rebootSwitch() {
	const name = "switch-1"
	testenv.RequireNoError(c.t, c.Kill(name))
	testenv.RequireNoError(c.t, namespace.Run(c.openNamespace(name), func() error { return netlink.ConntrackTableFlush(netlink.ConntrackTable) }))
	testenv.RequireNoError(c.t, c.Restart(name))
	c.RunCLI(c.t, "health", name, "--wait", "1m")
}

func (c *cluster) countEndedSessions() int {
	return bytes.Count(c.RunCLI(c.t, "sessions", "list", "--json"), []byte(`"end_time"`))
}

func requireReplies(t *testing.T, clients []*client) {
	t.Helper()
	runConcurrently(t, len(clients), func(index int) error { return clients[index].runExchanges(recipient) })
}

// requireOutputAfter runs fault while each client waits for the reply to an
// acknowledged command, so that only the proxy has anything to send.
func (c *cluster) requireOutputAfter(clients []*client, x exchange, fault func()) {
	heal := c.dropPackets(lab.AttackerNamespace, "tcp flags psh")
	for _, waiting := range clients {
		testenv.RequireNoError(c.t, waiting.sendCommand(x))
	}
	testenv.WaitUntil(c.t, "all commands are acknowledged", func() bool {
		return !regexp.MustCompile(`unacked:`).MatchString(c.runScript(lab.AttackerNamespace, "ss --tcp --info --numeric"))
	})
	fault()
	heal()
	runConcurrently(c.t, len(clients), func(index int) error { return clients[index].readReply(x) })
}

func TestPartialPartitionLeavesOneOwner(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "smtp", lab.Options{SwitchCount: 2})
	c.routeThroughSwitch(1)
	clients := c.startSilentClients(10)
	c.routeThroughSwitch(2)
	requireReplies(t, clients)
	c.waitForCheckpoints(len(clients))

	// A switch that no longer carries the flows must not move or end them.
	stopLoad, heal := keepBusy(t, clients[:10], 100*time.Millisecond), c.cutPathFromFirstProxy("switch-1")
	c.waitForFirstProxy("dead", 1)
	heal()
	c.waitForFirstProxy("ready", 2)
	requireReplies(t, clients[10:])
	if lostCount, endedCount, movedCount := stopLoad(), c.countEndedSessions(), c.readProxyGauge("proxy-2", "sessions_active"); lostCount+endedCount+movedCount > 0 {
		t.Fatalf("%d sessions were disconnected, %d are listed as ended and %d have moved, expected none", lostCount, endedCount, movedCount)
	}

	// The owner has released its standby when the other switch reports its loss.
	c.waitForCheckpoints(len(clients))
	testenv.RequireNoError(t, c.Kill("switch-2"))
	c.cutPathFromFirstProxy("proxy-2")
	requireReplies(t, clients)
	c.cutPathFromFirstProxy("switch-1")
	testenv.WaitUntil(t, "the switch has offered the flows again", func() bool { return c.countLogLines("switch-1", "resetting the flows of a lost proxy") == 2 })
	if movedCount := c.readProxyGauge("proxy-2", "sessions_active"); movedCount > 0 {
		t.Errorf("%d sessions run on the standby too", movedCount)
	}
	keepBusy(t, clients, 0)()
	c.checkHistories(clients...)
}

// takeoverMessage is logged only by a takeover. Its attributes are also in the report of a loss,
// which a proxy gets at its start if a switch has probed it earlier.
const takeoverMessage = "took over the sessions of a lost proxy"

func (c *cluster) waitForLogLine(nodeName, text string) {
	testenv.WaitUntil(c.t, fmt.Sprintf("%s logs %q", nodeName, text), func() bool { return c.countLogLines(nodeName, text) > 0 })
}

func (c *cluster) countLogLines(nodeName, text string) int {
	content, err := os.ReadFile(filepath.Join(c.Directory, lab.LogDirectoryName, nodeName+".log"))
	testenv.RequireNoError(c.t, err)
	return bytes.Count(content, []byte(text))
}

func TestFlowsSurviveASwitchThatMissesAMove(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "smtp", lab.Options{SwitchCount: 2})
	c.routeThroughSwitch(1)
	clients := c.startSilentClients(4)
	c.requireOutputAfter(clients, recipient, func() {
		testenv.RequireNoError(t, errors.Join(c.Partition("switch-1"), c.Kill("switch-1")))
		c.routeThroughSwitch(2)
	})

	c.RunCLI(t, "drain", "proxy-1")
	testenv.WaitUntil(t, "all sessions have moved", func() bool { return c.readProxyGauge("proxy-1", "sessions_active") == 0 })
	testenv.RequireNoError(t, errors.Join(c.Heal("switch-1"), c.Restart("switch-1")))
	c.RunCLI(t, "health", "switch-1", "--wait", "1m")
	testenv.WaitUntil(t, "no switch sends a flow to its former owner", func() bool {
		return !regexp.MustCompile(`:25 +proxy-1`).Match(c.RunCLI(t, "flows", "--connections"))
	})
	c.routeThroughSwitch(1)
	requireReplies(t, clients)
	c.checkHistories(clients...)

	// switch-2 does not see these flows end.
	for _, finished := range clients {
		finished.Close()
	}
	testenv.WaitUntil(t, "all sessions have ended", func() bool { return c.countEndedSessions() == len(clients) })
	c.RunCLI(t, "drain", "proxy-1", "--undo")
	c.RunCLI(t, "drain", "proxy-2", "--wait")
}

func TestFlowsSurviveTheRebootAndIsolationOfTheOnlySwitch(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "smtp", lab.Options{Steering: config.Steering{EvictionTimeout: 5 * time.Second}})
	// About half of these flows are not on the proxy of their bucket.
	clients := c.startSilentClients(10)
	c.rebootSwitch()
	requireReplies(t, clients)
	c.requireOutputAfter(clients, recipient, c.rebootSwitch)

	testenv.RequireNoError(t, c.Partition("switch-1"))
	c.waitForLogLine("switch-1", "flows of a lost proxy are still open")
	testenv.RequireNoError(t, c.Heal("switch-1"))
	c.waitForFirstProxy("ready", 1)
	requireReplies(t, clients)

	c.rebootSwitch()
	c.RunCLI(t, "drain", "proxy-1", "--wait")
	if count := c.readProxyGauge("proxy-2", "sessions_active"); count != len(clients) {
		t.Fatalf("%d of %d sessions have moved when the drain returns", count, len(clients))
	}
	testenv.RequireNoError(t, c.Kill("proxy-1"))
	requireReplies(t, clients)
	c.checkHistories(clients...)

	// The last output of a closed session needs a path too.
	c.requireOutputAfter(clients, exchange{"QUIT", "221 2.0.0 Bye"}, c.rebootSwitch)
}

func TestReadingClientsAreResetAfterRecovery(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "smtp", lab.Options{})

	// No process of the switch sees the proxy restart. Its standby restarts too, or it would continue the sessions.
	clients := c.startSilentClients(3)
	testenv.RequireNoError(t, errors.Join(c.Kill("switch-1"), c.Restart("proxy-1"), c.Restart("proxy-2")))
	c.waitForService()
	testenv.RequireNoError(t, c.Restart("switch-1"))
	requireDisconnects(t, clients)

	// No proxy can answer the first challenges.
	c.RunCLI(t, "health", "--wait", "1m")
	clients = c.startSilentClients(3)
	heal := c.dropPackets(lab.AttackerNamespace, "")
	testenv.RequireNoError(t, errors.Join(c.Kill("proxy-2"), c.Kill("proxy-1")))
	c.waitForLogLine("switch-1", "flows of a lost proxy are still open")
	heal()
	testenv.RequireNoError(t, c.Restart("proxy-2"))
	requireDisconnects(t, clients)
}

func TestLossOfAProxyWithoutFlowsIsLogged(t *testing.T) {
	t.Parallel()
	// Without checkpoints, the kernel closes each connection of a killed proxy at once.
	c := startCluster(t, "smtp", lab.Options{Sessions: config.Sessions{DisableTakeover: true}})
	clients := c.startOnFirstProxy(1)
	testenv.RequireNoError(t, errors.Join(c.Pause("switch-1"), c.Kill("proxy-1")))
	for _, lost := range clients {
		testenv.RequireNoError(t, errors.Join(lost.Conn.(*net.TCPConn).SetLinger(0), lost.Close()))
	}
	testenv.RequireNoError(t, c.Resume("switch-1"))
	testenv.WaitUntil(t, "the log has closed all sessions", func() bool { return c.countEndedSessions() == len(clients) })
}
