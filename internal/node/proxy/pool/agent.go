package pool

import (
	"context"
	"errors"
	"log/slog"
	"slices"

	"decoysplice/internal/cluster/config"
	"decoysplice/internal/link"
)

var errNoLink = errors.New("the link is closed")

// agentLink is the pool's view of one agent.
type agentLink struct {
	pool       *Pool
	node       config.Node
	socketPath string

	members []*member
	// health has the host name as its key. Like leases, it outlives an inventory.
	health map[string]*hostHealth
	// isPermanent is false if the agent is connected only on demand.
	isPermanent bool
	// isUsed is set by each such demand.
	isUsed bool

	// stop is nil while the link does not run.
	stop context.CancelFunc
	// dialed ends with the result of the link's first dial.
	dialed context.Context
	// client is nil between incarnations, and failure is then the reason.
	client  *link.Client
	failure error
	// loads is from the latest status. It does not apply during an outage.
	loads     map[string]link.Load
	hasOutage bool
	// shortcuts has the host name as its key.
	shortcuts map[string]context.CancelFunc
}

func newAgentLink(p *Pool, settings config.Agent) *agentLink {
	dialed, markDialed := context.WithCancel(context.Background())
	markDialed()
	return &agentLink{pool: p, node: settings.Node, socketPath: settings.Socket, dialed: dialed, failure: errNoLink, shortcuts: map[string]context.CancelFunc{}}
}

func (a *agentLink) startLocked() {
	if a.stop != nil {
		return
	}
	observer := &linkObserver{agent: a}
	observer.ctx, a.stop = context.WithCancel(context.Background())
	a.dialed, observer.markDialed = context.WithCancel(observer.ctx)
	a.pool.links.Go(func() { link.Maintain(observer.ctx, a.dialAgent, a.pool.options.GracePeriod, observer) })
	a.pool.links.Go(func() { a.stopWhenIdle(observer.ctx) })
}

func (a *agentLink) stopLocked() {
	if a.stop != nil {
		a.stop()
		a.stop = nil
		a.clearClientLocked(errNoLink)
	}
}

// probeHost blocks until the named host answers or a link to it ends. It reports
// true as well if the pool has stopped using the host.
func (a *agentLink) probeHost(hostName string) (isAnswered bool) {
	a.pool.mutex.Lock()
	client, members, isStopped := a.client, a.members, a.stop == nil
	a.pool.mutex.Unlock()
	index := slices.IndexFunc(members, func(m *member) bool { return m.host.Name == hostName })
	return isStopped || index < 0 || client != nil && client.Probe(context.Background(), members[index].Name)
}

func (a *agentLink) clearClientLocked(cause error) {
	a.client, a.failure, a.loads, a.hasOutage = nil, cause, nil, false
	a.applyLoadsLocked()
}

func (a *agentLink) applyLoadsLocked() {
	hasSpeedChanged := false
	for _, target := range a.members {
		load, isReported := a.loads[target.Name]
		hasSpeedChanged = hasSpeedChanged || load.Speed != target.load.Speed
		target.load, target.available, target.openCount = load, isReported && !a.hasOutage, 0
		target.host.health.cpuPercent.Store(int64(load.CPUPercent))
		if target.available && target.host.health.getRoundTrip() == 0 {
			target.host.health.observeRequest() // A probe follows.
		}
	}
	if hasSpeedChanged {
		a.pool.updateSpeedsLocked()
	}
	a.updateShortcutsLocked()
}

// linkObserver implements link.Observer for one run of an agent's link.
type linkObserver struct {
	agent      *agentLink
	ctx        context.Context
	markDialed context.CancelFunc
	// isFailureLogged suppresses the log entries of repeated dials.
	isFailureLogged bool
}

// updateAgent ignores the events of a link that has been stopped.
func (o *linkObserver) updateAgent(update func(*agentLink)) {
	o.agent.pool.mutex.Lock()
	defer o.agent.pool.mutex.Unlock()
	if o.ctx.Err() == nil {
		update(o.agent)
	}
	o.markDialed()
}

func (o *linkObserver) HandleConnect(client *link.Client) {
	o.updateAgent(func(a *agentLink) { a.client, o.isFailureLogged = client, false })
	if o.agent.pool.options.HandleArchiveJob != nil {
		client.Send(link.FrameArchiveJob, nil)
	}
}

func (o *linkObserver) HandleFrame(frame link.Frame) error {
	if handle := o.agent.pool.options.HandleArchiveJob; frame.Type == link.FrameArchiveJob && handle != nil {
		var job link.ArchiveJob
		err := frame.Decode(link.FrameArchiveJob, &job)
		if err == nil {
			handle(job)
		}
		return err
	}
	var status link.Status
	if err := frame.Decode(link.FrameStatus, &status); err != nil {
		return err
	}
	o.updateAgent(func(a *agentLink) {
		a.loads = status.Loads
		a.applyLoadsLocked()
	})
	return nil
}

func (o *linkObserver) HandleOutage(cause error) {
	o.updateAgent(func(a *agentLink) {
		if cause != nil {
			slog.Warn("agent link is interrupted", "agent", a.node.Name, "cause", cause)
		} else {
			slog.Info("agent link has resumed", "agent", a.node.Name)
		}
		a.hasOutage = cause != nil
		a.applyLoadsLocked()
	})
}

func (o *linkObserver) HandleDisconnect(cause error) {
	o.updateAgent(func(a *agentLink) {
		if !o.isFailureLogged {
			slog.Warn("agent is unreachable", "agent", a.node.Name, "cause", cause)
		}
		o.isFailureLogged = true
		a.clearClientLocked(cause)
	})
}
