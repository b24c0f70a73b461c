package faults_test

import (
	"strings"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/lab"
)

func TestTakenOverSessionSurvivesItsFullMachine(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "smtp", lab.Options{})
	clients := c.startSilentClients(1)
	testenv.RequireNoError(t, c.Kill("proxy-1"))
	requireReplies(t, clients)
	testenv.RequireNoError(t, c.Kill(c.findHost(c.findSession(clients[1]).getOwner().Decoy).Name))
	requireReplies(t, clients)
	c.checkHistories(clients...)
}

func TestLargeCheckpointsDoNotStopTheOthers(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "smtp", lab.Options{})
	clients := c.startSilentClients(8)
	mail := exchange{strings.Repeat(strings.Repeat("a", 78)+"\r\n", 10000) + ".", ""}
	for _, large := range clients[:8] {
		testenv.RequireNoError(t, large.runExchanges(recipient, startOfMail))
		testenv.RequireNoError(t, large.sendCommand(mail))
		_, err := large.readLine(replyTimeout)
		testenv.RequireNoError(t, err)
	}
	// A new standby gets all sessions at once.
	testenv.RequireNoError(t, c.Kill("proxy-2"))
	c.waitForCheckpoints(0)
	testenv.RequireNoError(t, c.Restart("proxy-2"))
	c.RunCLI(t, "health", "proxy-2", "--wait", "1m")
	c.waitForCheckpoints(len(clients))
	testenv.RequireNoError(t, c.Kill("proxy-1"))
	requireReplies(t, clients[8:])
}
