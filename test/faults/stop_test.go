package faults_test

import (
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
