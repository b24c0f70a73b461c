// Package capturetest runs capture nodes inside a test, on loopback sockets and
// on volumes that can lose unsynced data.
package capturetest

import (
	"context"
	"crypto/tls"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/capture/node"
	"decoysplice/internal/capture/reader"
	"decoysplice/internal/capture/store"
	"decoysplice/internal/capture/transport"
	"decoysplice/internal/capture/writer"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/pki"
	"decoysplice/internal/cluster/pki/pkitest"
)

// Options configures a Cluster.
type Options struct {
	// Machines has one element for each node.
	Machines []string
	// Cells, unless empty, names the cells. Each has its own nodes for Machines.
	Cells []string
	// MaintenanceInterval separates background passes. Zero selects the
	// product's defaults.
	MaintenanceInterval time.Duration
	// SealInterval is as in store.Options.
	SealInterval time.Duration
	// RepairMiBPerSecond is as in config.Capture.
	RepairMiBPerSecond uint32
	// OnDisk stores each node's data in a temporary directory instead of its Volume.
	OnDisk bool
}

// Cluster is a set of capture nodes that stops when its test ends. Only the
// test's goroutine may use it.
type Cluster struct {
	Authority *pkitest.Authority
	Nodes     []*Node
	t         testing.TB
	options   Options
}

// Node is one member of a Cluster.
type Node struct {
	config.Capture
	// Volume may be replaced while the node is stopped.
	Volume *Volume
	// NetworkGate, while closed, holds all traffic of the node's listener, as
	// a paused process or a partition does.
	NetworkGate Gate
	// Credentials is issued anew at each start.
	Credentials *pki.Credentials

	cluster *Cluster
	server  *node.Node
	storage *config.Storage
	cancel  context.CancelFunc
	serving sync.WaitGroup
}

// StartCluster starts one node for each of options.Machines, and returns when
// all have caught up.
func StartCluster(t testing.TB, options Options) *Cluster {
	cluster := &Cluster{Authority: pkitest.New(t), t: t, options: options}
	for cellIndex := range max(len(options.Cells), 1) {
		for _, machine := range options.Machines {
			if len(options.Cells) == 0 {
				cluster.AddNode(machine)
			} else {
				cluster.AddCellNode(options.Cells[cellIndex], options.Cells[cellIndex]+machine)
			}
		}
	}
	for _, member := range cluster.Nodes {
		member.WaitForCatchUp()
	}
	return cluster
}

// AddNode starts another node on machine and announces it to the others.
func (c *Cluster) AddNode(machine string) *Node { return c.AddCellNode("", machine) }

// AddCellNode is AddNode for the named cell.
func (c *Cluster) AddCellNode(cell, machine string) *Node {
	added := &Node{Volume: NewVolume(), cluster: c}
	added.Name, added.Machine, added.Cell = fmt.Sprintf("capture-%d", len(c.Nodes)), machine, cell
	added.RepairMiBPerSecond = c.options.RepairMiBPerSecond
	// On a loopback address of its own, the node finds its port free after a restart.
	address := netip.AddrFrom4([4]byte{127, 1 + rand.N[byte](254), rand.N[byte](255), 1 + rand.N[byte](254)})
	added.Address = netip.AddrPortFrom(address, 0)
	if c.options.OnDisk {
		added.Directory = c.t.TempDir()
	}
	c.Nodes = append(c.Nodes, added)
	added.Start()
	c.t.Cleanup(added.Stop)
	c.AnnounceNodes()
	return added
}

// AnnounceNodes gives the current value of Nodes to each node.
func (c *Cluster) AnnounceNodes() {
	for _, member := range c.Nodes {
		member.server.SetNodes(c.ListCaptures())
	}
}

// ListCaptures returns the configuration of each node.
func (c *Cluster) ListCaptures() []config.Capture {
	var captures []config.Capture
	for _, member := range c.Nodes {
		captures = append(captures, member.Capture)
	}
	return captures
}

// NewWriter returns an available writer with a proxy's credentials.
func (c *Cluster) NewWriter(name string) *writer.Writer { return c.NewCellWriter("", name) }

// NewCellWriter is NewWriter for the named cell.
func (c *Cluster) NewCellWriter(cell, name string) *writer.Writer {
	nodes := slices.DeleteFunc(c.ListCaptures(), func(member config.Capture) bool { return member.Cell != cell })
	credentials := c.Authority.Issue(name, pki.RoleProxy)
	created := writer.New(writer.Options{TLS: credentials.ClientConfig(pki.RoleCapture), Nodes: nodes})
	c.t.Cleanup(created.Close)
	testenv.WaitUntil(c.t, "the writer is available", created.Available)
	return created
}

// NewReader returns a live reader with an analyst's credentials.
func (c *Cluster) NewReader() *reader.Reader {
	return reader.NewLive(c.NewAnalystTLS(), c.ListCaptures())
}

// NewAnalystTLS returns an analyst's client configuration.
func (c *Cluster) NewAnalystTLS() *tls.Config {
	return c.Authority.Issue(config.AnalystName, pki.RoleAnalyst).ClientConfig(pki.RoleCapture)
}

// Start starts a node that is not running.
func (n *Node) Start() {
	c := n.cluster
	listener, err := net.Listen("tcp", n.Address.String())
	if err != nil {
		c.t.Fatal(err)
	}
	n.Address = netip.MustParseAddrPort(listener.Addr().String())
	var volume store.Volume = n.Volume
	if c.options.OnDisk {
		volume = store.OpenVolume(n.Directory)
	}
	n.Credentials = c.Authority.Issue(n.Name, pki.RoleCapture)
	n.server, err = node.Open(node.Options{
		Self:            n.Capture,
		Nodes:           c.ListCaptures(),
		Credentials:     n.Credentials,
		Volume:          volume,
		RepairInterval:  c.options.MaintenanceInterval,
		SealInterval:    c.options.SealInterval,
		StorageInterval: c.options.MaintenanceInterval,
		ScrubInterval:   c.options.MaintenanceInterval,
	})
	if err != nil {
		c.t.Fatal(err)
	}
	if n.storage != nil {
		n.SetStorage(*n.storage)
	}
	ctx, cancel := context.WithCancel(context.Background())
	n.cancel = cancel
	n.serving.Go(func() { n.server.Serve(ctx, gatedListener{listener, &n.NetworkGate}) })
}

// SetStorage starts the maintenance of sealed segments, also after restarts.
func (n *Node) SetStorage(storage config.Storage) {
	n.storage = &storage
	if err := n.server.SetStorage(storage); err != nil {
		n.cluster.t.Fatal(err)
	}
}

// TrySetStorage is SetStorage for settings that the node may reject. They do not outlast a restart.
func (n *Node) TrySetStorage(storage config.Storage) error { return n.server.SetStorage(storage) }

// Stop stops the node, if it is running, and opens its gates.
func (n *Node) Stop() {
	n.cancel()
	n.NetworkGate.Open()
	n.Volume.SyncGate.Open()
	n.serving.Wait()
}

// StopNodes stops nodes together, so that none repairs the copies of another.
func StopNodes(nodes ...*Node) {
	for _, member := range nodes {
		member.cancel()
	}
	for _, member := range nodes {
		member.Stop()
	}
}

// CutPower stops the node and discards part of its unsynced data.
func (n *Node) CutPower(random *rand.Rand) {
	survivor := n.Volume.SimulatePowerLoss(random)
	n.Stop()
	n.Volume = survivor
}

// RequestStatus calls operation on the node with an operator's credentials.
func (n *Node) RequestStatus(operation transport.Operation) transport.Status {
	c := n.cluster
	tlsConfig := c.Authority.Issue(config.OperatorName, pki.RoleOperator).ClientConfig(pki.RoleCapture)
	status, err := transport.RequestStatus(c.t.Context(), tlsConfig, n.Node, transport.Request{Operation: operation})
	if err != nil {
		c.t.Fatal(err)
	}
	return status
}

// WaitForCatchUp waits until the node answers for its data.
func (n *Node) WaitForCatchUp() {
	testenv.WaitUntil(n.cluster.t, n.Name+" has caught up", func() bool { return n.RequestStatus(transport.OperationStatus).CaughtUp })
}

// SetUnconfirmedStorage calls node.Node.SetUnconfirmedStorage. A restart does not repeat that.
func (n *Node) SetUnconfirmedStorage(storage config.Storage) error {
	return n.server.SetUnconfirmedStorage(storage)
}
