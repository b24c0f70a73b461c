package faults_test

import (
	"errors"
	"io"
	"net"
	"slices"
	"syscall"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/lab"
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

func TestCloseWaitsForTheLogUntilItsTimeout(t *testing.T) {
	t.Parallel()
	const revocationTimeout = time.Second
	c := startCluster(t, "smtp", lab.Options{})
	clients := c.startOnFirstProxy(1)
	c.waitForQuietCheckpoints(len(clients))
	testenv.RequireNoError(t, errors.Join(c.Kill("capture-1"), c.Kill("capture-2")))
	startTime := time.Now()
	sendFINs(t, clients)
	testenv.WaitUntil(t, "the proxy has acknowledged each FIN", func() bool {
		return c.runScript(lab.AttackerNamespace, "ss --tcp --no-header state fin-wait-1") == ""
	})
	if delay := time.Since(startTime); delay < revocationTimeout {
		t.Errorf("the FINs were acknowledged after %s without a durable record, expected at least %s", delay, revocationTimeout)
	}
	requireFINs(t, clients)
}

// stopFirstProxyWithoutLog returns when switch-1 has handled the exit of proxy-1.
func (c *cluster) stopFirstProxyWithoutLog() {
	for _, node := range c.deployment.Captures {
		c.cutPathFromFirstProxy(node.Name)
	}
	owner := c.nodes[slices.IndexFunc(c.nodes, func(node lab.Node) bool { return node.Name == "proxy-1" })]
	testenv.RequireNoError(c.t, syscall.Kill(owner.PID, syscall.SIGTERM))
	c.waitForExit(owner.Name)
	c.waitForLogLine("switch-1", `resetting the flows of a lost proxy" node=switch-1 proxy=proxy-1`)
}

func TestStoppingProxyWithoutTheLogRemovesItsCheckpoints(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "smtp", lab.Options{})
	clients := c.startOnFirstProxy(1)
	c.waitForQuietCheckpoints(len(clients))
	c.stopFirstProxyWithoutLog()
	requireFINs(t, clients)
	if c.countLogLines("proxy-2", takeoverMessage) > 0 {
		t.Fatal("proxy-2 ran a takeover, expected no checkpoint of a closed session")
	}
}

func TestStoppingProxyKeepsTheCheckpointsOfSilencedSessions(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "smtp", lab.Options{SwitchCount: 2})
	c.routeThroughSwitch(1)
	clients := c.startOnFirstProxy(1)
	c.waitForQuietCheckpoints(len(clients))
	c.stopFirstProxyWithoutLog()
	requireReplies(t, clients)
}
