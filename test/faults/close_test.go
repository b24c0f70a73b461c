package faults_test

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/lab"
	"decoysplice/internal/lab/labtest"
)

func sendFINs(t *testing.T, clients []*client) {
	for _, closing := range clients {
		testenv.RequireNoError(t, closing.Conn.(*net.TCPConn).CloseWrite())
	}
}

func requireFINs(t *testing.T, clients []*client) {
	for _, closing := range clients {
		if line, err := closing.readLine(replyTimeout); !errors.Is(err, io.EOF) {
			t.Fatalf("the client received %q and the error %v, expected EOF", line, err)
		}
	}
}

func TestClosedSessionIsNotResumed(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "smtp", lab.Options{})
	clients := c.startOnFirstProxy(2)
	c.waitForQuietCheckpoints(len(clients)) // It adds two sessions, which stay open.
	sendFINs(t, clients)
	requireFINs(t, clients)
	testenv.RequireNoError(t, c.Kill("proxy-1"))
	c.waitForLogLine("proxy-2", takeoverMessage)
	if c.countLogLines("proxy-2", "taken_count=2 ") == 0 {
		t.Fatal("expected a takeover of exactly the 2 open sessions")
	}
	testenv.WaitUntil(t, "the log has closed the sessions", func() bool { return c.countEndedSessions() == len(clients) })
}

// The paused host keeps the reply due.
func TestHalfClosedSessionSurvivesItsProxy(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "smtp", lab.Options{Sessions: config.Sessions{FailoverTimeout: 5 * time.Minute, LeaseGracePeriod: 10 * time.Minute}})
	full := c.startSilentClients(1)[1]
	host := c.findHost(c.findSession(full).getOwner().Decoy)
	testenv.RequireNoError(t, errors.Join(c.Pause(host.Name), full.sendCommand(recipient)))
	sendFINs(t, []*client{full})
	testenv.WaitUntil(t, "the FIN is acknowledged", func() bool {
		return strings.Contains(c.runScript(lab.AttackerNamespace, "ss --tcp --numeric state fin-wait-2"), full.LocalAddr().String())
	})
	c.waitForCheckpoints(2)
	testenv.RequireNoError(t, c.Kill("proxy-1"))
	c.waitForLogLine("proxy-2", takeoverMessage)
	testenv.RequireNoError(t, errors.Join(c.Resume(host.Name), full.readReply(recipient)))
	requireFINs(t, []*client{full})
	c.checkHistories(full)
}

func TestCloseWaitsForTheStandbyAndNotForTheLog(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "smtp", lab.Options{Sessions: synchronousStandby})
	clients := c.startSilentClients(1)
	testenv.RequireNoError(t, errors.Join(c.Kill("capture-1"), c.Kill("capture-2"), c.Pause("proxy-2")))
	sendFINs(t, clients)
	if line, err := clients[0].readLine(time.Second); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("the client received %q and the error %v while its standby could resume the session", line, err)
	}
	if sockets := c.runScript(lab.AttackerNamespace, "ss --tcp --no-header state fin-wait-1"); strings.Count(sockets, c.service.Address.String()) != len(clients) {
		t.Errorf("expected %d sockets with an unacknowledged FIN:\n%s", len(clients), sockets)
	}
	testenv.RequireNoError(t, c.Resume("proxy-2"))
	requireFINs(t, clients)
}

// stopFirstProxyWithoutLog returns when proxy-1 has exited.
func (c *cluster) stopFirstProxyWithoutLog() {
	for _, node := range c.deployment.Captures {
		c.cutPathFromFirstProxy(node.Name)
	}
	c.stopFirstProxy()
}

// stopFirstProxy returns when proxy-1 has exited.
func (c *cluster) stopFirstProxy() {
	owner := c.nodes[slices.IndexFunc(c.nodes, func(node lab.Node) bool { return node.Name == "proxy-1" })]
	testenv.RequireNoError(c.t, syscall.Kill(owner.PID, syscall.SIGTERM))
	c.waitForExit(owner.Name)
}

func TestStoppingProxyGivesItsSessionsAway(t *testing.T) {
	t.Parallel()
	for _, switchCount := range []int{1, 2} {
		t.Run(fmt.Sprint(switchCount, " switches"), func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, "smtp", lab.Options{SwitchCount: switchCount})
			c.routeThroughSwitch(1)
			clients := c.startSilentClients(1)
			c.stopFirstProxyWithoutLog()
			requireReplies(t, clients)
		})
	}
}

func TestStoppingProxyLeavesItsSessionsToADrainedStandby(t *testing.T) {
	t.Parallel()
	for name, stop := range map[string]func(*cluster){"with the log": (*cluster).stopFirstProxy, "without the log": (*cluster).stopFirstProxyWithoutLog} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, "smtp", lab.Options{})
			clients := c.startSilentClients(1)
			c.RunCLI(t, "drain", "proxy-2", "--wait")
			stop(c)
			requireReplies(t, clients)
		})
	}
}

// The standby is stopping too, but still receives commits.
func TestStoppingProxyClosesTheSessionsThatItsStandbyRefuses(t *testing.T) {
	t.Parallel()
	c := startWithFailpoints(t, labtest.BuildWithFailpoints(t), lab.Options{})
	clients := c.startSilentClients(1)
	c.failpoints.Set("before-stop=proxy-2")
	defer c.failpoints.Clear("before-stop=proxy-2")
	standby := c.nodes[slices.IndexFunc(c.nodes, func(node lab.Node) bool { return node.Name == "proxy-2" })]
	testenv.RequireNoError(t, syscall.Kill(standby.PID, syscall.SIGTERM))
	c.waitForSuccessorAt("before-stop")
	c.stopFirstProxyWithoutLog()
	c.waitForLogLine("switch-1", `resetting the flows of a lost proxy" node=switch-1 proxy=proxy-1`)
	requireFINs(t, clients)
	if c.countLogLines("proxy-2", "took over the sessions") > 0 {
		t.Fatal("proxy-2 has resumed closed sessions")
	}
}
