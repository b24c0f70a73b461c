package faults_test

import (
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/lab"
	"decoysplice/internal/lab/labtest"
)

// The switch routes the flows to the successor, and dies before it answers.
func TestMoveOutlastsTheLossOfTheReplyToItsClaim(t *testing.T) {
	t.Parallel()
	c := startWithFailpoints(t, labtest.BuildWithFailpoints(t), lab.Options{})
	clients := c.startOnFirstProxy(4)
	c.failpoints.Set("before-claim-reply")
	c.RunCLI(t, "drain", "proxy-1")
	c.waitForLogLine("switch-1", "reached the failpoint before-claim-reply")
	testenv.RequireNoError(t, c.Kill("switch-1"))
	c.failpoints.Clear("before-claim-reply")
	testenv.RequireNoError(t, c.Restart("switch-1"))
	testenv.WaitUntil(t, "the old owner has dropped its sessions", func() bool { return c.readProxyGauge("proxy-1", "sessions_active") == 0 })
	testenv.RequireNoError(t, c.Kill("proxy-1"))
	runConcurrently(t, len(clients), func(index int) error { return clients[index].runExchanges(trigger, recipient) })
	c.checkHistories(clients...)
}
