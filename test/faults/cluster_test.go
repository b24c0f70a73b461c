// Package faults_test kills, pauses and partitions the real processes of a lab,
// and compares what clients received with the capture log and the agents' leases.
package faults_test

import (
	"cmp"
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/dataplane/namespace"
	"decoysplice/internal/lab"
	"decoysplice/internal/lab/labtest"
	"decoysplice/internal/link"
)

// The timeouts are long, so that a loaded machine causes no abort or fallback.
const rulesFile = `version: 1
hold_timeout_ms: 40000
vote_deadline_ms: 40000
escalate_unsupported: false
escalate: {smtp: [trigger], ssh: [trigger]}
risky: {smtp: [risky]}
giveaway: [cowrie]
`

// The injections show a client which decoy answered: only a full machine marks
// its reply to a trigger, and only cleanDecoy has no giveaway and never hangs.
const (
	injectFile = `version: 1
inject:
  - {name: tier, role: full, match: NOOP trigger, find: Ok, replace: Full}
  - {name: giveaway, role: cheap, match: NOOP risky, decoy_share: 0.67, find: Ok, replace: cowrie}
  - {name: hang, role: cheap, match: NOOP hang, decoy_share: 0.67, delay_ms: 3600000}
  - {name: backpressure, role: cheap, match: echo backpressure, delay_ms: 1000}
`
	cleanDecoy = "smtp-1"
)

type cluster struct {
	*labtest.Lab
	t          *testing.T
	failpoints labtest.Failpoints // set by startWithFailpoints
	deployment *config.Deployment
	nodes      []lab.Node
	service    lab.Service
	attacker   *os.File // the network namespace
	agents     []link.DialFunc
}

// startCluster starts a lab with three cheap decoys of protocolName. By default
// it has no speculative followers, whose number would depend on measured latency.
func startCluster(t *testing.T, protocolName string, options lab.Options) *cluster {
	testenv.RequireRoot(t)
	options.Directory, options.CheapCounts = t.TempDir(), map[string]int{protocolName: 3}
	if options.Rules == nil {
		options.Rules = []byte(rulesFile)
	}
	options.Sessions.FollowerDebt = cmp.Or(options.Sessions.FollowerDebt, time.Hour)
	options.StandIn.InjectFile = filepath.Join(options.Directory, "inject.yaml")
	options.StandIn.JournalDirectory = filepath.Join(options.Directory, journalDirectoryName)
	testenv.RequireNoError(t, os.WriteFile(options.StandIn.InjectFile, []byte(injectFile), 0o644))
	c := &cluster{Lab: labtest.Start(t, options), t: t}
	status, err := c.Status()
	testenv.RequireNoError(t, err)
	c.nodes, c.service = status.Nodes, status.Services[0]
	c.deployment, err = c.LoadDeployment()
	testenv.RequireNoError(t, err)
	c.attacker = c.openNamespace(lab.AttackerNamespace)
	c.monitorAgents()
	return c
}

// startWithFailpoints is startCluster for SMTP with the executable of failpoints.
func startWithFailpoints(t *testing.T, failpoints labtest.Failpoints, options lab.Options) *cluster {
	options.Binary = failpoints.Binary
	c := startCluster(t, "smtp", options)
	c.failpoints = failpoints
	return c
}

// waitForSuccessorAt returns when proxy-2 has reached the failpoint name.
func (c *cluster) waitForSuccessorAt(name string) {
	c.waitForLogLine("proxy-2", "reached the failpoint "+name)
}

func (c *cluster) openNamespace(name string) *os.File {
	file, err := c.OpenNamespace(name)
	testenv.RequireNoError(c.t, err)
	c.t.Cleanup(func() { file.Close() })
	return file
}

func dialFromNamespace(source *os.File, target netip.AddrPort, timeout time.Duration) (conn net.Conn, err error) {
	err = namespace.Run(source, func() (err error) {
		conn, err = net.DialTimeout("tcp", target.String(), timeout)
		return err
	})
	return conn, err
}

func (c *cluster) dialService(timeout time.Duration) (net.Conn, error) {
	conn, err := c.DialFrom(c.attacker, netip.AddrPortFrom(c.service.Address, c.service.Port), timeout)
	if err == nil {
		c.t.Cleanup(func() { conn.Close() })
	}
	return conn, err
}

func (c *cluster) findHost(decoyName string) lab.Node {
	index := slices.IndexFunc(c.nodes, func(node lab.Node) bool { return slices.Contains(node.Decoys, decoyName) })
	if index < 0 {
		c.t.Fatalf("no host has the decoy %q", decoyName)
	}
	return c.nodes[index]
}

// probeService reports whether a new connection gets its greeting within timeout.
func (c *cluster) probeService(timeout time.Duration) bool {
	client, err := c.connectClient(timeout)
	if client != nil {
		client.Close()
	}
	return err == nil
}

// waitForService returns when so many connections in a row have succeeded that
// none can have been steered to a failed proxy.
func (c *cluster) waitForService() {
	const expectedCount = 30
	testenv.WaitUntil(c.t, fmt.Sprint(expectedCount, " connections in a row succeed"), func() bool {
		successCount := 0
		for successCount < expectedCount && c.probeService(2*time.Second) {
			successCount++
		}
		return successCount == expectedCount
	})
}
