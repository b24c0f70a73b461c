package lab

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"reflect"
	"slices"

	"golang.org/x/sys/unix"

	"decoysplice/internal/base/atomicfile"
	"decoysplice/internal/base/sleep"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/pki"
	"decoysplice/internal/cluster/rpc"
	"decoysplice/internal/decoy/full"
	"decoysplice/internal/decoy/personacheck"
	"decoysplice/internal/learn"
	"decoysplice/internal/persona"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/adapters"
)

const (
	personaName = "lab"
	password    = "lab-password"
	database    = "scratch"
)

// serviceTemplates holds the port and the account of each protocol.
var serviceTemplates = map[string]Service{
	"ssh":      {Protocol: "ssh", Port: 22, User: "root", Password: password},
	"telnet":   {Protocol: "telnet", Port: 23, User: "root", Password: password},
	"smtp":     {Protocol: "smtp", Port: 25},
	"postgres": {Protocol: "postgres", Port: 5432, User: "postgres", Password: password, Database: database},
	"mysql":    {Protocol: "mysql", Port: 3306, User: "root", Password: password, Database: database},
	"modbus":   {Protocol: "modbus", Port: 502},
	"s7comm":   {Protocol: "s7comm", Port: 102},
}

// personaOverrides lets load tests keep thousands of idle connections open before login.
var personaOverrides = map[string]map[string]string{
	"ssh":      {"max_startups": "10000", "login_grace_time": "600"},
	"mysql":    {"login_timeout": "600"},
	"postgres": {"login_timeout": "600"},
}

// ListAvailableProtocols returns the protocols that a lab on this machine can serve.
func ListAvailableProtocols() []string {
	return full.ListAvailableProtocols(adapters.New(nil))
}

// LearnPersona adds the protocols of the full host hostName to the persona of the
// lab in directory. It runs in a network namespace from which it reaches that host.
func LearnPersona(ctx context.Context, directory, hostName string) error {
	deployment, err := config.Load(filepath.Join(directory, config.FileName))
	if err != nil {
		return err
	}
	host, err := deployment.FindDecoyHost(hostName)
	if err != nil {
		return err
	}
	path := filepath.Join(directory, partialPersonaFileName)
	merged, err := persona.Load(path)
	if err != nil {
		return err
	}
	learned, err := learnHost(ctx, deployment, host, learn.Options{
		Name: personaName, Accounts: merged.Accounts,
		ReportStep: func(step string) { slog.Info(step, "host", hostName) },
	})
	if err != nil {
		return err
	}
	learned.InheritSettings(merged)
	for protocol := range learned.Latencies {
		merged.Services[protocol] = learned.Services[protocol]
	}
	maps.Copy(learned.Latencies, merged.Latencies)
	merged.Latencies = learned.Latencies
	merged.Hostname, merged.BootTime = learned.Hostname, learned.BootTime
	return merged.Save(path)
}

// isLearnedThroughAgent reports whether only the agent can give host an identity.
func isLearnedThroughAgent(host config.DecoyHost) bool {
	return host.GetVM().QEMU != nil || host.External != nil && host.External.SetIdentity
}

// learnHost starts a full machine of its own for a bundled host, so that a
// benchmark's injected faults do not become part of the persona, and the
// learner's commands stay out of its journals.
func learnHost(ctx context.Context, deployment *config.Deployment, host config.DecoyHost, options learn.Options) (*persona.Persona, error) {
	if isLearnedThroughAgent(host) {
		return learn.LearnDecoy(ctx, deployment, host.Decoys[0].Name, options)
	}
	if host.External == nil {
		options.Protocols, options.Real = host.Decoys[0].Protocols, host.Real
		return learn.LearnLocal(ctx, options)
	}
	endpoints := map[string]learn.Endpoint{}
	for protocol, service := range host.External.Services {
		endpoint := learn.Endpoint{
			Address: netip.AddrPortFrom(host.Address, service.Port).String(),
			User:    cmp.Or(service.User, serviceTemplates[protocol].User), Password: service.Password,
		}
		slog.Info("waiting for a listener", "host", host.Name, "address", endpoint.Address)
		err := waitForListener(ctx, endpoint.Address)
		if err == nil && service.PrivateKeyFile != "" {
			endpoint.PrivateKey, err = os.ReadFile(service.PrivateKeyFile)
		}
		if err != nil {
			return nil, err
		}
		endpoints[protocol] = endpoint
	}
	return learn.LearnRemote(ctx, endpoints, options)
}

func waitForListener(ctx context.Context, address string) error {
	for {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err == nil {
			return conn.Close()
		}
		if errors.Is(err, unix.ENETUNREACH) {
			return fmt.Errorf("%w: the host's command has removed its address; a bridged guest needs set_identity: true", err)
		}
		if !sleep.For(ctx, startPollInterval) {
			return err
		}
	}
}

var getPersona = rpc.Method[struct{}, []byte]{Path: "/v1/persona", Roles: []pki.Role{pki.RoleOperator}}

func (s *supervisor) getPersona(context.Context, string, struct{}) ([]byte, error) {
	return os.ReadFile(filepath.Join(s.directory, PersonaFileName))
}

// obtainPersona learns the persona on the host of the first full machine, and
// fetches it from there on the others. An outdated one keeps only its accounts and settings.
func (s *supervisor) obtainPersona(ctx context.Context) error {
	path := filepath.Join(s.directory, PersonaFileName)
	initial := persona.Persona{Version: persona.Version, Name: personaName, Accounts: s.listAccounts(), Services: personaOverrides}
	if fileExists(path) {
		existing, err := persona.Load(path)
		if err != nil || personacheck.ValidateVersion(s.deployment, personaName, existing) == nil {
			return err
		}
		if err := existing.Save(fmt.Sprintf("%s.v%d", path, existing.Version)); err != nil {
			return err
		}
		initial.Accounts, initial.Services = existing.Accounts, existing.Services
		initial.Hostname, initial.BootTime = existing.Hostname, existing.BootTime
	}
	sources := s.listPersonaSources()
	if len(sources) > 0 && sources[0].HostIndex != s.hostIndex {
		return s.waitUntil(ctx, func() error {
			content, err := getPersona.Call(ctx, s.peerClient, getSupervisorAddress(sources[0].HostIndex), struct{}{})
			if err != nil {
				return fmt.Errorf("fetch the persona from host %s: %w", sources[0].Machine, err)
			}
			return atomicfile.Write(path, content, 0o644)
		})
	}
	partialPath := filepath.Join(s.directory, partialPersonaFileName)
	if err := initial.Save(partialPath); err != nil {
		return err
	}
	for _, source := range sources {
		if err := s.runLearner(ctx, source); err != nil {
			return err
		}
	}
	if s.plan.Variety {
		learned, err := persona.Load(partialPath)
		if err != nil {
			return err
		}
		if learn.EnableVariety(learned); learned.Variety {
			if err := learned.Save(partialPath); err != nil {
				return err
			}
		}
	}
	return os.Rename(partialPath, path)
}

// listPersonaSources returns the first full host of each built-in protocol.
func (s *supervisor) listPersonaSources() []Node {
	var sources []Node
	remaining := ListAvailableProtocols()
	for _, node := range s.plan.Nodes {
		host, err := s.deployment.FindDecoyHost(node.Name)
		if err != nil || node.Tier != protocol.Full {
			continue
		}
		isServed := func(protocol string) bool { return host.ServesProtocol(host.Decoys[0], protocol) }
		if slices.ContainsFunc(remaining, isServed) {
			sources, remaining = append(sources, node), slices.DeleteFunc(remaining, isServed)
		}
	}
	return sources
}

func (s *supervisor) listAccounts() []persona.Account {
	var accounts []persona.Account
	for _, service := range s.plan.Services {
		account := persona.Account{Protocol: s.deployment.GetDecoyProtocol(service.Protocol), User: service.User, Password: service.Password}
		if service.User != "" && !slices.ContainsFunc(accounts, func(other persona.Account) bool { return reflect.DeepEqual(other, account) }) {
			accounts = append(accounts, account)
		}
	}
	return append(accounts, persona.Account{Protocol: "ssh", User: "admin", Password: password})
}

func (s *supervisor) runLearner(ctx context.Context, source Node) error {
	program := s.table.buildSubcommand("lab", "learn", "--dir", s.directory, source.Name)
	namespaceName := source.Name
	if host, _ := s.deployment.FindDecoyHost(source.Name); isLearnedThroughAgent(host) {
		namespaceName = OperatorNamespace
		if err := s.startLocalNodes(func(node Node) bool { return node.Name == source.Agent }); err != nil {
			return err
		}
	}
	learner, err := s.table.startProcess("learn", s.network.namespaces[namespaceName], program)
	if err != nil {
		return err
	}
	// waitUntil also reports an attached host that exits, for which the learner would keep waiting.
	err = s.waitUntil(ctx, func() error {
		if learner.isRunning() {
			return fmt.Errorf("the persona of %s has not been learned; %s ends:\n%s", source.Name, learner.logPath, ReadLogTail(learner.logPath))
		}
		return nil
	})
	if err != nil {
		return err
	}
	if learner.status != 0 {
		return learner.describeExit()
	}
	return nil
}
