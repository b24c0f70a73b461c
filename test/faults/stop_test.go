package faults_test

import (
	"errors"
	"slices"
	"syscall"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/lab"
	"decoysplice/internal/lab/labtest"
)

func TestStoppingProxyGetsNoNewConnections(t *testing.T) {
	t.Parallel()
	failpoints := labtest.BuildWithFailpoints(t)
	c := startWithFailpoints(t, failpoints, lab.Options{})
	failpoints.Set("before-stop")
	defer failpoints.Clear("before-stop")
	const ownerName = "proxy-1"
	owner := c.nodes[slices.IndexFunc(c.nodes, func(node lab.Node) bool { return node.Name == ownerName })]
	countUnreadyTables := func() int { return c.countLogLines("switch-1", ownerName+":unready") }
	initialCount := countUnreadyTables()
	testenv.RequireNoError(t, syscall.Kill(owner.PID, syscall.SIGTERM))
	testenv.WaitUntil(t, "the switch lists the stopping proxy as unready", func() bool { return countUnreadyTables() > initialCount })
	testenv.WaitUntil(t, "16 connections in a row succeed", func() bool {
		for range 16 {
			next, err := c.dialService(2 * time.Second)
			if err != nil {
				return false
			}
			next.Close()
		}
		return true
	})
	testenv.RequireNoError(t, c.Kill(ownerName))
}

// startLongTranscript returns an idle, handed-off session of proxy-1 whose transcript exceeds one commit.
func (c *cluster) startLongTranscript() *uploader {
	c.RunCLI(c.t, "drain", "proxy-2", "--wait")
	_, shell := c.connectShell()
	c.RunCLI(c.t, "drain", "proxy-2", "--undo")
	_, err := runCommand(shell, "echo trigger")
	u := newUploader(c.t, shell, 32<<10, true)
	testenv.RequireNoError(c.t, errors.Join(err, u.appendRandomBytes(10<<20)))
	c.waitForCheckpoints(1)
	return u
}

func TestStoppingProxyMovesASessionWithALongTranscript(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "ssh", lab.Options{})
	u := c.startLongTranscript()
	c.stopFirstProxy()
	requireUploads(t, []*uploader{u})
	if c.countLogLines("proxy-2", "took over the sessions") > 0 {
		t.Error("the session was taken over, expected a transfer")
	}
}

func TestStoppingProxyLeavesTheSessionsThatItCannotTransferToATakeover(t *testing.T) {
	t.Parallel()
	c := startWithFailpoints(t, labtest.BuildWithFailpoints(t), lab.Options{})
	clients := c.startSilentClients(1)
	c.failpoints.Set("refuse-adoption")
	c.stopFirstProxy()
	requireReplies(t, clients)
	c.checkHistories(clients...)
}

// With two agents, a write needs a witness, and a session with a write in flight cannot move.
func TestStoppingProxyKeepsItsWitnessesUntilItsSessionsHaveMoved(t *testing.T) {
	t.Parallel()
	failpoints := labtest.BuildWithFailpoints(t)
	c := startCluster(t, "ssh", lab.Options{Binary: failpoints.Binary, AgentCount: 2, ReturnTTL: time.Hour})
	c.RunCLI(t, "drain", "proxy-2", "--wait")
	_, shell := c.connectShell()
	_, err := runCommand(shell, "echo written > /tmp/f")
	testenv.RequireNoError(t, err)
	c.RunCLI(t, "drain", "proxy-2", "--undo")
	failpoints.Set("before-stop")
	defer failpoints.Clear("before-stop")
	owner := c.nodes[slices.IndexFunc(c.nodes, func(node lab.Node) bool { return node.Name == "proxy-1" })]
	testenv.RequireNoError(t, syscall.Kill(owner.PID, syscall.SIGTERM))
	c.waitForLogLine(owner.Name, "reached the failpoint before-stop")
	if c.countLogLines(owner.Name, `:7400 cause="terminated signal received`) > 0 {
		t.Error("the signal has ended a link to a witness")
	}
}
