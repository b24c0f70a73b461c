// Package pool chooses decoys for a proxy and leases sessions on them.
//
// Agents are the authority on their slots. The pool's view of their load is a
// hint, so it tries another decoy after a refusal, and also while an agent is
// slow to answer.
package pool

import (
	"crypto/tls"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"decoysplice/internal/cluster/config"
	"decoysplice/internal/link"
	"decoysplice/internal/persona"
	"decoysplice/internal/protocol"
	"decoysplice/internal/visit"
)

// ErrUnavailable reports that no decoy accepted a Request.
var ErrUnavailable = errors.New("no decoy is available")

// Options configures a Pool.
type Options struct {
	// Machine is that of the proxy. Cheap decoys on it are preferred.
	Machine string
	// GracePeriod is how long a lease outlives the connection to its agent.
	GracePeriod time.Duration
	// FailoverTimeout is how long a host is suspect before it is unresponsive. Zero means for ever.
	FailoverTimeout time.Duration
	// TLS authenticates the proxy and the agents.
	TLS *tls.Config
	// HandleArchiveJob, if not nil, takes the jobs of agents. It must not block.
	HandleArchiveJob func(link.ArchiveJob)
}

// Request describes the decoy that a session needs.
type Request struct {
	Tier    protocol.Tier
	Binding protocol.Binding
	// Decoy, if not empty, is the only decoy to ask. It may be on any agent.
	Decoy string
	// Epoch is that of the session's owner; see Pool.Resume.
	Epoch uint32
	// Speculative lets the agent evict the lease until Claim is called.
	Speculative bool
	// Slot, if set, is the visit's slot. Its decoy takes the place of Decoy.
	Slot visit.Slot
	// GetMinGeneration, if not nil, supplies link.OpenRequest.MinGeneration for each attempt.
	GetMinGeneration func() uint64
	// AccountQuery is as in link.OpenRequest.
	AccountQuery *protocol.AccountQuery
	// RecordsChanges and ChangeSequence are as in link.OpenRequest.
	RecordsChanges bool
	ChangeSequence uint64
	// HasWrites is set if Slot has a visit's writes.
	HasWrites bool
	// PrefersWholeVM chooses a slot only if no whole machine is free. Without it, whole
	// machines are chosen only where there is no other kind.
	PrefersWholeVM bool
	// EncodeHostKeys, if not nil, supplies Binding.HostKeys.
	EncodeHostKeys func() *protocol.HostKeys
	// GetRole, if not nil, supplies Binding.Role.
	GetRole func() *persona.Role
	// ListPasswords, if not nil, supplies Binding.Passwords.
	ListPasswords func() protocol.Passwords
	// Detachable permits Lease.Detach.
	Detachable bool
	// Exclude names decoys that must not be chosen. Their hosts are avoided
	// where possible. A request for a cheap decoy also excludes those that the
	// same session has open or is opening.
	Exclude []string
	// HandleSuspicion, if not nil, is called in a new goroutine after the result
	// of Pool.IsUnresponsive, or for a full machine of Pool.IsSuspect, has changed for the leased decoy.
	HandleSuspicion func()

	protection link.Protection
	transfer   link.Transfer
}

func (r Request) getClass() class {
	return class{tier: r.Tier, persona: r.Binding.Persona, protocol: r.Binding.Protocol}
}

func (r Request) convertFor(target *member) link.OpenRequest {
	if target.host.TakesHostKeys() && r.EncodeHostKeys != nil && r.Binding.Protocol == "ssh" {
		r.Binding.HostKeys = r.EncodeHostKeys()
	}
	if r.Binding.IsVaried && r.GetRole != nil {
		r.Binding.Role = r.GetRole()
	}
	if target.Tier == protocol.Full && r.ListPasswords != nil && (r.Binding.SharesSlot() || r.Binding.Protocol == "postgres") {
		r.Binding.Passwords = r.ListPasswords()
	}
	if target.Tier == protocol.Cheap {
		r.Binding.Kernel = nil // its host has the persona
	}
	var minGeneration uint64
	if r.GetMinGeneration != nil {
		minGeneration = r.GetMinGeneration()
	}
	return link.OpenRequest{
		Decoy:          target.Name,
		Host:           target.host.Name,
		Binding:        r.Binding,
		Epoch:          r.Epoch,
		RecordsChanges: r.RecordsChanges,
		ChangeSequence: r.ChangeSequence,
		Replaceable:    target.Tier == protocol.Cheap,
		Speculative:    r.Speculative,
		Protection:     r.protection,
		Returning:      r.Slot != visit.Slot{},
		Slot:           r.Slot,
		AccountQuery:   r.AccountQuery,
		HasWrites:      r.HasWrites,
		MinGeneration:  minGeneration,
		Transfer:       r.transfer,
		Detachable:     r.Detachable,
	}
}

// Pool is safe for concurrent use.
type Pool struct {
	options Options
	links   sync.WaitGroup

	// mutex also guards the mutable fields of agents, hosts and members.
	mutex   sync.Mutex
	agents  map[string]*agentLink
	members map[string]*member
	// subsets ranks the agents of each class, and classes caches their decoys.
	subsets map[class]subset
	classes map[class][]candidate
	// placements names the decoys that each session has open or is opening.
	placements map[string][]string
	// failures names those on which its leases have failed recently, oldest first.
	failures map[string][]string
	// typicalOpens holds the time of an open over all hosts.
	typicalOpens map[class]latencyEstimate

	// The remaining fields are read without the mutex.
	healthByDecoy atomic.Pointer[map[string]*hostHealth]
	speeds        atomic.Pointer[speedTable]
	// latestHosts holds the host of each tier's latest selection.
	latestHosts map[protocol.Tier]*atomic.Pointer[hostHealth]
}

// New returns a pool with no agents.
func New(options Options) *Pool {
	p := &Pool{
		options:      options,
		placements:   map[string][]string{},
		failures:     map[string][]string{},
		typicalOpens: map[class]latencyEstimate{},
		latestHosts:  map[protocol.Tier]*atomic.Pointer[hostHealth]{protocol.Cheap: {}, protocol.Full: {}},
	}
	p.healthByDecoy.Store(&map[string]*hostHealth{})
	p.speeds.Store(&speedTable{})
	return p
}

// SetAgents replaces the inventory. Leases on a removed agent fail. position determines
// the agents that this proxy uses.
func (p *Pool) SetAgents(inventory []config.Agent, position Position) {
	subsets := selectSubsets(inventory, p.options.Machine, position)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	removed := p.agents
	p.agents, p.members, p.subsets, p.classes = map[string]*agentLink{}, map[string]*member{}, subsets, map[class][]candidate{}
	for _, settings := range inventory {
		// An agent that only left the subset keeps its link while it has leases.
		agent := removed[settings.Name]
		if agent != nil && agent.node.Address == settings.Address {
			delete(removed, settings.Name)
		} else {
			agent = newAgentLink(p, settings)
		}
		p.agents[settings.Name], agent.isPermanent = agent, false
		for _, selected := range subsets {
			_, isMember := selected[settings.Name]
			agent.isPermanent = agent.isPermanent || isMember
		}
		p.addMembersLocked(agent, settings.Hosts)
		if agent.isPermanent {
			agent.startLocked()
		}
	}
	for _, agent := range removed {
		agent.stopLocked()
	}
	healthByDecoy := make(map[string]*hostHealth, len(p.members))
	for name, added := range p.members {
		healthByDecoy[name] = added.host.health
	}
	p.healthByDecoy.Store(&healthByDecoy)
	p.updateSpeedsLocked()
}

func (p *Pool) addMembersLocked(agent *agentLink, hosts []config.DecoyHost) {
	previous := agent.health
	agent.members, agent.health = nil, map[string]*hostHealth{}
	for _, settings := range hosts {
		health := previous[settings.Name]
		if health == nil {
			health = newHostHealth(func() bool { return agent.probeHost(settings.Name) })
			health.failoverTimeout = p.options.FailoverTimeout
		}
		agent.health[settings.Name] = health
		parent := &host{DecoyHost: settings, agent: agent, health: health}
		for _, settings := range settings.Decoys {
			added := &member{Decoy: settings, host: parent}
			p.members[settings.Name] = added
			agent.members = append(agent.members, added)
			if agent.isPermanent {
				p.latestHosts[settings.Tier].CompareAndSwap(nil, health)
			}
		}
	}
	agent.applyLoadsLocked()
}

// IsSuspect reports whether the host of decoyName, or its agent, has stopped
// answering. Like GetRoundTrip, it takes no lock.
func (p *Pool) IsSuspect(decoyName string) bool {
	health := (*p.healthByDecoy.Load())[decoyName]
	return health != nil && health.isSilent.Load()
}

// IsUnresponsive reports whether the host of decoyName has been suspect for Options.FailoverTimeout.
func (p *Pool) IsUnresponsive(decoyName string) bool {
	health := (*p.healthByDecoy.Load())[decoyName]
	return health != nil && health.isUnresponsive.Load()
}

// NotifyUnresponsive probes the host of decoyName, and calls callback if IsUnresponsive holds before stop is called.
func (p *Pool) NotifyUnresponsive(decoyName string, callback func()) (stop func()) {
	health, watcher := (*p.healthByDecoy.Load())[decoyName], &Lease{tier: protocol.Cheap}
	if health == nil {
		return func() {}
	}
	check := func() {
		if health.isUnresponsive.Load() {
			callback()
		}
	}
	health.addWatcher(watcher, check)
	health.observeRequest()
	check()
	return func() { health.removeWatcher(watcher) }
}

// GetRoundTrip predicts Lease.GetRoundTrip for the next lease in tier.
func (p *Pool) GetRoundTrip(tier protocol.Tier) time.Duration {
	if health := p.latestHosts[tier].Load(); health != nil {
		return health.getRoundTrip()
	}
	return 0
}

// GetFullHostLoad returns the CPU load in percent of the latest full lease's host, or 0 if that reports none. It takes no lock.
func (p *Pool) GetFullHostLoad() int {
	if health := p.latestHosts[protocol.Full].Load(); health != nil {
		return int(health.cpuPercent.Load())
	}
	return 0
}

// Close ends all leases and links.
func (p *Pool) Close() {
	p.SetAgents(nil, Position{})
	p.links.Wait()
}
