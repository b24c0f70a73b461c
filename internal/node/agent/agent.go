// Package agent is the trusted node in front of a group of decoy hosts. It
// contains them, leases their slots to proxies and routes their sessions.
//
// A lease is a leg of package link. It has one owner at a time, and it outlives
// a lost connection to that proxy or to its host by a grace period.
package agent

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"decoysplice/internal/cluster/config"
	"decoysplice/internal/containment/egress"
	"decoysplice/internal/decoy"
	"decoysplice/internal/link"
	"decoysplice/internal/node/agent/spool"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
	"decoysplice/internal/visit"
)

// Options configures an Agent.
type Options struct {
	Hosts []config.DecoyHost
	// Directory holds the visits' records and the snapshots of guests.
	Directory string
	// ReturnTTL is how long a retained slot outlives its last session.
	ReturnTTL time.Duration
	// GracePeriod is how long the slots of a host outlive the connection to it.
	GracePeriod time.Duration
	// Adapters reaches external hosts.
	Adapters map[string]protocol.Adapter
	Firewall Firewall
	// DialHost connects from the decoy namespace. The default is the process's own.
	DialHost HostDialer
	// RecordEgress receives rate-limited events concurrently. It must not block.
	RecordEgress func(event.Egress)
	// RecordActivity, if not nil, is called concurrently. It must not block.
	RecordActivity func(event.Activity)
	// Spool, if not nil, is where both functions append their events.
	Spool *spool.Spool
}

// Agent serves the decoy hosts of one config.Agent.
type Agent struct {
	options   Options
	table     *leaseTable
	visits    *visit.Directory
	archivers archiverSet
	// adapters starts as options.Adapters.
	adapters atomic.Pointer[map[string]protocol.Adapter]
	// inventoryMutex serializes SetHosts, which signals inventoryChanges.
	inventoryMutex   sync.Mutex
	inventory        []config.DecoyHost
	inventoryChanges chan struct{}
}

// backend reaches one decoy host.
type backend interface {
	// monitorHost keeps the host's readiness in the lease table until ctx ends.
	monitorHost(ctx context.Context)
	// openSession starts a session in the lease's slot. The backend destroys
	// the slot's state when the slot's context ends.
	openSession(held *lease, request link.OpenRequest) (protocol.Conn, error)
}

// New returns an agent whose hosts are not yet available.
func New(options Options) (*Agent, error) {
	a := &Agent{
		options:          options,
		table:            newLeaseTable(options.ReturnTTL),
		visits:           visit.NewDirectory(options.ReturnTTL),
		inventoryChanges: make(chan struct{}, 1),
	}
	a.table.sendJob = a.archivers.sendJob
	a.SetAdapters(options.Adapters)
	return a, a.SetHosts(options.Hosts)
}

// SetVisitStorage bounds the logs and archives that the agent stores as an owner of visits.
func (a *Agent) SetVisitStorage(limits config.VisitStorage) { a.visits.SetLimits(limits) }

// SetOwnersEpoch makes the agent refuse the proxies that have missed a change of the owners of visits.
func (a *Agent) SetOwnersEpoch(epoch config.OwnersEpoch) { a.visits.SetEpoch(epoch) }

// Serve answers the proxies that authenticate with settings, until ctx ends.
func (a *Agent) Serve(ctx context.Context, remote net.Listener, local *net.UnixListener, settings *tls.Config) {
	if a.options.Directory != "" {
		defer a.visits.OpenStore(a.options.Directory)()
	}
	var monitors sync.WaitGroup
	defer monitors.Wait()
	monitors.Go(func() { a.monitorContainment(ctx) })
	monitors.Go(func() { a.runHosts(ctx) })
	localOptions := link.LocalOptions{Listener: local, TLS: settings, DialShortcut: a.dialShortcut}
	link.ServeWithLocal(ctx, tls.NewListener(remote, settings), localOptions, func(ctx context.Context, control *link.Control) link.Handler {
		go a.table.sendStatus(ctx, control)
		return proxyHandler{agent: a, control: control, acceptJobs: sync.OnceFunc(func() { a.archivers.addProxy(ctx, control) })}
	})
}

// proxyHandler implements link.Handler.
type proxyHandler struct {
	agent      *Agent
	control    *link.Control
	acceptJobs func()
}

func (h proxyHandler) Open(ctx context.Context, request link.OpenRequest) (session protocol.Conn, err error) {
	if request.JoinsVisit {
		return h.agent.visits.Join(request.Binding), nil
	}
	table := h.agent.table
	if request.SlotAction != "" {
		return decoy.NewClosingConn(protocol.Message{}), table.changeSlot(request)
	}
	if request.Transfer == link.TransferSnapshot {
		return table.openSnapshot(ctx, h.control.GetConnectionContext(), request)
	}
	held, err := table.grantLease(ctx, request)
	if err != nil {
		return nil, err
	}
	defer func() {
		if session == nil { // after an error or an adapter's panic
			table.releaseLease(held)
		}
	}()
	conn, err := table.openSession(held, request)
	if link.IsRefusal(err, visit.ErrSlotGone) {
		table.removeDeadSlot(held)
	}
	if err != nil {
		return nil, err
	}
	context.AfterFunc(held.ctx, func() { closeSession(conn, context.Cause(held.ctx)) })
	replay := egress.NewLeg(request.Binding)
	return &leasedConn{replay: replay, conn: conn, table: table, lease: held, adapter: (*h.agent.adapters.Load())[request.Binding.Protocol]}, nil
}

// ForwardProbe implements link.ProbeForwarder. An external host has no link, so
// the agent answers for it.
func (h proxyHandler) ForwardProbe(ctx context.Context, decoyName string) (isAnswered bool) {
	member := h.agent.table.findDecoy(decoyName)
	if member == nil {
		return true
	}
	if bundled, ok := member.host.backend.(*bundledBackend); ok {
		client := bundled.client.Load()
		return client != nil && client.Probe(ctx, decoyName)
	}
	return true
}

func (h proxyHandler) HandleFrame(frame link.Frame) error {
	if frame.Type == link.FrameArchiveJob {
		h.acceptJobs()
		return nil
	}
	return fmt.Errorf("unexpected control frame type %d from a proxy", frame.Type)
}

// leasedConn passes no message in either direction after its lease has ended.
// It implements link.LeasedConn, link.ForwardedConn and link.DetachableConn.
type leasedConn struct {
	conn    protocol.Conn
	table   *leaseTable
	lease   *lease
	adapter protocol.Adapter
	replay  *egress.Leg
}

func (c *leasedConn) Read() (protocol.Message, error) {
	message, err := c.conn.Read()
	if c.lease.ctx.Err() != nil {
		return protocol.Message{}, context.Cause(c.lease.ctx)
	}
	return message, err
}

func (c *leasedConn) Write(messages ...protocol.Message) error {
	if c.lease.ctx.Err() != nil {
		return context.Cause(c.lease.ctx)
	}
	c.lease.markActive()
	c.attributeEgress(messages)
	return c.conn.Write(messages...)
}

func (c *leasedConn) GetLeg() *link.Leg {
	leg, _ := c.conn.(*link.Leg)
	return leg
}

// GetSlotGeneration implements link.GenerationConn.
func (c *leasedConn) GetSlotGeneration() uint64 {
	if leg := c.GetLeg(); leg != nil {
		return leg.GetSlotGeneration()
	}
	return 0
}

func (c *leasedConn) ObserveTraffic() { c.lease.markActive() }

func (c *leasedConn) Claim() bool {
	isLive := c.table.claimLease(c.lease)
	if leg, ok := c.conn.(*link.Leg); ok {
		leg.Claim(nil) // raises the slot's CPU priority
	}
	return isLive
}

func (c *leasedConn) Retain() {
	c.table.retainSlot(c.lease)
	if leg := c.GetLeg(); leg != nil && c.lease.slot.decoy.host.keepsSlots() {
		leg.Retain() // lets the slot outlive this process
	}
}

// RecordChanges implements link.RecordingConn.
func (c *leasedConn) RecordChanges() {
	if leg := c.GetLeg(); leg != nil {
		leg.RecordChanges()
	}
}

func (c *leasedConn) Close() error {
	c.table.releaseLease(c.lease)
	return nil
}

// closeSession passes cause to the proxy, if the session is routed to it.
func closeSession(conn protocol.Conn, cause error) {
	if leg, ok := conn.(*link.Leg); ok {
		leg.CloseWithCause(cause)
	} else {
		conn.Close()
	}
}
