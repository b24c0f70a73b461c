package faults_test

import (
	"context"
	"crypto/tls"
	"fmt"
	"maps"
	"net"
	"path/filepath"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/pki"
	"decoysplice/internal/decoy/standin/journal"
	"decoysplice/internal/link"
	"decoysplice/internal/protocol"
)

const journalDirectoryName = "journals"

// shortGracePeriod is for tests that wait until leases expire.
var shortGracePeriod = config.Sessions{LeaseGracePeriod: time.Second}

// statusReader takes the first load report of an agent. It implements link.Observer.
type statusReader struct {
	status link.Status
	stop   context.CancelFunc
}

func (*statusReader) HandleConnect(*link.Client) {}
func (*statusReader) HandleOutage(error)         {}
func (*statusReader) HandleDisconnect(error)     {}

func (r *statusReader) HandleFrame(frame link.Frame) error {
	defer r.stop()
	return frame.Decode(link.FrameStatus, &r.status)
}

func (c *cluster) monitorAgents() {
	credentials, err := pki.Load(c.deployment.PKIDirectory, c.deployment.Proxies[0].Name)
	testenv.RequireNoError(c.t, err)
	for _, agent := range c.deployment.Agents {
		source := c.openNamespace(agent.Name)
		c.agents = append(c.agents, func(context.Context, bool) (net.Conn, error) {
			conn, err := dialFromNamespace(source, agent.Address, time.Second)
			if err != nil {
				return nil, err
			}
			return tls.Client(conn, credentials.ClientConfig(pki.RoleAgent)), nil
		})
	}
}

// getLoads returns the current load of each available decoy.
func (c *cluster) getLoads() map[string]link.Load {
	const pollInterval = 200 * time.Millisecond
	time.Sleep(pollInterval)
	loads := map[string]link.Load{}
	for _, dial := range c.agents {
		ctx, cancel := context.WithTimeout(c.t.Context(), replyTimeout)
		reader := &statusReader{stop: cancel}
		link.Maintain(ctx, dial, 0, reader)
		if reader.status.Loads == nil {
			c.t.Fatalf("an agent sent no report within %s", replyTimeout)
		}
		maps.Copy(loads, reader.status.Loads)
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
