package config

import (
	"cmp"
	"fmt"
	"net/netip"
	"path/filepath"
	"slices"
	"strings"

	"decoysplice/internal/base/netio"
	"decoysplice/internal/protocol"
)

// DecoyInterfacePrefix starts the name of every agent interface that leads to
// a decoy host. The containment rules match on it.
const DecoyInterfacePrefix = "decoy"

// Default values of Decoy.SessionLimit.
const (
	defaultCheapSessionLimit = 2000
	defaultFullSessionLimit  = 100
)

// Agent is the node that contains a group of decoy hosts and leases their slots.
type Agent struct {
	Node `yaml:",inline"`
	// Socket is the Unix socket for proxies on the same Machine. The default is an
	// abstract one, which they reach if they share the network namespace.
	Socket string      `yaml:"socket,omitempty"`
	Hosts  []DecoyHost `yaml:"hosts"`
}

// DecoyHost is an untrusted machine or network namespace whose only link leads
// to its agent. It runs "decoysplice decoy" unless it is External.
type DecoyHost struct {
	Name string `yaml:"name"`
	// Count is as in Node.
	Count int `yaml:"count,omitempty"`
	// Interface is the agent's end of the link, and Address is the host's
	// IPv4 address on it.
	Interface string     `yaml:"interface"`
	Address   netip.Addr `yaml:"address"`
	Decoys    []Decoy    `yaml:"decoys"`
	External  *External  `yaml:"external,omitempty"`
	VM        *VM        `yaml:"vm,omitempty"`

	// Port is where "decoysplice decoy" listens. The fields after it also
	// apply only to that process.
	Port uint16 `yaml:"port,omitempty"`
	// Image is a tar archive of the full machines' files. The default builds by itself.
	Image string `yaml:"image,omitempty"`
	// Directory caches the unpacked image and the database templates. The default is
	// in the user's cache directory.
	Directory string `yaml:"directory,omitempty"`
	// SlotDirectory holds suspended slots. It is below Directory, or else beside the deployment file.
	SlotDirectory string `yaml:"-"`
	// SinkholeDirectory is that of the deployment.
	SinkholeDirectory string `yaml:"-"`
	// Real makes full machines run OpenSSH and Postfix.
	Real bool `yaml:"real,omitempty"`
	// InjectFile and JournalDirectory configure the stand-ins of a benchmark.
	InjectFile       string `yaml:"inject_file,omitempty"`
	JournalDirectory string `yaml:"journal_directory,omitempty"`
}

// Decoy is one cheap decoy or full machine.
type Decoy struct {
	Name    string        `yaml:"name"`
	Tier    protocol.Tier `yaml:"tier"`
	Persona string        `yaml:"persona"`
	// Count is as in Node.
	Count int `yaml:"count,omitempty"`
	// Protocols lists what the decoy serves. Empty means all that its host can.
	Protocols []string `yaml:"protocols,omitempty"`
	// SessionLimit is the limit on concurrent sessions, replays included.
	SessionLimit int `yaml:"session_limit,omitempty"`
	// Drained keeps new sessions away and lets existing ones continue.
	Drained bool `yaml:"drained,omitempty"`
}

// External describes a host that the agent reaches through its ordinary
// protocols: an operator's virtual machine or a third-party emulator.
type External struct {
	// Services is keyed by protocol name.
	Services map[string]ExternalService `yaml:"services"`
	// ResetCommand is the argument list that restores a full machine. It runs
	// on the agent's machine.
	ResetCommand []string `yaml:"reset_command,omitempty"`
	// SetIdentity gives the host each address's name, clock, uptime, host keys and
	// account. It is off by default because it changes the host's clock, /etc and sshd:
	// turn it on for a virtual machine whose reset undoes that (journal/virtual-machines.md).
	SetIdentity bool `yaml:"set_identity,omitempty"`
}

// ExternalService is the port and the account of one service.
type ExternalService struct {
	// Port 0 stands for the port that the attacker contacted.
	Port           uint16 `yaml:"port,omitempty"`
	User           string `yaml:"user,omitempty"`
	Password       string `yaml:"password,omitempty"`
	PrivateKeyFile string `yaml:"private_key_file,omitempty"`
}

// GetSessionLimit returns SessionLimit or the default of the decoy's tier.
func (d Decoy) GetSessionLimit() int {
	switch {
	case d.SessionLimit > 0:
		return d.SessionLimit
	case d.Tier == protocol.Full:
		return defaultFullSessionLimit
	default:
		return defaultCheapSessionLimit
	}
}

// IsSingleSlot reports whether the whole host is one slot, which is reset after each visit.
func (h DecoyHost) IsSingleSlot() bool {
	return h.VM != nil && h.VM.Whole || h.External != nil && h.Decoys[0].Tier == protocol.Full
}

// GetSlotLimit returns the number of slots of member, a decoy of h.
func (h DecoyHost) GetSlotLimit(member Decoy) int {
	if h.IsSingleSlot() {
		return 1
	}
	return member.GetSessionLimit()
}

// ListExternalProtocols returns the sorted protocols of an external host, and nil for another.
func (h DecoyHost) ListExternalProtocols() []string {
	if h.External == nil {
		return nil
	}
	return sortKeys(h.External.Services)
}

// ServesProtocol reports whether member, a decoy of h, serves protocolName.
func (h DecoyHost) ServesProtocol(member Decoy, protocolName string) bool {
	if h.External != nil {
		if _, ok := h.External.Services[protocolName]; !ok {
			return false
		}
	}
	return len(member.Protocols) == 0 || slices.Contains(member.Protocols, protocolName)
}

// ListDecoyHosts returns the decoy hosts of all agents.
func (d *Deployment) ListDecoyHosts() []DecoyHost {
	var hosts []DecoyHost
	for _, agent := range d.Agents {
		hosts = append(hosts, agent.Hosts...)
	}
	return hosts
}

// FindDecoyHost returns the decoy host that has the given name.
func (d *Deployment) FindDecoyHost(name string) (DecoyHost, error) {
	var names []string
	for _, host := range d.ListDecoyHosts() {
		if host.Name == name {
			return host, nil
		}
		names = append(names, host.Name)
	}
	return DecoyHost{}, fmt.Errorf("no decoy host has the name %q, expected one of %q", name, names)
}

// validateDecoys checks each decoy, and that the names of hosts and decoys are
// unique across agents.
func (d *Deployment) validateDecoys(v validator) {
	hostNames, decoyNames := map[string]bool{}, map[string]bool{}
	for _, node := range d.ListNodes() {
		hostNames[node.Name], decoyNames[node.Name] = true, true
	}
	reserveName := func(v validator, names map[string]bool, name string) {
		if !nodeNamePattern.MatchString(name) {
			v.reportf("name %q does not match %s", name, nodeNamePattern)
		} else if names[name] {
			v.reportf("name %q is already used", name)
		}
		names[name] = true
	}
	for agentIndex, agent := range d.Agents {
		for hostIndex, host := range agent.Hosts {
			position := v.selectPath(agentIndex, "hosts", hostIndex)
			reserveName(position.selectPath("name"), hostNames, host.Name)
			for index, member := range host.Decoys {
				reserveName(position.selectPath("decoys", index, "name"), decoyNames, member.Name)
				member.validate(position.selectPath("decoys", index))
			}
		}
	}
}

func (a *Agent) validate(v validator) {
	if a.Socket == "" {
		a.Socket = "@decoysplice/" + a.Address.String()
	} else if !netio.IsAbstract(a.Socket) {
		v.resolvePaths(&a.Socket)
	}
	for index := range a.Hosts {
		host := &a.Hosts[index]
		host.validate(v.selectPath("hosts", index))
		for _, earlier := range a.Hosts[:index] {
			if earlier.Interface == host.Interface || earlier.Address == host.Address {
				v.selectPath("hosts", index).reportf("decoy hosts %q and %q share an interface or address", earlier.Name, host.Name)
			}
		}
	}
}

func (h *DecoyHost) validate(v validator) {
	if !strings.HasPrefix(h.Interface, DecoyInterfacePrefix) || len(h.Interface) > maxInterfaceNameLength {
		v.selectPath("interface").reportf("interface %q must start with %q and have at most %d bytes",
			h.Interface, DecoyInterfacePrefix, maxInterfaceNameLength)
	}
	if !h.Address.Is4() {
		v.selectPath("address").reportf("decoy host %q needs an IPv4 address", h.Name)
	}
	h.SlotDirectory = filepath.Join(cmp.Or(h.Directory, "data"), h.Name, "slots")
	v.resolvePaths(&h.Image, &h.Directory, &h.SlotDirectory, &h.InjectFile, &h.JournalDirectory)
	h.SinkholeDirectory = v.deployment.SinkholeDirectory
	switch {
	case len(h.Decoys) == 0:
		v.selectPath("decoys").reportf("decoys has 0 entries, expected at least 1")
		return
	case (h.External == nil) == (h.Port == 0):
		v.reportf("decoy host %q needs either port or external", h.Name)
	case h.External != nil && len(h.Decoys) > 1:
		v.selectPath("decoys").reportf("decoys has %d entries, expected 1 on an external host", len(h.Decoys))
	case h.External != nil:
		h.External.validate(v.selectPath("external"), h.Decoys[0].Tier, h.VM != nil)
	}
	if h.VM != nil {
		h.validateVM(v.selectPath("vm"))
	}
	if limit := h.Decoys[0].SessionLimit; limit > 1 && h.IsSingleSlot() {
		v.selectPath("decoys", 0, "session_limit").reportf("session_limit is %d, but a whole machine takes 1 visit at a time: remove the key", limit)
	}
}

func (e *External) validate(v validator, tier protocol.Tier, hasVM bool) {
	if len(e.Services) == 0 {
		v.selectPath("services").reportf("services has 0 entries, expected at least 1")
	}
	for _, name := range sortKeys(e.Services) {
		v.selectPath("services", name).requireProtocol(name)
		service := e.Services[name]
		v.resolvePaths(&service.PrivateKeyFile)
		e.Services[name] = service
	}
	if e.SetIdentity && (tier != protocol.Full || e.Services["ssh"].Port == 0) {
		v.selectPath("set_identity").reportf("set_identity needs tier %q and the service ssh with a port", protocol.Full)
	}
	if !hasVM && (tier == protocol.Full) != (len(e.ResetCommand) > 0) {
		v.selectPath("reset_command").reportf("reset_command is required for tier %q and not allowed for tier %q", protocol.Full, protocol.Cheap)
	}
}

func (d Decoy) validate(v validator) {
	v.selectPath("persona").requirePersona(d.Persona)
	for index, name := range d.Protocols {
		v.selectPath("protocols", index).requireProtocol(name)
	}
	if d.Tier != protocol.Cheap && d.Tier != protocol.Full {
		v.selectPath("tier").reportf("tier is %q, expected %q or %q", d.Tier, protocol.Cheap, protocol.Full)
	}
	if d.SessionLimit < 0 {
		v.selectPath("session_limit").reportf("session_limit is %d, expected at least 1", d.SessionLimit)
	}
}
