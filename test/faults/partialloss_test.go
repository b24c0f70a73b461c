package faults_test

import (
	"errors"
	"regexp"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/lab"
	"decoysplice/internal/lab/labtest"
)

func TestOnlyResetSessionsEndInAPartialPartition(t *testing.T) {
	t.Parallel()
	t.Run("earlier sessions", func(t *testing.T) { checkResetSessionsEnd(t, false) })
	t.Run("later sessions", func(t *testing.T) { checkResetSessionsEnd(t, true) })
}

func checkResetSessionsEnd(t *testing.T, startsInPartition bool) {
	t.Parallel()
	c := startCluster(t, "smtp", lab.Options{SwitchCount: 2})
	c.routeThroughSwitch(2)
	var clients []*client
	if startsInPartition {
		c.RunCLI(t, "drain", "proxy-2", "--wait")
	} else {
		clients = c.startSilentClients(3)
	}
	peer, _ := c.deployment.FindNode("proxy-2")
	unused, _ := c.deployment.FindNode("switch-1")
	blocked := unused.Address.Addr().String()
	if !startsInPartition { // A takeover would save those sessions.
		blocked += ", " + peer.Address.Addr().String()
	}
	heal := c.dropPackets("proxy-1", "ip saddr { "+blocked+" }")
	c.waitForFirstProxy("dead", 1)
	if startsInPartition {
		clients = c.startSessions(3, sender)["proxy-1"]
		c.silenceClients(clients)
	}
	c.routeThroughSwitch(1)
	lost, kept := clients[:2], clients[2:]
	for _, sending := range lost {
		testenv.RequireNoError(t, sending.sendCommand(recipient))
	}
	requireDisconnects(t, lost)
	if startsInPartition { // The first keepalives are lost too.
		healClients := c.dropPackets(lab.AttackerNamespace, "tcp sport 25")
		heal()
		testenv.WaitUntil(t, "each connection has an unanswered keepalive", func() bool {
			sockets := c.runScript("proxy-1", "ss --tcp --numeric --options state established sport = :25")
			return len(regexp.MustCompile(`keepalive,[^,]*,[1-9]`).FindAllString(sockets, -1)) == len(clients)
		})
		heal = healClients
	}
	heal()
	testenv.WaitUntil(t, "the reset sessions have ended", func() bool {
		return c.readProxyGauge("proxy-1", "sessions_active") == len(kept) && c.countEndedSessions() == len(lost)
	})
	requireReplies(t, kept)
}

func TestLateReportOfALossSparesReturnedSessions(t *testing.T) {
	t.Parallel()
	c := startWithFailpoints(t, labtest.BuildWithFailpoints(t), lab.Options{SwitchCount: 2})
	c.routeThroughSwitch(1)
	clients := c.startSilentClients(2)
	c.failpoints.Set("before-claim") // Otherwise the flows have moved before the switch lists them.
	testenv.RequireNoError(t, c.Kill("proxy-1"))
	c.waitForFirstProxy("dead", 2)
	c.failpoints.Clear("before-claim")
	requireReplies(t, clients)
	c.waitForLogLine("switch-1", "resetting the flows of a lost proxy")
	testenv.RequireNoError(t, errors.Join(c.Pause("switch-1"), c.Restart("proxy-1")))
	c.routeThroughSwitch(2)
	c.RunCLI(t, "health", "proxy-1", "--wait", "1m")
	requireReplies(t, clients)
	c.RunCLI(t, "drain", "proxy-2")
	testenv.WaitUntil(t, "all sessions have returned", func() bool { return c.readProxyGauge("proxy-2", "sessions_active") == 0 })
	testenv.RequireNoError(t, c.Resume("switch-1"))
	c.waitForLogLine("proxy-1", "taken_count=4")
	requireReplies(t, clients)
}

// A successor does not wait for a slow switch, which forwards the former owner's segments until it has applied the claim.
func TestFormerOwnerSendsNoResetThroughASlowSwitch(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "smtp", lab.Options{SwitchCount: 2, Sessions: config.Sessions{AckGate: config.GateNFQueue}})
	c.routeThroughSwitch(1)
	clients := c.startSilentClients(1)
	testenv.RequireNoError(t, c.Pause("switch-1"))
	c.RunCLI(t, "drain", "proxy-1")
	testenv.WaitUntil(t, "all sessions have moved", func() bool { return c.readProxyGauge("proxy-1", "sessions_active") == 0 })
	testenv.RequireNoError(t, c.Resume("switch-1"))
	requireReplies(t, clients)
	c.checkHistories(clients...)
}
