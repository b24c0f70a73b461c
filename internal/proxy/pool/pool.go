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

	"decoysplice/internal/agent/link"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/protocol"
)

// ErrUnavailable reports that no decoy accepted a Request.
var ErrUnavailable = errors.New("no decoy is available")

// Options configures a Pool.
type Options struct {
	// Name is the proxy's name. It determines the proxy's subset of agents.
	Name string
	// TLS authenticates the proxy and the agents.
	TLS *tls.Config
}

// Request describes the decoy that a session needs.
type Request struct {
	Tier    protocol.Tier
	Binding protocol.Binding
	// Speculative lets the agent evict the lease until Claim is called.
	Speculative bool
	// Returning asks for the slot that was retained for Binding.
	Returning bool
	// Detachable permits Lease.Detach.
	Detachable bool
	// Exclude names decoys that must not be chosen. Their hosts are avoided
	// where possible. A request for a cheap decoy also excludes those that the
	// same session has open or is opening.
	Exclude []string
	// HandleSuspicion, if not nil, is called in a new goroutine after the result
	// of Pool.IsSuspect has changed for the leased decoy.
	HandleSuspicion func()
}

func (r Request) getClass() class {
	return class{tier: r.Tier, persona: r.Binding.Persona, protocol: r.Binding.Protocol}
}

// Lease is a session on a decoy. It implements protocol.Conn.
type Lease struct {
	*link.Leg
	decoyName string
	detector  *silenceDetector
	// forget removes the lease from Pool.placements, once.
	forget func()
	// requestIndex orders the leases of a host by their latest request.
	requestIndex atomic.Uint64
}

// Read returns the decoy's next message.
func (l *Lease) Read() (protocol.Message, error) {
	message, err := l.Leg.Read()
	if err == nil {
		l.detector.observeResponse()
	}
	return message, err
}

// Write sends messages to the decoy.
func (l *Lease) Write(messages ...protocol.Message) error {
	l.observeRequest()
	return l.Leg.Write(messages...)
}

// TryWrite sends message unless that would block, and reports whether it did.
func (l *Lease) TryWrite(message protocol.Message) bool {
	l.observeRequest()
	return l.Leg.TryWrite(message)
}

// Close ends the session without blocking.
func (l *Lease) Close() error {
	l.forget()
	l.detector.removeWatcher(l)
	return l.Leg.Close()
}

// Decoy returns the name of the leased decoy.
func (l *Lease) Decoy() string { return l.decoyName }

// Pool is safe for concurrent use.
type Pool struct {
	options Options
	links   sync.WaitGroup

	// mutex also guards the mutable fields of agents, hosts and members.
	mutex    sync.Mutex
	agents   map[config.Node]*agentLink
	members  map[string]*member
	classes  map[class][]*member
	retained map[link.ReturnKey]retention
	// placements names the decoys that each session has open or is opening.
	placements map[string][]string
	// typicalLogLatencies holds the average logarithm of the time of an open.
	typicalLogLatencies map[class]float64

	// detectors has the decoy name as its key. It is read without the mutex.
	detectors atomic.Pointer[map[string]*silenceDetector]
}

// retention locates a retained slot.
type retention struct {
	agent     *agentLink
	decoyName string
}

// New returns a pool with no agents.
func New(options Options) *Pool {
	p := &Pool{options: options, retained: map[link.ReturnKey]retention{}, placements: map[string][]string{}, typicalLogLatencies: map[class]float64{}}
	p.detectors.Store(&map[string]*silenceDetector{})
	return p
}

// SetAgents replaces the inventory. Leases on a removed agent fail.
func (p *Pool) SetAgents(inventory []config.Agent) {
	subset := selectSubset(p.options.Name, inventory)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	removed := p.agents
	p.agents, p.members, p.classes = map[config.Node]*agentLink{}, map[string]*member{}, map[class][]*member{}
	for _, settings := range inventory {
		// An agent that only left the subset keeps its link, and so its leases.
		agent, connected := removed[settings.Node]
		delete(removed, settings.Node)
		if !connected {
			if !subset[settings.Name] && !hasFullMachine(settings) {
				continue
			}
			agent = p.startLink(settings.Node)
		}
		p.agents[settings.Node], agent.isInSubset = agent, subset[settings.Name]
		p.addMembersLocked(agent, settings.Hosts)
	}
	for _, agent := range removed {
		agent.stop()
	}
	detectors := make(map[string]*silenceDetector, len(p.members))
	for name, added := range p.members {
		detectors[name] = added.host.detector
	}
	p.detectors.Store(&detectors)
}

func (p *Pool) addMembersLocked(agent *agentLink, hosts []config.DecoyHost) {
	previous := agent.detectors
	agent.members, agent.detectors = nil, map[string]*silenceDetector{}
	for _, settings := range hosts {
		detector := previous[settings.Name]
		if detector == nil {
			detector = &silenceDetector{probeHost: func() { agent.probeHost(settings.Name) }}
		}
		agent.detectors[settings.Name] = detector
		parent := &host{DecoyHost: settings, agent: agent, detector: detector}
		for _, settings := range settings.Decoys {
			added := &member{Decoy: settings, host: parent}
			p.members[settings.Name] = added
			agent.members = append(agent.members, added)
		}
	}
	agent.applyLoadsLocked()
}

// IsSuspect reports whether the host of decoyName, or its agent, has stopped
// answering. It does no I/O and takes no lock.
func (p *Pool) IsSuspect(decoyName string) bool {
	detector := (*p.detectors.Load())[decoyName]
	return detector != nil && detector.isSuspect.Load()
}

// HasRetained reports whether an agent keeps a slot for the source, target and
// protocol of binding. It does no I/O.
func (p *Pool) HasRetained(binding protocol.Binding) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return len(p.listCandidatesLocked(Request{Binding: binding, Returning: true})) > 0
}

// IsConnected reports whether any agent has an available decoy.
func (p *Pool) IsConnected() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, agent := range p.agents {
		if agent.isInSubset && len(agent.loads) > 0 {
			return true
		}
	}
	return false
}

// Close ends all leases and links.
func (p *Pool) Close() {
	p.SetAgents(nil)
	p.links.Wait()
}
