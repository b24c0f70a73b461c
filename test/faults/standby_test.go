package faults_test

import (
	"errors"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/lab"
)

// shippedTimeouts undoes the longer ones of labtest.Start.
var shippedTimeouts = config.Sessions{StandbyTimeout: 150 * time.Millisecond, TakeoverTimeout: 400 * time.Millisecond}

func (c *cluster) requireNoDisconnect(stopLoad func() int, clients []*client) {
	c.t.Helper()
	if count := stopLoad(); count > 0 {
		c.t.Fatalf("%d of %d sessions were disconnected", count, len(clients))
	}
	c.checkHistories(clients...)
}

func TestPausedProxyIsTakenOverBeforeItsEviction(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "smtp", lab.Options{Steering: config.Steering{EvictionTimeout: time.Hour}})
	clients := c.startSilentClients(4)
	stopLoad := keepBusy(t, clients[2:6], 0)
	testenv.RequireNoError(t, c.Pause("proxy-1"))
	requireReplies(t, append(clients[:2:2], clients[6:]...))
	testenv.RequireNoError(t, c.Resume("proxy-1"))
	testenv.WaitUntil(t, "the former owner has no session", func() bool { return c.readProxyGauge("proxy-1", "sessions_active") == 0 })
	c.requireNoDisconnect(stopLoad, clients)
	runConcurrently(t, len(clients), func(index int) error { return clients[index].Close() })
	c.waitForEmptyDecoys()
	testenv.WaitUntil(t, "the log has closed all sessions", func() bool { return c.countEndedSessions() == len(clients) })
}

// Without a takeover or a failover, the replies would wait 30 s for the eviction or the grace period.
func TestPausedProxyAndFullHostAreReplacedWithShippedSettings(t *testing.T) {
	t.Parallel()
	const stallLimit = 3 * time.Second
	c := startCluster(t, "smtp", lab.Options{})
	clients := c.startSilentClients(2)
	fullHost := c.findHost(c.findSession(clients[3]).getOwner().Decoy)
	stopLoad := keepBusy(t, clients[1:3], 10*time.Millisecond)
	for _, name := range []string{"proxy-1", fullHost.Name} {
		testenv.RequireNoError(t, c.Pause(name))
		startTime := time.Now()
		requireReplies(t, []*client{clients[0], clients[3]})
		stall := time.Since(startTime)
		t.Logf("the pause of %s stalled its sessions for %s", name, stall)
		if stall > stallLimit {
			t.Errorf("expected a stall of at most %s", stallLimit)
		}
		testenv.RequireNoError(t, c.Resume(name))
	}
	c.requireNoDisconnect(stopLoad, clients)
}

func TestTakeoverNeedsOnlyTwoCaptureMachines(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "smtp", lab.Options{CaptureCount: 4})
	testenv.RequireNoError(t, c.Pause("capture-4"))
	clients := c.startSilentClients(1)
	testenv.RequireNoError(t, errors.Join(c.Kill("capture-1"), c.Kill("proxy-1")))
	requireReplies(t, clients)
}

func TestTakeoverFollowsTheReturnOfASwitchThatFailedWithTheOwner(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "smtp", lab.Options{})
	clients := c.startSilentClients(2)
	testenv.RequireNoError(t, errors.Join(c.Kill("switch-1"), c.Restart("proxy-1"), c.Restart("switch-1")))
	requireReplies(t, clients)
	c.checkHistories(clients...)
}

func TestSessionsOutliveTheirStandbysWithoutASwitchProcess(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "smtp", lab.Options{ProxyCount: 4})
	clients := c.startSessions(40, sender)["proxy-1"]
	c.waitForCheckpoints(len(clients))
	stopLoad := keepBusy(t, clients[1:], 0)
	testenv.RequireNoError(t, errors.Join(c.Kill("switch-1"), c.Pause("proxy-2"), c.Kill("proxy-3"), c.Partition("proxy-4")))
	requireReplies(t, clients[:1])
	testenv.RequireNoError(t, errors.Join(c.Resume("proxy-2"), c.Heal("proxy-4")))
	c.requireNoDisconnect(stopLoad, clients)
}

// The pauses end before, at and after the release of a standby and a takeover.
func TestFlappingProxiesLoseNoSession(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "smtp", lab.Options{ProxyCount: 3, Sessions: shippedTimeouts})
	var clients []*client
	for _, started := range c.startSessions(30, sender, trigger) {
		clients = append(clients, started...)
	}
	stopLoad := keepBusy(t, clients, 10*time.Millisecond)
	for index := range 12 {
		name := c.deployment.Proxies[index%len(c.deployment.Proxies)].Name
		testenv.RequireNoError(t, c.Pause(name))
		time.Sleep(time.Duration(1+index) * 80 * time.Millisecond)
		testenv.RequireNoError(t, c.Resume(name))
		time.Sleep(300 * time.Millisecond)
	}
	c.requireNoDisconnect(stopLoad, clients)
}

func TestReleasedStandbyResumesNoSession(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "smtp", lab.Options{})
	clients := c.startSilentClients(2)
	c.cutPathFromFirstProxy("proxy-2")
	requireReplies(t, clients) // The standby's replicas are outdated now.
	testenv.RequireNoError(t, c.Kill("proxy-1"))
	requireDisconnects(t, clients)
	if count := c.readProxyGauge("proxy-2", "sessions_adopted_total"); count > 0 {
		t.Errorf("the released standby has adopted %d sessions", count)
	}
	c.checkHistories(clients...)
	testenv.WaitUntil(t, "the log has closed all sessions", func() bool { return c.countEndedSessions() == len(clients) })
}
