package faults_test

import (
	"errors"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/lab"
	"decoysplice/internal/lab/labtest"
)

func TestSessionsContinueWithEveryControllerDown(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "smtp", lab.Options{})
	cheap, spliced := c.startSession(sender), c.startSession(sender, trigger)
	for _, controller := range c.deployment.Controllers {
		testenv.RequireNoError(t, c.Kill(controller.Name))
	}
	testenv.RequireNoError(t, cheap.runExchanges(risky, trigger, recipient))
	testenv.RequireNoError(t, spliced.runExchanges(recipient, trigger))
	c.checkHistories(cheap, spliced, c.startSession(sender, risky, trigger, recipient))

	testenv.RequireNoError(t, c.Kill("proxy-1"))
	c.waitForService()
	c.checkHistories(c.startSession(sender, risky, trigger, recipient))
}

func TestClusterRestartsAfterEveryNodeIsKilled(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "smtp", lab.Options{})
	clients := []*client{c.startSession(sender, risky, trigger, recipient)}
	for range 2 {
		slices.Reverse(c.nodes)
		runConcurrently(t, len(c.nodes), func(index int) error { return c.Kill(c.nodes[index].Name) })
		start := time.Now()
		for _, node := range c.nodes {
			testenv.RequireNoError(t, c.Restart(node.Name))
		}
		c.waitForService()
		clients = append(clients, c.startSession(sender, risky, trigger, recipient))
		t.Logf("a vote and a handoff completed %s after the restart", time.Since(start).Round(time.Millisecond))
		c.checkHistories(clients...)
		c.waitForLeases(leaseCounts{full: 1})
	}
	testenv.WaitUntil(t, "the controllers accept a change", func() bool {
		return exec.CommandContext(t.Context(), c.Binary, "drain", "proxy-2", "--dir", c.Directory).Run() == nil
	})
	if count := strings.Count(string(c.RunCLI(t, "sessions", "list", "--json")), `"handoff":"committed"`); count != len(clients) {
		t.Errorf("the capture nodes list %d handoffs, expected %d", count, len(clients))
	}
}

func TestOverloadShedsFollowersAndThenConnections(t *testing.T) {
	t.Parallel()
	const slotCount, connectionLimit = 4, 12
	c := startCluster(t, "smtp", lab.Options{
		ProxyCount: 1, AgentCount: 1, FullCount: 1, FullSessionLimit: slotCount,
		Sessions: config.Sessions{FollowerDebt: time.Nanosecond, ConnectionLimit: connectionLimit},
	})
	// Sessions are admitted although their speculative followers are refused.
	var clients []*client
	for range connectionLimit {
		if clients = append(clients, c.startSession(sender)); len(clients) >= slotCount {
			c.waitForLeases(leaseCounts{cheap: len(clients), speculative: slotCount})
		}
	}
	// Sessions without a follower escalate, and evict those of the others.
	for _, escalating := range clients[connectionLimit-slotCount:] {
		testenv.RequireNoError(t, escalating.runExchanges(trigger))
	}
	c.waitForLeases(leaseCounts{cheap: connectionLimit - slotCount, full: slotCount})

	refused, err := c.connectClient(replyTimeout)
	testenv.RequireNoError(t, err)
	if !strings.HasPrefix(refused.received, "421 ") {
		t.Errorf("connection %d received %q, expected the code 421", connectionLimit+1, refused.received)
	}
	for _, admitted := range clients {
		testenv.RequireNoError(t, admitted.runExchanges(recipient))
	}
	c.checkHistories(clients...)
	clients[0].Close()
	testenv.WaitUntil(t, "a connection is admitted again", func() bool {
		next, err := c.connectClient(replyTimeout)
		return err == nil && strings.HasPrefix(next.received, "220 ")
	})
}

func TestRestartedProxyWaitsForTheDecoysOfAVote(t *testing.T) {
	t.Parallel()
	failpoints := labtest.BuildWithFailpoints(t)
	failpoints.Override("proxy-start-timeout", int64(500*time.Second))
	c := startWithFailpoints(t, failpoints, lab.Options{ProxyCount: 1})
	hostName := c.findHost(cleanDecoy).Name
	testenv.RequireNoError(t, errors.Join(c.Kill(hostName), c.Kill("proxy-1"), c.Restart("proxy-1")))
	var waiting *client
	testenv.WaitUntil(t, "a connection waits for its greeting", func() bool {
		var err error
		if waiting, err = c.connectClient(time.Second); err == nil {
			t.Fatalf("a connection was served without %s", cleanDecoy)
		}
		return waiting != nil && os.IsTimeout(err)
	})
	testenv.RequireNoError(t, c.Restart(hostName))
	_, err := waiting.readLine(replyTimeout)
	testenv.RequireNoError(t, errors.Join(err, waiting.runExchanges(sender, risky)))
}
