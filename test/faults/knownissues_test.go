package faults_test

import (
	"errors"
	"os"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/lab"
)

// requireStall pauses nodeName, and requires that stalled gets neither a reply nor
// a reset for a third of the shipped timeouts, and its reply after the pause.
func (c *cluster) requireStall(nodeName string, stalled *client) {
	const stallDuration = 10 * time.Second
	testenv.RequireNoError(c.t, errors.Join(c.Pause(nodeName), stalled.sendCommand(recipient)))
	if line, err := stalled.readLine(stallDuration); !errors.Is(err, os.ErrDeadlineExceeded) {
		c.t.Fatalf("the session now gets %q and %v while %s is paused; delete the known issue", line, err, nodeName)
	}
	testenv.RequireNoError(c.t, errors.Join(c.Resume(nodeName), stalled.readReply(recipient)))
}

func TestKnownIssueOfAPausedProxyThatStallsAnIdleSession(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "smtp", lab.Options{})
	c.requireStall("proxy-1", c.startSilentClients(1)[0])
}

// Two capture machines still accept writes, but the backup must read all but one.
func TestKnownIssueOfAPausedCaptureNodeThatPreventsATakeover(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "smtp", lab.Options{CaptureCount: 4})
	testenv.RequireNoError(t, c.Pause("capture-4"))
	clients := c.startSilentClients(1)
	testenv.RequireNoError(t, errors.Join(c.Kill("capture-1"), c.Kill("proxy-1")))
	runConcurrently(t, len(clients), func(index int) error {
		if err := clients[index].runExchanges(recipient); !isDisconnect(err) {
			t.Errorf("the exchange now ends with the error %v instead of a reset; delete the known issue", err)
		}
		return nil
	})
	c.waitForService()
}
