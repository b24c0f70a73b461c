package faults_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/lab"
)

// requireDisconnects requires the end of each connection of clients, which only read.
func requireDisconnects(t *testing.T, clients []*client) {
	t.Helper()
	// Without a reset, the kernel's first keepalive would come after two hours.
	const timeout = 20 * time.Second
	start := time.Now()
	runConcurrently(t, len(clients), func(index int) error {
		if line, err := clients[index].readLine(timeout); !isDisconnect(err) {
			return fmt.Errorf("a lost session received %q and %w, expected a disconnect", line, err)
		}
		return nil
	})
	t.Logf("%d connections ended after %s", len(clients), time.Since(start).Round(time.Millisecond))
}

// With NFQUEUE, not even the FIN of a dying proxy's kernel leaves.
func TestSessionsWithoutSuccessorAreReset(t *testing.T) {
	t.Parallel()
	const proxyName = "proxy-1"
	c := startCluster(t, "smtp", lab.Options{ProxyCount: 1, Sessions: config.Sessions{AckGate: config.GateNFQueue}})
	clients := c.startSessions(10, sender)[proxyName]
	testenv.RequireNoError(t, c.Kill(proxyName))
	requireDisconnects(t, clients)

	testenv.RequireNoError(t, c.Restart(proxyName))
	c.waitForService()
	clients = c.startSessions(10, sender)[proxyName]
	for _, capture := range c.deployment.Captures {
		testenv.RequireNoError(t, c.Pause(capture.Name))
	}
	// These connections wait for their greeting.
	for range 10 {
		waiting, _ := c.connectClient(50 * time.Millisecond)
		if waiting != nil {
			clients = append(clients, waiting)
		}
	}
	// The switch sees only the new process.
	testenv.RequireNoError(t, errors.Join(c.Pause("switch-1"), c.Restart(proxyName)))
	time.Sleep(time.Second)
	testenv.RequireNoError(t, c.Resume("switch-1"))
	requireDisconnects(t, clients)
}

func TestLostMachineEndsOnlyItsOwnConnections(t *testing.T) {
	t.Parallel()
	const lost, paused = "proxy-1", "proxy-2"
	c := startCluster(t, "smtp", lab.Options{SwitchCount: 5, ProxyCount: 3, Sessions: config.Sessions{DisableTakeover: true}})
	clients := c.startSessions(60, sender, trigger)
	testenv.RequireNoError(t, errors.Join(c.Pause(paused), c.Partition(lost)))
	requireDisconnects(t, clients[lost])
	time.Sleep(time.Second)
	testenv.RequireNoError(t, errors.Join(c.Resume(paused), c.Heal(lost)))
	delete(clients, lost)
	for _, survivors := range clients {
		runConcurrently(t, len(survivors), func(index int) error { return survivors[index].runExchanges(recipient) })
	}
	testenv.WaitUntil(t, "the returning proxy has dropped its sessions", func() bool {
		return strings.Contains(string(c.RunCLI(t, "metrics", lost)), "sessions_active 0\n")
	})
}
