package faults_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/monitor"
	"decoysplice/internal/lab"
	"decoysplice/internal/lab/labtest"
)

func (c *cluster) readProxyGauge(proxyName, metricName string) int {
	value, err := monitor.SumGauge(c.RunCLI(c.t, "metrics", proxyName), metricName)
	testenv.RequireNoError(c.t, err)
	return int(value)
}

// startOnFirstProxy starts count sessions on each tier.
func (c *cluster) startOnFirstProxy(count int) []*client {
	c.RunCLI(c.t, "drain", "proxy-2", "--wait")
	defer c.RunCLI(c.t, "drain", "proxy-2", "--undo")
	return append(c.startSessions(count, sender)["proxy-1"], c.startSessions(count, sender, trigger)["proxy-1"]...)
}

// resetsPerMail is below the number of commands without a mail at which Postfix disconnects.
const resetsPerMail = 50

// sendEmptyMail follows recipient, and ends with the next sender and recipient.
func (c *client) sendEmptyMail() error {
	end := exchange{command: "."}
	if err := errors.Join(c.runExchanges(startOfMail), c.sendCommand(end)); err != nil {
		return err
	}
	line, err := c.readLine(replyTimeout)
	if err == nil && !strings.HasPrefix(line, "250 2.0.0 Ok: queued as ") {
		err = fmt.Errorf("%w %q, expected a queue ID", errWrongReply, line)
	}
	if err != nil {
		return err
	}
	c.answered = append(c.answered, end)
	return c.runExchanges(sender, recipient)
}

// keepBusy repeats exchanges whose replies change if one is lost or repeated. The
// result stops that, and returns the number of sessions that were disconnected.
func keepBusy(t *testing.T, clients []*client, interval time.Duration) (stop func() int) {
	var load errgroup.Group
	var isStopped atomic.Bool
	var disconnectCount atomic.Int64
	for _, busy := range clients {
		load.Go(func() (err error) {
			for isLast, count := false, 1; err == nil && !isLast; count++ {
				isLast = isStopped.Load()
				if err = busy.runExchanges(reset, sender, recipient); err == nil && count%resetsPerMail == 0 {
					err = busy.sendEmptyMail()
				}
				time.Sleep(interval)
			}
			if isDisconnect(err) {
				disconnectCount.Add(1)
				return nil
			}
			return err
		})
	}
	return func() int {
		isStopped.Store(true)
		testenv.RequireNoError(t, load.Wait())
		return int(disconnectCount.Load())
	}
}

func TestKilledProxyLosesNoneOf2000Sessions(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "smtp", lab.Options{FullSessionLimit: 1100})
	idle := c.startOnFirstProxy(1000)
	testenv.WaitUntil(t, "all sessions have a checkpoint", func() bool { return c.readProxyGauge("proxy-1", "sessions_checkpointed") == len(idle) })
	busy := c.startOnFirstProxy(10)
	c.waitForCheckpoints(len(idle) + len(busy))
	stopLoad := keepBusy(t, busy, 0)
	start := time.Now()
	testenv.RequireNoError(t, c.Kill("proxy-1"))
	for _, waiting := range idle {
		testenv.RequireNoError(t, waiting.sendCommand(recipient))
	}
	for _, waiting := range idle {
		testenv.RequireNoError(t, waiting.readReply(recipient))
	}
	t.Logf("%d sessions had a reply after %s", len(idle), time.Since(start).Round(time.Millisecond))
	if count := stopLoad(); count > 0 {
		t.Fatalf("%d of %d busy sessions were reset", count, len(busy))
	}
	runConcurrently(t, len(idle), func(index int) error { return idle[index].runExchanges(trigger, recipient) })
	c.checkHistories(append(idle, busy...)...)
}

func TestDrainKeepsBusySessionsAmong2000(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "smtp", lab.Options{FullSessionLimit: 1100})
	clients := c.startOnFirstProxy(1000)
	busy := clients[950:1050]
	// measureDelays returns the longest exchange of each busy session during action, sorted.
	measureDelays := func(action func()) []time.Duration {
		var load errgroup.Group
		var isStopped atomic.Bool
		delays := make([]time.Duration, len(busy))
		for index := range busy {
			load.Go(func() (err error) {
				time.Sleep(time.Duration(index) * 2 * time.Millisecond)
				for ; err == nil && !isStopped.Load(); time.Sleep(200 * time.Millisecond) {
					start := time.Now()
					err = busy[index].runExchanges(reset)
					delays[index] = max(delays[index], time.Since(start))
				}
				return errors.Join(err, busy[index].runExchanges(sender))
			})
		}
		action()
		isStopped.Store(true)
		testenv.RequireNoError(t, load.Wait())
		slices.Sort(delays)
		return delays
	}
	before, start := measureDelays(func() { time.Sleep(2 * time.Second) }), time.Now()
	during := measureDelays(func() { c.RunCLI(t, "drain", "proxy-1", "--wait") })
	t.Logf("the drain took %s; a session's longest exchange had p50 %s and p99 %s, against %s and %s before", time.Since(start), during[49], during[98], before[49], before[98])
	testenv.RequireNoError(t, c.Kill("proxy-1"))
	runConcurrently(t, len(clients), func(index int) error { return clients[index].runExchanges(recipient) })
	c.checkHistories(clients...)
}

// The successor refuses, dies with the restored sessions, and is slow at each step after its claim.
func TestInterruptedMigrationLeavesOneOwner(t *testing.T) {
	t.Parallel()
	failpoints := labtest.BuildWithFailpoints(t)
	failpoints.Override("drain-retry-interval", 0)
	failpoints.Set("refuse-adoption")
	c := startWithFailpoints(t, failpoints, lab.Options{})
	clients := c.startOnFirstProxy(4)
	stopLoad := keepBusy(t, clients, 10*time.Millisecond)
	c.RunCLI(t, "drain", "proxy-1")
	c.waitForLogLine("proxy-2", "accepts no sessions")
	failpoints.Set("after-restore")
	failpoints.Clear("refuse-adoption")
	c.waitForSuccessorAt("after-restore")
	testenv.RequireNoError(t, c.Kill("proxy-2"))
	failpoints.Clear("after-restore")
	for _, name := range []string{"after-claim", "before-lease-takeover", "after-adoption"} {
		failpoints.SetText(name, time.Second.String())
	}
	testenv.RequireNoError(t, c.Restart("proxy-2"))
	c.waitForSuccessorAt("after-adoption")
	testenv.WaitUntil(t, "the old owner has dropped its sessions", func() bool { return c.readProxyGauge("proxy-1", "sessions_active") == 0 })
	testenv.RequireNoError(t, c.Kill("proxy-1"))
	if count := stopLoad(); count > 0 {
		t.Fatalf("%d sessions were disconnected", count)
	}
	runConcurrently(t, len(clients), func(index int) error { return clients[index].runExchanges(trigger, recipient) })
	c.checkHistories(clients...)
}

func TestOverloadedProxyGivesItsSessionsAway(t *testing.T) {
	t.Parallel()
	failpoints := labtest.BuildWithFailpoints(t)
	failpoints.Override("load-percent", 0)
	failpoints.Override("log-latency", 0)
	c := startWithFailpoints(t, failpoints, lab.Options{ProxyCount: 4})
	clients := c.startSessions(60, sender, trigger)["proxy-1"]
	// Sessions in a TLS handshake cannot move, and must not keep the others.
	unmovable := c.startSessions(60, exchange{"STARTTLS", "220 2.0.0 Ready to start TLS"})["proxy-1"]
	failpoints.Override("load-percent=proxy-1", 100)
	stopLoad := keepBusy(t, clients, 100*time.Millisecond)
	testenv.WaitUntil(t, "the proxy has no movable session", func() bool { return c.readProxyGauge("proxy-1", "sessions_active") == len(unmovable) })
	if count := stopLoad(); count > 0 || len(clients) == 0 {
		t.Fatalf("%d of %d sessions were disconnected", count, len(clients))
	}
	c.checkHistories(clients...)
}

// A socket that a former owner has left behind must not keep the tuple.
func TestSessionsReturnToAFormerOwner(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "smtp", lab.Options{})
	clients := c.startOnFirstProxy(4)
	for index, fault := range [][2]lab.Action{{"partition", "heal"}, {"kill", "restart"}, {"kill", "restart"}} {
		owner := fmt.Sprint("proxy-", 1+index%2)
		testenv.WaitUntil(t, "all sessions have a checkpoint", func() bool { return c.readProxyGauge(owner, "sessions_checkpointed") == len(clients) })
		time.Sleep(3 * time.Second) // The gauge may count those on a stream that is about to time out.
		testenv.RequireNoError(t, c.InjectFault(fault[0], owner))
		runConcurrently(t, len(clients), func(index int) error { return clients[index].runExchanges(recipient) })
		testenv.RequireNoError(t, c.InjectFault(fault[1], owner))
		c.RunCLI(t, "health", owner, "--wait", "1m")
		testenv.WaitUntil(t, owner+" has no session", func() bool { return c.readProxyGauge(owner, "sessions_active") == 0 })
	}
	c.checkHistories(clients...)
}

// The switch drops a former owner's resets only while the flow has a later owner.
func TestFormerOwnerResetsTheSessionsOfALostProxy(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "smtp", lab.Options{Sessions: config.Sessions{DisableTakeover: true}})
	clients := c.startOnFirstProxy(4)
	c.RunCLI(t, "drain", "proxy-1", "--wait")
	c.RunCLI(t, "drain", "proxy-1", "--undo")
	testenv.RequireNoError(t, c.Partition("proxy-2"))
	requireDisconnects(t, clients)
	c.checkHistories(clients...)
}

func TestTakeoverAfterManyFailedMoves(t *testing.T) {
	t.Parallel()
	failpoints := labtest.BuildWithFailpoints(t)
	failpoints.Set("refuse-adoption")
	failpoints.Override("drain-retry-interval", 0)
	c := startWithFailpoints(t, failpoints, lab.Options{})
	clients := c.startSilentClients(1)
	c.RunCLI(t, "drain", "proxy-1")
	testenv.WaitUntil(t, "40 moves have failed", func() bool { return c.countLogLines("proxy-1", "a session stays on this proxy") >= 40 })
	c.RunCLI(t, "drain", "proxy-1", "--undo")
	// These sessions start after the last attempt.
	clients = append(clients, c.startOnFirstProxy(1)...)
	c.waitForCheckpoints(len(clients))
	testenv.RequireNoError(t, c.Kill("proxy-1"))
	requireReplies(t, clients[:2])
}

func TestMoveOutlastsAnOutageOfTheOnlySwitch(t *testing.T) {
	t.Parallel()
	const gracePeriod = 3 * time.Second
	c := startWithFailpoints(t, labtest.BuildWithFailpoints(t), lab.Options{Sessions: config.Sessions{LeaseGracePeriod: gracePeriod}})
	clients := c.startOnFirstProxy(1)
	c.failpoints.Set("after-restore")
	c.RunCLI(t, "drain", "proxy-1")
	c.waitForSuccessorAt("after-restore")
	testenv.RequireNoError(t, c.Kill("switch-1"))
	c.failpoints.Clear("after-restore")
	time.Sleep(3 * gracePeriod) // This is the outage.
	testenv.RequireNoError(t, c.Restart("switch-1"))
	requireReplies(t, clients)
	c.checkHistories(clients...)
}
