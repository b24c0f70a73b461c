package faults_test

import (
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/lab"
)

func TestStoppingProxyGetsNoNewConnections(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "ssh", lab.Options{ReturnTTL: time.Hour})
	for _, node := range c.nodes {
		if strings.HasPrefix(node.Name, "full-host") {
			testenv.RequireNoError(t, c.Pause(node.Name))
		}
	}
	// The stop waits 35 s for a full machine to take this write.
	conn, shell := c.connectShell()
	_, err := runCommand(shell, "echo a > /tmp/a")
	testenv.RequireNoError(t, err)
	ownerName := c.findSession(conn).proxy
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
	_ = c.Kill(ownerName) // It may have exited.
}
