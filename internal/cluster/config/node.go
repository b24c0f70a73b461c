package config

import (
	"cmp"
	"fmt"
	"math"
	"net/netip"
	"path/filepath"
	"regexp"
	"slices"

	"decoysplice/internal/cluster/pki"
)

// The names of the certificates that people and their tools use.
const (
	OperatorName = "operator"
	AnalystName  = "analyst"
	MonitorName  = "monitor"
)

var (
	// A node's name is part of file names, so it excludes path separators.
	nodeNamePattern   = regexp.MustCompile(`^[a-zA-Z0-9][a-zA-Z0-9._-]{0,62}$`)
	reservedNodeNames = []string{pki.AuthorityName, OperatorName, AnalystName, MonitorName}
)

// Node is what the processes of all roles have in common.
type Node struct {
	// Name is unique in the deployment and names the node's certificate.
	Name string `yaml:"name"`
	// Count is 0 once expandCounts has replaced the entry with that many.
	Count int `yaml:"count,omitempty" json:"-"`
	// Machine identifies the failure domain. It defaults to the IP address.
	Machine string `yaml:"machine,omitempty"`
	// Cell names the group of proxies, capture nodes and agents that serves a session.
	// It defaults to DefaultCell, and is empty for a controller or a switch.
	Cell string `yaml:"cell,omitempty"`
	// Address is where the node listens and where the others reach it.
	Address netip.AddrPort `yaml:"address"`
	// MetricsPort serves metrics, health checks and profiles. It defaults to the
	// port of Address plus metricsPortOffset.
	MetricsPort uint16 `yaml:"metrics_port,omitempty"`
	// Directory holds the node's files. It defaults to data/NAME.
	Directory string `yaml:"directory,omitempty"`
	// Role follows from the section that lists the node.
	Role pki.Role `yaml:"-"`
}

const metricsPortOffset = 5

// MetricsAddress returns where the node serves its metrics.
func (n *Node) MetricsAddress() netip.AddrPort {
	return netip.AddrPortFrom(n.Address.Addr(), n.MetricsPort)
}

func (n *Node) getNode() *Node { return n }

// section is the pointer to the entry type of a role.
type section[T any] interface {
	*T
	getNode() *Node
	validate(v validator)
}

// Find returns the entry with the given name from the section of one role, as
// in Find(deployment.Proxies, name).
func Find[T any, P section[T]](entries []T, name string) (T, error) {
	var names []string
	for index, node := range listNodes[T, P](entries) {
		if node.Name == name {
			return entries[index], nil
		}
		names = append(names, node.Name)
	}
	var missing T
	return missing, fmt.Errorf("no node of this role has the name %q, expected one of %q", name, names)
}

// ListNodes returns the nodes of all roles.
func (d *Deployment) ListNodes() []Node {
	return slices.Concat(listNodes(d.Controllers), listNodes(d.Switches), listNodes(d.Proxies), listNodes(d.Captures), listNodes(d.Agents), listNodes(d.Indexers))
}

// FindNode returns the node of any role that has the given name.
func (d *Deployment) FindNode(name string) (Node, bool) {
	for _, node := range d.ListNodes() {
		if node.Name == name {
			return node, true
		}
	}
	return Node{}, false
}

// ListCertificateRoles returns the role of each certificate that the deployment
// needs, by name.
func (d *Deployment) ListCertificateRoles() map[string]pki.Role {
	roles := map[string]pki.Role{OperatorName: pki.RoleOperator, AnalystName: pki.RoleAnalyst, MonitorName: pki.RoleMonitor}
	for _, node := range d.ListNodes() {
		roles[node.Name] = node.Role
	}
	return roles
}

func listNodes[T any, P section[T]](entries []T) []Node {
	nodes := make([]Node, len(entries))
	for index := range entries {
		nodes[index] = *P(&entries[index]).getNode()
	}
	return nodes
}

// nodeRegistry detects duplicates across sections.
type nodeRegistry struct {
	names     map[string]bool
	addresses map[netip.AddrPort]string
	// storeOwners has the nodes that keep a store of visits in their directory.
	storeOwners map[machineDirectory]string
}

type machineDirectory struct{ machine, directory string }

func (d *Deployment) validateNodes(v validator) {
	registry := nodeRegistry{names: map[string]bool{}, addresses: map[netip.AddrPort]string{}, storeOwners: map[machineDirectory]string{}}
	validateSection(v, registry, "controllers", pki.RoleController, d.Controllers)
	validateSection(v, registry, "switches", pki.RoleSwitch, d.Switches)
	validateSection(v, registry, "proxies", pki.RoleProxy, d.Proxies)
	validateSection(v, registry, "captures", pki.RoleCapture, d.Captures)
	validateSection(v, registry, "agents", pki.RoleAgent, d.Agents)
	if len(d.Indexers) > 0 {
		validateSection(v, registry, "indexers", pki.RoleIndexer, d.Indexers)
	}
	for index, controller := range d.Controllers {
		registry.reserveAddress(v.selectPath("controllers", index, "peer_port"), controller.PeerAddress(), controller.Name)
	}
	d.validateTunnelEndpoints(v)
	d.validateCells(v)
	d.validateCellTags(v.selectPath("proxies"))
	d.validateIndexers(v.selectPath("indexers"))
	if !v.skipsDecoys {
		d.validateDecoys(v.selectPath("agents"))
	}
}

func validateSection[T any, P section[T]](v validator, registry nodeRegistry, key string, role pki.Role, entries []T) {
	if len(entries) == 0 {
		v.selectPath(key).reportf("%s has 0 entries, expected at least 1", key)
	}
	for index := range entries {
		entry, position := P(&entries[index]), v.selectPath(key, index)
		entry.getNode().Role = role
		registry.validateNode(position, entry.getNode())
		entry.validate(position)
	}
}

func (r nodeRegistry) validateNode(v validator, node *Node) {
	switch {
	case !nodeNamePattern.MatchString(node.Name):
		v.selectPath("name").reportf("name %q must have 1 to 63 letters, digits, dots, underscores or hyphens and start with a letter or digit", node.Name)
	case slices.Contains(reservedNodeNames, node.Name):
		v.selectPath("name").reportf("name %q is reserved", node.Name)
	case r.names[node.Name]:
		v.selectPath("name").reportf("name %q belongs to another node", node.Name)
	}
	r.names[node.Name] = true
	node.validateCell(v.selectPath("cell"))

	ip := node.Address.Addr()
	if !ip.IsValid() || ip.IsUnspecified() || node.Address.Port() == 0 {
		v.selectPath("address").reportf("node %q needs an address IP:PORT that the other nodes can reach", node.Name)
	}
	_, isDuplicate := r.addresses[node.Address]
	r.reserveAddress(v.selectPath("address"), node.Address, node.Name)
	if node.MetricsPort == 0 && node.Address.Port() > math.MaxUint16-metricsPortOffset {
		v.selectPath("address").reportf("node %q listens on port %d and needs a metrics_port", node.Name, node.Address.Port())
	}
	if node.MetricsPort = cmp.Or(node.MetricsPort, node.Address.Port()+metricsPortOffset); !isDuplicate {
		r.reserveAddress(v.selectPath("metrics_port"), node.MetricsAddress(), node.Name)
	}
	for _, service := range v.deployment.Services {
		if service.Addresses.Contains(ip) {
			v.selectPath("address").reportf("address %s is among the public addresses %s", ip, service.Addresses)
		}
	}

	node.Machine = cmp.Or(node.Machine, ip.String())
	node.Directory = cmp.Or(node.Directory, filepath.Join("data", node.Name))
	v.resolvePaths(&node.Directory)
	if node.Role != pki.RoleCapture && node.Role != pki.RoleIndexer {
		key := machineDirectory{machine: node.Machine, directory: filepath.Clean(node.Directory)}
		if owner, found := r.storeOwners[key]; found && owner != node.Name {
			v.selectPath("directory").reportf("directory %s of machine %q is already used by node %q", node.Directory, node.Machine, owner)
		}
		r.storeOwners[key] = node.Name
	}
}

func (r nodeRegistry) reserveAddress(v validator, address netip.AddrPort, name string) {
	if owner, ok := r.addresses[address]; ok && address.IsValid() {
		v.reportf("address %s is already used by node %q", address, owner)
	}
	r.addresses[address] = name
}
