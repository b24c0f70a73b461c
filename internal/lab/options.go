package lab

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/pki"
	"decoysplice/internal/protocol"
)

// Limits that follow from the lab's address plan.
const (
	maxRoleCount  = 1000
	maxDecoyCount = 10000
)

// Options describes a lab. Zero values select the defaults.
type Options struct {
	// Directory holds the lab's configuration, logs and data.
	Directory string
	// Binary is the decoysplice executable. It defaults to the running one.
	Binary string
	// Detach lets the lab outlive the process that starts it.
	Detach bool
	// Rejoin makes Start return without waiting for the other hosts, which may be down.
	Rejoin bool
	// ComputesHostKeys makes Generate compute the RSA keys, so that no login waits for one. Several hosts imply it.
	ComputesHostKeys bool
	// StartTimeout limits the start of the lab, and of each of its virtual machines.
	StartTimeout time.Duration

	// IndexerCount is the number in each cell, on the machines of its first capture nodes.
	IndexerCount int
	// CellCount divides the proxies, capture nodes, agents and cheap decoys.
	CellCount    int
	SwitchCount  int
	ProxyCount   int
	CaptureCount int
	AgentCount   int
	// CheapCounts holds the number of cheap decoys by protocol. The default is 3
	// in each cell for each protocol that this machine can serve.
	CheapCounts      map[string]int
	FullCount        int
	FullSessionLimit int
	// VMCount QEMU guests with slots, and WholeVMCount for one visit each, replace
	// the other full machines for SSH.
	VMCount, WholeVMCount int
	// Real makes full machines run OpenSSH and Postfix.
	Real bool
	// AllServices gives the protocols of a server the same public addresses.
	AllServices bool
	// AllPorts records the connections to every other port of the public addresses.
	AllPorts bool
	// Variety gives a newly learned persona variety and the shipped roles, if its full machines allow that.
	Variety bool
	// Attachment is a result of LoadAttachment. Each of its protocols has one
	// public address, unless CheapCounts gives it more.
	Attachment Attachment

	// Rules is the content of a rules file. The default is the shipped rules.
	Rules    []byte
	Sessions config.Sessions
	Steering config.Steering
	// ReturnTTL is used as given: 0 keeps no slot.
	ReturnTTL time.Duration
	StandIn   StandIn

	// Hosts spreads the lab over several machines.
	Hosts []Host
	// HostTunnelPort is the UDP port of the tunnel between Hosts.
	HostTunnelPort uint16
	// HostIndex is the index of this machine in Hosts.
	HostIndex int
}

// StandIn configures the decoys of a benchmark.
type StandIn struct {
	InjectFile       string
	JournalDirectory string
}

// Host is a machine that runs a part of the lab.
type Host struct {
	// Address is the IPv4 address or name at which the other hosts reach it.
	Address string `json:"address"`
	// Roles limits the nodes that it runs. Decoys run where their agent does.
	Roles []pki.Role `json:"roles,omitempty"`
	// Tiers limits the decoys that it runs.
	Tiers []protocol.Tier `json:"tiers,omitempty"`
}

// ParseHost parses ADDRESS or ADDRESS=ROLE,... The name of a tier stands for an
// agent with decoys of that tier. Generate validates the result.
func ParseHost(text string) Host {
	address, roles, hasRoles := strings.Cut(text, "=")
	host := Host{Address: address}
	if hasRoles {
		for role := range strings.SplitSeq(roles, ",") {
			if tier := protocol.Tier(role); tier == protocol.Cheap || tier == protocol.Full {
				host.Tiers, role = append(host.Tiers, tier), string(pki.RoleAgent)
			}
			host.Roles = append(host.Roles, pki.Role(role))
		}
	}
	return host
}

var nodeRoles = []pki.Role{pki.RoleSwitch, pki.RoleProxy, pki.RoleCapture, pki.RoleAgent, pki.RoleController}

func (h Host) allowsRole(role pki.Role) bool {
	return len(h.Roles) == 0 || slices.Contains(h.Roles, role)
}

func (h Host) allowsTier(tier protocol.Tier) bool {
	return h.allowsRole(pki.RoleAgent) && (len(h.Tiers) == 0 || slices.Contains(h.Tiers, tier))
}

func (o Options) countHosts(role pki.Role) int {
	count := 0
	for _, host := range o.Hosts {
		if host.allowsRole(role) {
			count++
		}
	}
	return count
}

func (o Options) applyDefaults() Options {
	if len(o.Hosts) == 0 {
		o.Hosts = []Host{{}}
	}
	o = o.applyCellDefaults()
	o.SwitchCount = cmp.Or(o.SwitchCount, 1)
	o.ProxyCount = cmp.Or(o.ProxyCount, max(2, o.countHosts(pki.RoleProxy)))
	o.CaptureCount = cmp.Or(o.CaptureCount, max(3, o.countHosts(pki.RoleCapture)))
	o.AgentCount = cmp.Or(o.AgentCount, max(2, o.countHosts(pki.RoleAgent)))
	o.FullCount = cmp.Or(o.FullCount, max(2, o.AgentCount))
	o.HostTunnelPort = cmp.Or(o.HostTunnelPort, DefaultHostTunnelPort)
	if len(o.CheapCounts) == 0 {
		o.CheapCounts = map[string]int{}
		for _, protocol := range append(ListAvailableProtocols(), o.listServerProtocols()...) {
			o.CheapCounts[protocol] = minCheapHostCount * o.CellCount
		}
	}
	o.CheapCounts = maps.Clone(o.CheapCounts)
	if o.replacesFullMachines(guestProtocol) {
		o.CheapCounts[guestProtocol] = cmp.Or(o.CheapCounts[guestProtocol], 1)
	}
	for _, protocol := range o.listServerProtocols() {
		o.CheapCounts[protocol] = cmp.Or(o.CheapCounts[protocol], 1)
	}
	for _, host := range o.Attachment.Hosts {
		for protocol := range host.Services {
			o.CheapCounts[protocol] = cmp.Or(o.CheapCounts[protocol], 1)
		}
	}
	return o
}

func (o Options) validate() error {
	type limitedCount struct {
		name         string
		count, limit int
	}
	counts := []limitedCount{
		{"switches", o.SwitchCount, maxRoleCount}, {"proxies", o.ProxyCount, maxRoleCount},
		{"capture nodes", o.CaptureCount, maxRoleCount}, {"agents", o.AgentCount, maxRoleCount},
		{"hosts", len(o.Hosts), maxRoleCount}, {"full machines", o.FullCount, maxDecoyCount},
	}
	for _, protocol := range o.listProtocols() {
		counts = append(counts, limitedCount{"cheap " + protocol + " decoys", o.CheapCounts[protocol], maxDecoyCount})
	}
	for _, entry := range counts {
		if entry.count < 1 || entry.count > entry.limit {
			return fmt.Errorf("the number of %s is %d, expected 1 to %d", entry.name, entry.count, entry.limit)
		}
	}
	if min(o.VMCount, o.WholeVMCount) < 0 || o.VMCount+o.WholeVMCount > maxRoleCount {
		return fmt.Errorf("the numbers of virtual machines are %d and %d, expected 0 to %d in all", o.VMCount, o.WholeVMCount, maxRoleCount)
	}
	for protocol := range o.CheapCounts {
		if _, ok := o.Attachment.findService(protocol); !ok {
			return fmt.Errorf("unknown protocol %q, expected one of %q", protocol, slices.Sorted(maps.Keys(serviceTemplates)))
		}
	}
	return cmp.Or(o.validateHosts(), o.validateCells())
}

func (o Options) validateHosts() error {
	if len(o.Hosts) > 1 && len(o.Attachment.Hosts) > 0 {
		return fmt.Errorf("the lab has %d machines, expected 1 with attached hosts", len(o.Hosts))
	}
	addresses := map[string]bool{}
	for _, host := range o.Hosts {
		if addresses[host.Address] {
			return fmt.Errorf("host %q is listed twice", host.Address)
		}
		addresses[host.Address] = true
		for _, role := range host.Roles {
			if !slices.Contains(nodeRoles, role) {
				return fmt.Errorf("host %q has the unknown role %q, expected one of %q", host.Address, role, nodeRoles)
			}
		}
	}
	for _, role := range nodeRoles {
		if o.countHosts(role) == 0 {
			return fmt.Errorf("no host has the role %q", role)
		}
	}
	return o.validateTiers()
}

func (o Options) validateTiers() error {
	for _, tier := range []protocol.Tier{protocol.Cheap, protocol.Full} {
		if !slices.ContainsFunc(o.Hosts, func(host Host) bool { return host.allowsTier(tier) }) {
			return fmt.Errorf("no host has the role %q or %q", tier, pki.RoleAgent)
		}
	}
	hasTiers := slices.ContainsFunc(o.Hosts, func(host Host) bool { return len(host.Tiers) > 0 })
	if hostCount := o.countHosts(pki.RoleAgent); hasTiers && o.AgentCount < hostCount {
		return fmt.Errorf("the number of agents is %d, expected at least %d, the number of hosts with decoys", o.AgentCount, hostCount)
	}
	return nil
}

func (o Options) listProtocols() []string { return slices.Sorted(maps.Keys(o.CheapCounts)) }

// ListDecoyProtocols returns the sorted protocols of the decoys that serve listProtocols.
func (o Options) ListDecoyProtocols() (names []string) {
	for name := range o.CheapCounts {
		names = append(names, o.Attachment.getDecoyProtocol(name))
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// listServerProtocols returns those that AllServices puts on one address.
func (o Options) listServerProtocols() []string {
	if !o.AllServices {
		return nil
	}
	return []string{"ssh", "telnet", "smtp", "postgres", "mysql"}
}
