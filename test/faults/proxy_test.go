package faults_test

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/flowtable"
	"decoysplice/internal/dataplane/steer"
	"decoysplice/internal/lab"
	"decoysplice/internal/lab/labtest"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
)

// crashPoint names a state by the effects that lead to it.
type crashPoint struct{ state, pattern string }

// promotionCrashPoints are common to handoffs and votes.
var promotionCrashPoints = []crashPoint{
	{"follower verified", "commit"},
	{"commit appended", `commit \S+`},
	{"commit durable", "commit.* close"},
	{"reply released", "commit.* deliver"},
	{"new primary has answered", "commit.* deliver.* deliver"},
}

var heldTriggerCrashPoints = []crashPoint{
	{"trigger received", "HandoffBegin"},
	{"trigger held", "HandoffBegin open"},
	{"follower leased", "HandoffBegin open send"},
	{"follower replaying", "HandoffBegin open send send"},
}

var voteCrashPoints = []crashPoint{
	{"primary has the input", "send open"},
	{"voter leased", "open open send"},
	{"voters replaying", "open open( send){3}"},
	{"vote decided", "Vote"},
}

func TestProxyDeathInEachHandoffState(t *testing.T) {
	t.Parallel()
	first := []crashPoint{{"first primary leased", "Attach"}, {"greeting sent", "Attach deliver send"}}
	testCrashPoints(t, config.Sessions{}, trigger, slices.Concat(first, heldTriggerCrashPoints, promotionCrashPoints))
}

func TestProxyDeathWithSpeculativeFollower(t *testing.T) {
	t.Parallel()
	testCrashPoints(t, config.Sessions{FollowerDebt: time.Nanosecond}, trigger, append([]crashPoint{
		{"follower requested", "send open.* deliver"},
		{"follower replaying", "send open.* send.* send.* send"},
		{"follower not yet claimed", "HandoffBegin"},
	}, promotionCrashPoints...))
}

func TestProxyDeathInEachVoteState(t *testing.T) {
	t.Parallel()
	testCrashPoints(t, config.Sessions{}, risky, slices.Concat(voteCrashPoints, promotionCrashPoints))
}

func testCrashPoints(t *testing.T, sessions config.Sessions, subject exchange, points []crashPoint) {
	const proxyName = "proxy-1"
	sessions.LeaseGracePeriod = time.Millisecond // Each point waits for the leases to expire.
	c := startWithFailpoints(t, labtest.BuildWithFailpoints(t), lab.Options{ProxyCount: 1, Sessions: sessions})
	for _, point := range points {
		c.setCrashPoint(proxyName, point.pattern)
		// A session whose first primary is clean has no promotion by vote.
		var interrupted *client
		var err error
		testenv.WaitUntil(t, "a session reaches the state: "+point.state, func() bool {
			if interrupted, err = c.connectClient(replyTimeout); err == nil {
				defer interrupted.Close()
				err = interrupted.runExchanges(sender, recipient, subject, recipient)
			}
			return err != nil
		})
		if !isDisconnect(err) {
			t.Fatalf("%s: %v", point.state, err)
		}
		c.waitForExit(proxyName)
		c.waitForEmptyDecoys()
		if interrupted != nil {
			t.Logf("%s: %d commands were answered", point.state, len(interrupted.answered))
			c.checkHistories(interrupted)
		}
		c.clearCrashPoint(proxyName)
		testenv.RequireNoError(t, c.Restart(proxyName))
		testenv.WaitUntil(t, "the proxy serves", func() bool { return c.probeService(500 * time.Millisecond) })
	}
	c.checkHistories(c.startSession(sender, subject, recipient))
}

func runConcurrently(t *testing.T, count int, run func(index int) error) {
	t.Helper()
	var group errgroup.Group
	group.SetLimit(64)
	for index := range count {
		group.Go(func() error { return run(index) })
	}
	testenv.RequireNoError(t, group.Wait())
}

// startSessions returns new sessions that have completed exchanges, by proxy name.
func (c *cluster) startSessions(count int, exchanges ...exchange) map[string][]*client {
	clients := make([]*client, count)
	runConcurrently(c.t, count, func(index int) (err error) {
		if clients[index], err = c.connectClient(replyTimeout); err != nil {
			return err
		}
		return clients[index].runExchanges(exchanges...)
	})
	sessions, groups := c.readLog(), map[string][]*client{}
	for _, started := range clients {
		proxyName := sessions[started.LocalAddr().String()].proxy
		groups[proxyName] = append(groups[proxyName], started)
	}
	return groups
}

func TestProxyWith2000SplicedSessionsDiesInMidHandoff(t *testing.T) {
	t.Parallel()
	const failing, surviving = "proxy-1", "proxy-2"
	c := startWithFailpoints(t, labtest.BuildWithFailpoints(t), lab.Options{FullSessionLimit: 2500, Sessions: config.Sessions{LeaseGracePeriod: shortGracePeriod.LeaseGracePeriod, DisableTakeover: true}})
	c.RunCLI(t, "drain", surviving, "--wait")
	first := c.startSessions(2000, sender, trigger)
	c.RunCLI(t, "drain", surviving, "--undo")
	spliced, escalating := c.startSessions(2400, sender, trigger), c.startSessions(400, sender, recipient, recipient)
	spliced[failing] = append(spliced[failing], first[failing]...)
	if len(spliced[failing]) < 2000 {
		t.Fatalf("%s has %d spliced sessions, expected at least 2000", failing, len(spliced[failing]))
	}
	c.waitForLeases(leaseCounts{cheap: 400, full: 4400})

	// The proxy dies with one commit in flight, while other handoffs are at
	// earlier and later steps on both proxies.
	for _, survivor := range escalating[surviving] {
		testenv.RequireNoError(t, survivor.sendCommand(trigger))
	}
	runConcurrently(t, len(escalating[failing]), func(index int) error {
		if index == len(escalating[failing])/2 {
			c.setCrashPoint(failing, "commit send")
		}
		if err := escalating[failing][index].runExchanges(trigger, recipient); !isDisconnect(err) {
			return err
		}
		return nil
	})
	c.waitForExit(failing)
	for _, survivor := range escalating[surviving] {
		testenv.RequireNoError(t, survivor.readReply(trigger))
	}

	lost, survivors := slices.Concat(spliced[failing], escalating[failing]), slices.Concat(spliced[surviving], escalating[surviving])
	runConcurrently(t, len(lost), func(index int) error {
		if err := lost[index].runExchanges(recipient); !isDisconnect(err) {
			return fmt.Errorf("a session of the dead proxy received %q, expected a disconnect", lost[index].received)
		}
		return nil
	})
	runConcurrently(t, len(survivors), func(index int) error { return survivors[index].runExchanges(recipient, trigger) })
	c.checkHistories(slices.Concat(lost, survivors)...)
	c.waitForLeases(leaseCounts{full: len(survivors)})
	runConcurrently(t, len(survivors), func(index int) error { return survivors[index].Close() })
	c.waitForEmptyDecoys()

	sessions, tierCounts := c.readLog(), map[protocol.Tier]int{}
	for _, interrupted := range escalating[failing] {
		tierCounts[protocol.Tier(sessions[interrupted.LocalAddr().String()].getOwner().Tier)]++
	}
	t.Logf("%d spliced sessions ended, %d survived; the owners of the escalating ones are %v", len(spliced[failing]), len(survivors), tierCounts)
}

// measureOutage injects a fault, then opens a connection every 5 ms. It returns
// the time from the fault to the start of the last connection that failed.
func (c *cluster) measureOutage(action lab.Action, proxyName string) time.Duration {
	const interval, probeCount = 5 * time.Millisecond, 300
	const timeout = 900 * time.Millisecond // shorter than the retransmission of a SYN
	failureTimes, start := make([]time.Duration, probeCount), time.Now()
	testenv.RequireNoError(c.t, c.InjectFault(action, proxyName))
	var probes sync.WaitGroup
	for index := range failureTimes {
		time.Sleep(time.Until(start.Add(time.Duration(index) * interval)))
		probes.Go(func() {
			if elapsed := time.Since(start); !c.probeService(timeout) {
				failureTimes[index] = elapsed
			}
		})
	}
	probes.Wait()
	return slices.Max(failureTimes)
}

func TestNewConnectionsReachLiveProxy(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "smtp", lab.Options{ProxyCount: 4})
	for index, action := range []lab.Action{"kill", "pause", "partition"} {
		t.Logf("%s: connections failed for %s", action, c.measureOutage(action, c.deployment.Proxies[index].Name).Round(time.Millisecond))
		c.waitForService()
		c.checkHistories(c.startSession(sender, trigger, recipient))
	}
}

func TestProxyWithoutAgentsKeepsSessionsButIsNotReady(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "smtp", lab.Options{ProxyCount: 1, AgentCount: 1})
	session := c.startSession(sender, trigger)
	testenv.RequireNoError(t, c.Kill("agent-1"))
	testenv.WaitUntil(t, "the switch knows that the proxy is not ready", func() bool {
		var report steer.FlowsReport
		testenv.RequireNoError(t, json.Unmarshal(c.RunCLI(t, "flows", "--json"), &report))
		return report.Proxies[0].Health != flowtable.Ready
	})
	testenv.RequireNoError(t, c.Restart("agent-1"))
	testenv.RequireNoError(t, session.runExchanges(recipient, trigger))
	c.waitForService()
}

func TestReturningProxyIsFenced(t *testing.T) {
	t.Parallel()
	for fault, recovery := range map[lab.Action]lab.Action{"pause": "resume", "partition": "heal"} {
		t.Run(string(fault), func(t *testing.T) {
			t.Parallel()
			sessions := config.Sessions{LeaseGracePeriod: shortGracePeriod.LeaseGracePeriod, DisableTakeover: true}
			c := startCluster(t, "smtp", lab.Options{AgentCount: 1, FullCount: 1, FullSessionLimit: 1, Sessions: sessions, Steering: config.Steering{LossTimeout: time.Minute}})
			// A partition would not cut the Unix socket between proxy-1 and the agent.
			c.RunCLI(t, "drain", "proxy-1", "--wait")
			stale := c.startSession(sender, trigger)
			c.RunCLI(t, "drain", "proxy-1", "--undo")
			proxyName, start := c.findSession(stale).proxy, time.Now()
			testenv.RequireNoError(t, c.InjectFault(fault, proxyName))
			c.waitForEmptyDecoys()
			t.Logf("the lease was reported as expired after %s", time.Since(start).Round(time.Millisecond))
			c.waitForService()
			holder := c.startSession(sender, trigger)

			// If this command reached the only slot, it would remove the holder's sender.
			testenv.RequireNoError(t, stale.sendCommand(reset))
			testenv.RequireNoError(t, c.InjectFault(recovery, proxyName))
			testenv.WaitUntil(t, "the returning proxy has logged the command", func() bool {
				return strings.Contains(c.findSession(stale).wire, reset.command)
			})
			testenv.RequireNoError(t, holder.runExchanges(recipient, trigger))
			c.waitForLeases(leaseCounts{full: 1})
			c.requireCommits(holder, event.CauseHandoff)
			c.requireCommits(stale, event.CauseHandoff)

			// The stale session continues only through a new lease and a verified replay.
			holder.Close()
			testenv.RequireNoError(t, stale.readReply(reset))
			testenv.RequireNoError(t, stale.runExchanges(sender, trigger))
			c.requireCommits(stale, event.CauseHandoff, event.CauseFailover)
			c.checkHistories(stale, holder)
		})
	}
}
