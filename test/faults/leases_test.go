package faults_test

import (
	"context"
	"crypto/tls"
	"fmt"
	"maps"
	"net"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"decoysplice/internal/agent/link"
	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/pki"
	"decoysplice/internal/decoy/standin/journal"
	"decoysplice/internal/protocol"
)

const journalDirectoryName = "journals"

// agentMonitor receives the load reports that an agent sends to proxies.
type agentMonitor struct{ status atomic.Pointer[link.Status] }

func (m *agentMonitor) HandleConnect(*link.Client) {}
func (m *agentMonitor) HandleDisconnect(error)     { m.status.Store(nil) }

func (m *agentMonitor) HandleFrame(frame link.Frame) error {
	var status link.Status
	err := frame.Decode(link.FrameStatus, &status)
	m.status.Store(&status)
	return err
}

func (c *cluster) monitorAgents() {
	credentials, err := pki.Load(c.deployment.PKIDirectory, c.deployment.Proxies[0].Name)
	testenv.RequireNoError(c.t, err)
	var monitors sync.WaitGroup
	for _, agent := range c.deployment.Agents {
		monitor, source := &agentMonitor{}, c.openNamespace(agent.Name)
		c.agents = append(c.agents, monitor)
		dial := func(context.Context) (net.Conn, error) {
			conn, err := dialFromNamespace(source, agent.Address, time.Second)
			if err != nil {
				return nil, err
			}
			return tls.Client(conn, credentials.ClientConfig(pki.RoleAgent)), nil
		}
		monitors.Go(func() { link.Maintain(c.t.Context(), dial, monitor) })
	}
	c.t.Cleanup(monitors.Wait)
}

// getLoads returns the load of each available decoy from the agents' next reports.
func (c *cluster) getLoads() map[string]link.Load {
	for _, monitor := range c.agents {
		monitor.status.Store(nil)
	}
	loads := map[string]link.Load{}
	for _, monitor := range c.agents {
		var status *link.Status
		testenv.WaitUntil(c.t, "an agent reports", func() bool { status = monitor.status.Load(); return status != nil })
		maps.Copy(loads, status.Loads)
	}
	return loads
}

type leaseCounts struct{ cheap, speculative, full int }

func (c *cluster) waitForLeases(expected leaseCounts) {
	c.t.Helper()
	var actual leaseCounts
	defer func() {
		if actual != expected {
			c.t.Logf("the leases are %+v", actual)
		}
	}()
	testenv.WaitUntil(c.t, fmt.Sprintf("the leases are %+v", expected), func() bool {
		actual = leaseCounts{}
		for name, load := range c.getLoads() {
			if c.findHost(name).Tier == protocol.Cheap {
				actual.cheap += load.SessionCount
			} else {
				actual.speculative += load.SessionCount - load.ClaimedCount
				actual.full += load.ClaimedCount + load.IdleCount
			}
		}
		return actual == expected
	})
}

// waitForEmptyDecoys requires that no agent has a lease and, by their own
// journals, no decoy host has a session.
func (c *cluster) waitForEmptyDecoys() {
	c.t.Helper()
	c.waitForLeases(leaseCounts{})
	testenv.WaitUntil(c.t, "the decoy hosts have closed all their sessions", func() bool {
		paths, err := filepath.Glob(filepath.Join(c.Directory, journalDirectoryName, journal.FilePattern))
		testenv.RequireNoError(c.t, err)
		openCount, closeCount := 0, 0
		for _, path := range paths {
			testenv.RequireNoError(c.t, journal.ReadFile(path, func(entry journal.Entry) {
				if entry.Open != nil {
					openCount++
				} else if entry.CloseTime != 0 {
					closeCount++
				}
			}))
		}
		return len(paths) > 0 && openCount == closeCount
	})
}
