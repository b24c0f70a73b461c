package lab

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/pki"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/generic"
)

const (
	topologyVersion = 1
	controllerCount = 3
	// A vote needs three cheap decoys, which should not share a process.
	minCheapHostCount = 3
	minFullHostCount  = 8
	uplinkName        = "uplink"
	// RoleDecoy is the Role of a Node that hosts decoys.
	RoleDecoy = "decoy"
)

// Node is one process of the lab, in a network namespace of the same name.
type Node struct {
	Name string `json:"name"`
	// Role is the subcommand that the process runs.
	Role string `json:"role"`
	// PID is 0 if the process is not running or runs on another host.
	PID     int    `json:"pid"`
	Machine string `json:"machine"`
	// Cell is empty for a node that serves all cells.
	Cell      string     `json:"cell"`
	HostIndex int        `json:"host_index"`
	Address   netip.Addr `json:"address"`

	// The remaining fields describe a decoy host.
	Tier   protocol.Tier `json:"tier,omitempty"`
	Decoys []string      `json:"decoys,omitempty"`
	Agent  string        `json:"agent,omitempty"`
	// Interface is the agent's end of the link.
	Interface string `json:"interface,omitempty"`
	// Program is what an attached host runs instead of the subcommand Role.
	Program *Program `json:"program,omitempty"`
	// IsGuest is set for a QEMU guest. Its agent runs it, and it has no namespace.
	IsGuest bool `json:"guest,omitempty"`
}

// Program is a command line with its working directory.
type Program struct {
	Arguments []string `json:"arguments"`
	Directory string   `json:"directory"`
}

// Service is the public address of one cheap decoy, with its account.
type Service struct {
	Protocol string     `json:"protocol"`
	Address  netip.Addr `json:"address"`
	Address6 netip.Addr `json:"address6"`
	Port     uint16     `json:"port"`
	User     string     `json:"user"`
	Password string     `json:"password"`
	Database string     `json:"database"`
}

// Status lists the services and nodes of all hosts.
type Status struct {
	Services []Service `json:"services"`
	Nodes    []Node    `json:"nodes"`
}

// topology is what a supervisor needs besides the deployment file.
type topology struct {
	Version int `json:"version"`
	Status
	// Protocols lists what the bundled full machines serve.
	Protocols      []string      `json:"protocols"`
	Real           bool          `json:"real"`
	Variety        bool          `json:"variety,omitempty"`
	AllServices    bool          `json:"all_services,omitempty"`
	Hosts          []Host        `json:"hosts"`
	HostTunnelPort uint16        `json:"host_tunnel_port"`
	StartTimeout   time.Duration `json:"start_timeout,omitempty"`
	// HostTunnelVNI is random, which separates labs that share hosts and a port.
	HostTunnelVNI int `json:"host_tunnel_vni"`
}

// planner derives a topology and its deployment from options.
type planner struct {
	options    Options
	topology   topology
	deployment config.Deployment
	// nextHostIndex continues one round-robin order across the roles.
	nextHostIndex  int
	agents         []Node
	decoyHostCount int
}

func planLab(options Options) (topology, config.Deployment) {
	p := planner{
		options: options,
		topology: topology{
			Version: topologyVersion, Real: options.Real, AllServices: options.AllServices, Variety: options.Variety, StartTimeout: options.StartTimeout,
			Protocols: slices.DeleteFunc(options.ListDecoyProtocols(), options.replacesFullMachines),
			Hosts:     options.Hosts, HostTunnelPort: options.HostTunnelPort, HostTunnelVNI: 1 + rand.IntN(1<<24-1),
		},
		deployment: config.Deployment{
			Version: config.Version, ReturnTTL: options.ReturnTTL, Sessions: options.Sessions, Steering: options.Steering,
			Personas: map[string]string{personaName: PersonaFileName}, Rules: rulesFileName, Protocols: options.Attachment.Protocols,
		},
	}
	p.addTrustedNodes()
	p.addDecoyHosts(protocol.Cheap, p.addCheapDecoys(), minCheapHostCount)
	p.addDecoyHosts(protocol.Full, p.listFullMachines(), minFullHostCount)
	p.addGuests()
	p.addAttachedHosts()
	return p.topology, p.deployment
}

func formatName(kind string, index int) string { return fmt.Sprintf("%s-%d", kind, index+1) }

func (p *planner) addTrustedNodes() {
	d := &p.deployment
	for index := range p.options.SwitchCount {
		d.Switches = append(d.Switches, config.Switch{Node: p.placeNode(pki.RoleSwitch, index), Uplink: uplinkName})
	}
	for index := range p.options.ProxyCount {
		d.Proxies = append(d.Proxies, config.Proxy{Node: p.placeNode(pki.RoleProxy, index)})
	}
	for index := range p.options.CaptureCount {
		d.Captures = append(d.Captures, config.Capture{Node: p.placeNode(pki.RoleCapture, index)})
	}
	p.addIndexers()
	for index := range controllerCount {
		d.Controllers = append(d.Controllers, config.Controller{Node: p.placeNode(pki.RoleController, index)})
	}
	for index := range p.options.AgentCount + p.options.countSharedAgents() {
		d.Agents = append(d.Agents, config.Agent{Node: p.placeNode(pki.RoleAgent, index), Socket: formatName("agent", index) + ".sock"})
	}
	p.agents = p.topology.Nodes[len(p.topology.Nodes)-len(d.Agents):]
}

func (p *planner) placeNode(role pki.Role, index int) config.Node {
	hosts := p.options.Hosts
	for !hosts[p.nextHostIndex%len(hosts)].allowsRole(role) {
		p.nextHostIndex++
	}
	node := Node{
		Name: formatName(string(role), index), Role: string(role), HostIndex: p.nextHostIndex % len(hosts),
		Address: offsetAddress(managementPrefix.Addr(), len(p.topology.Nodes)+1),
	}
	p.nextHostIndex++
	settings := config.Node{Name: node.Name, Machine: hosts[node.HostIndex].Address, Address: netip.AddrPortFrom(node.Address, nodePort)}
	if len(hosts) == 1 {
		settings.Machine = node.Name
	}
	if slices.Contains(cellRoles, role) {
		settings.Cell, settings.Machine = p.options.placeInCell(role, index, node.HostIndex)
	}
	if node.Machine = settings.Machine; settings.Cell != config.SharedCell {
		node.Cell = settings.Cell
	}
	if p.options.CellCount == 1 {
		settings.Cell = ""
	}
	p.topology.Nodes = append(p.topology.Nodes, node)
	return settings
}

// addCheapDecoys gives each cheap decoy one public address of each family. The protocols of a server share theirs.
func (p *planner) addCheapDecoys() []config.Decoy {
	var decoys []config.Decoy
	serverProtocols, nextOffset := p.options.listServerProtocols(), 1
	for _, protocolName := range serverProtocols {
		nextOffset = max(nextOffset, 1+p.options.CheapCounts[protocolName])
	}
	for _, protocolName := range p.options.listProtocols() {
		count, firstOffset := p.options.CheapCounts[protocolName], 1
		if !slices.Contains(serverProtocols, protocolName) {
			firstOffset, nextOffset = nextOffset, nextOffset+count
		}
		service, _ := p.options.Attachment.findService(protocolName)
		decoyProtocol := p.options.Attachment.getDecoyProtocol(protocolName)
		for index := range count {
			if !p.options.Attachment.replacesDecoys(protocol.Cheap, decoyProtocol) {
				decoys = append(decoys, config.Decoy{Name: formatName(protocolName, index), Tier: protocol.Cheap, Persona: personaName, Protocols: []string{decoyProtocol}})
			}
			service.Address = offsetAddress(publicPrefix.Addr(), firstOffset+index)
			service.Address6 = offsetAddress(publicPrefix6.Addr(), firstOffset+index)
			p.topology.Services = append(p.topology.Services, service)
		}
		for _, prefix := range []netip.Prefix{publicPrefix, publicPrefix6} {
			p.deployment.Services = append(p.deployment.Services, config.Service{
				Addresses: config.AddressRange{First: offsetAddress(prefix.Addr(), firstOffset), Last: offsetAddress(prefix.Addr(), firstOffset+count-1)},
				Persona:   personaName,
				Ports:     config.Ports{config.NewPort(service.Port): protocolName},
			})
		}
	}
	if p.options.AllPorts {
		for _, prefix := range []netip.Prefix{publicPrefix, publicPrefix6} {
			addresses, _ := config.ParseAddressRange(prefix.String()) // It is a constant.
			p.deployment.Services = append(p.deployment.Services, config.Service{Addresses: addresses, Persona: personaName, Ports: config.Ports{config.AllPorts: generic.RawName}})
		}
	}
	return decoys
}

func (p *planner) listFullMachines() []config.Decoy {
	if len(p.topology.Protocols) == 0 {
		return nil
	}
	var machines []config.Decoy
	for index := range p.options.FullCount {
		machines = append(machines, config.Decoy{
			Name: formatName("full", index), Tier: protocol.Full, Persona: personaName,
			Protocols: p.topology.Protocols, SessionLimit: p.options.FullSessionLimit,
		})
	}
	return machines
}

// addDecoyHosts spreads the decoys of one tier over hosts.
func (p *planner) addDecoyHosts(tier protocol.Tier, decoys []config.Decoy, minHostCount int) {
	hostCount := min(len(decoys), max(minHostCount, len(p.listAgentIndexes(tier))))
	for index := range hostCount {
		host := config.DecoyHost{
			Name: formatName(string(tier)+"-host", index), Port: decoyPort, Real: p.options.Real && tier == protocol.Full,
			InjectFile: p.options.StandIn.InjectFile, JournalDirectory: p.options.StandIn.JournalDirectory,
		}
		for decoyIndex := index; decoyIndex < len(decoys); decoyIndex += hostCount {
			host.Decoys = append(host.Decoys, decoys[decoyIndex])
		}
		p.addDecoyHost(host, nil)
	}
}

func (p *planner) addAttachedHosts() {
	attachment := p.options.Attachment
	for _, host := range attachment.Hosts {
		var settings *config.VM
		if host.Tier == protocol.Full && p.options.StartTimeout != 0 {
			settings = &config.VM{StartTimeout: p.options.StartTimeout}
		}
		p.addDecoyHost(config.DecoyHost{
			Name: host.Name, External: attachment.buildExternal(host, p.options.Directory), VM: settings,
			Decoys: []config.Decoy{{Name: host.Name, Tier: host.Tier, Persona: personaName}},
		}, &Program{Arguments: host.Command, Directory: attachment.directory})
	}
}

// addDecoyHost gives host a link to the next agent.
func (p *planner) addDecoyHost(host config.DecoyHost, program *Program) {
	agentIndexes := p.listAgentIndexes(host.Decoys[0].Tier)
	agentIndex := agentIndexes[p.decoyHostCount%len(agentIndexes)]
	agent := p.agents[agentIndex]
	_, host.Address = getLinkAddresses(decoyLinkBase, p.decoyHostCount)
	host.Interface = fmt.Sprint(config.DecoyInterfacePrefix, p.decoyHostCount)
	node := Node{
		Name: host.Name, Role: RoleDecoy, Machine: agent.Machine, Cell: agent.Cell, HostIndex: agent.HostIndex,
		Address: host.Address, Tier: host.Decoys[0].Tier, Agent: agent.Name, Interface: host.Interface, Program: program, IsGuest: host.GetVM().QEMU != nil,
	}
	for _, member := range host.Decoys {
		node.Decoys = append(node.Decoys, member.Name)
	}
	p.decoyHostCount++
	p.topology.Nodes = append(p.topology.Nodes, node)
	p.deployment.Agents[agentIndex].Hosts = append(p.deployment.Agents[agentIndex].Hosts, host)
}
