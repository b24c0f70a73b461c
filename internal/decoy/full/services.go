package full

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"decoysplice/internal/decoy/full/server/modbus"
	"decoysplice/internal/decoy/full/server/s7comm"
	"decoysplice/internal/decoy/full/server/smtp"
	"decoysplice/internal/decoy/sandbox"
	"decoysplice/internal/protocol"
)

// builtinServers lists the servers that run no code of the attacker's, and so
// need no sandbox.
var builtinServers = map[string]func(protocol.Binding) builtinServer{
	"modbus": func(binding protocol.Binding) builtinServer { return modbus.New(binding) },
	"s7comm": func(binding protocol.Binding) builtinServer { return s7comm.New(binding) },
	"smtp":   func(binding protocol.Binding) builtinServer { return smtp.New(binding) },
}

var (
	databaseDaemons = map[string]*daemon{"mysql": &mariaDBDaemon, "postgres": &postgresDaemon}
	// realDaemons takes precedence if Options.Real is set.
	realDaemons = map[string]*daemon{"smtp": &postfixDaemon, "ssh": &openSSHDaemon}
)

func listProtocols() []string {
	return slices.AppendSeq(slices.AppendSeq([]string{"ssh"}, maps.Keys(builtinServers)), maps.Keys(databaseDaemons))
}

// ListAvailableProtocols returns the sorted protocols that a machine with the
// default image would serve without Options.Real. It starts nothing.
func ListAvailableProtocols(adapters map[string]protocol.Adapter) []string {
	return slices.DeleteFunc(slices.Sorted(slices.Values(listProtocols())), func(name string) bool {
		return name != "ssh" && adapters[name] == nil
	})
}

func (m *Machine) startService(name string, options Options) (service, error) {
	server := databaseDaemons[name]
	if options.Real && realDaemons[name] != nil {
		if !sandbox.HasIDRanges() {
			return nil, errors.New("OpenSSH and Postfix need several user ids: run as root")
		}
		server = realDaemons[name]
	}
	switch adapter := options.Adapters[name]; {
	case name == "ssh" && server == nil:
		return m.startSandboxService(name, options, nil, nil)
	case adapter == nil:
		return nil, fmt.Errorf("%w: no adapter is named %q", ErrUnavailable, name)
	case server != nil:
		return m.startSandboxService(name, options, server, adapter)
	case builtinServers[name] != nil:
		return builtinService{adapter: adapter, newServer: builtinServers[name]}, nil
	default:
		return nil, fmt.Errorf("%w: the bundled full machine has no server for %q", ErrUnavailable, name)
	}
}
