package proxy

import (
	"reflect"
	"regexp"
	"slices"
	"sync"
	"time"

	"decoysplice/internal/base/snapshot"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/control"
	"decoysplice/internal/cluster/rules"
	"decoysplice/internal/persona"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/adapters"
	"decoysplice/internal/protocol/generic"
	"decoysplice/internal/protocol/shell"
	"decoysplice/internal/protocol/verify"
	"decoysplice/internal/session/pace"
	"decoysplice/internal/visit"
)

// settings is one immutable version of the cluster's configuration. A session
// keeps the version that it started with, except for the rules.
type settings struct {
	deployment        *config.Deployment
	rules             *rules.Set
	catalog           *verify.Catalog
	catalogExternals  *snapshot.Externals
	adapters          map[string]protocol.Adapter
	profiles          map[string]profile
	allowsReservation bool
	externalDecoys    map[string]bool
	// wholeExternalHosts has the external full machines.
	wholeExternalHosts []config.DecoyHost
	// nodes is keyed by name.
	nodes map[string]config.Node
	// hasRawDecoys and hasSSHServers are keyed by persona. The latter is for decoys with an sshd of their own.
	hasRawDecoys, hasSSHServers map[string]bool
	// readOnlyPatterns has the generic protocols with a read_only setting.
	readOnlyPatterns map[string]*regexp.Regexp
	// slotSupport has the results of servesInOneSlot.
	slotSupport *sync.Map
	// encodedRoles has each role of the personas.
	encodedRoles map[*persona.Role]visit.EncodedRole
}

// profile is a persona with the latencies that have been observed for it.
type profile struct {
	persona *persona.Persona
	latency *pace.Models
}

// loadSettings compiles state. Unchanged personas keep their profiles from
// previous, which may be nil.
func loadSettings(state control.State, previous *settings) (*settings, error) {
	deployment := state.Deployment
	loaded := &settings{deployment: deployment, adapters: adapters.New(deployment.Protocols), profiles: map[string]profile{}}
	loaded.allowsReservation, loaded.slotSupport = allowsReservation(deployment), &sync.Map{}
	loaded.externalDecoys, loaded.hasRawDecoys, loaded.hasSSHServers = map[string]bool{}, map[string]bool{}, map[string]bool{}
	for _, host := range deployment.ListDecoyHosts() {
		if host.External != nil && host.IsSingleSlot() {
			loaded.wholeExternalHosts = append(loaded.wholeExternalHosts, host)
		}
		for _, decoy := range host.Decoys {
			if host.External != nil {
				loaded.externalDecoys[decoy.Name] = true
			}
			if (host.External != nil || host.Real && decoy.Tier == protocol.Full) && host.ServesProtocol(decoy, shell.Protocol) {
				loaded.hasSSHServers[decoy.Persona] = true
			}
			if decoy.Tier == protocol.Cheap && host.External != nil && host.ServesProtocol(decoy, generic.RawName) {
				loaded.hasRawDecoys[decoy.Persona] = true
			}
		}
	}
	loaded.nodes = map[string]config.Node{}
	for _, node := range deployment.ListNodes() {
		loaded.nodes[node.Name] = node
	}
	var err error
	loaded.readOnlyPatterns = map[string]*regexp.Regexp{}
	for name, framing := range deployment.Protocols {
		if framing.ReadOnly == "" {
			continue
		}
		if loaded.readOnlyPatterns[name], err = regexp.Compile(framing.ReadOnly); err != nil {
			return nil, err
		}
	}
	if loaded.rules, err = rules.Parse("rules", state.Rules); err != nil {
		return nil, err
	}
	readFile, err := state.OpenFiles(deployment)
	if err != nil {
		return nil, err
	}
	if loaded.catalog, err = verify.ReadCatalog(readFile, deployment.Fields); err != nil {
		return nil, err
	}
	loaded.catalogExternals = loaded.catalog.NameExternals()
	loaded.encodedRoles = map[*persona.Role]visit.EncodedRole{}
	for name, path := range deployment.Personas {
		content, err := readFile(path)
		if err != nil {
			return nil, err
		}
		description, err := persona.Parse(path, content)
		if err != nil {
			return nil, err
		}
		if previous != nil && reflect.DeepEqual(previous.profiles[name].persona, description) {
			loaded.profiles[name] = previous.profiles[name]
		} else {
			loaded.profiles[name] = profile{persona: description, latency: pace.NewModels(description)}
		}
		for _, role := range loaded.findPersona(name).ListRoles() {
			loaded.encodedRoles[role] = visit.EncodeRole(role)
		}
	}
	return loaded, nil
}

// allowsReservation is false if follower_debt exceeds the time of an open, or if
// sessions may get whole machines unasked, since even an unused lease of one costs a reset.
func allowsReservation(deployment *config.Deployment) bool {
	const openDuration = 5 * time.Millisecond
	hosts := deployment.ListDecoyHosts()
	hasSlots := slices.ContainsFunc(hosts, func(host config.DecoyHost) bool { return host.IsVM() && !host.IsSingleSlot() })
	return deployment.Sessions.FollowerDebt < openDuration && (hasSlots || !slices.ContainsFunc(hosts, config.DecoyHost.IsSingleSlot))
}

func (s *settings) findPersona(name string) *persona.Persona { return s.profiles[name].persona }

// findProxyIndex returns index 0 for a proxy that is not in the inventory.
func (s *settings) findProxyIndex(name string) (index, count int) {
	proxies := s.deployment.Proxies
	index = slices.IndexFunc(proxies, func(proxy config.Proxy) bool { return proxy.Name == name })
	return max(index, 0), max(len(proxies), 1)
}
