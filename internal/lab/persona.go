package lab

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"decoysplice/internal/atomicfile"
	"decoysplice/internal/decoy"
	"decoysplice/internal/machine"
	"decoysplice/internal/persona"
	"decoysplice/internal/persona/learn"
	"decoysplice/internal/pki"
	"decoysplice/internal/protocol/adapters"
	"decoysplice/internal/rpc"
)

const (
	personaName = "lab"
	password    = "lab-password"
	database    = "scratch"
)

// serviceTemplates holds the port and the account of each protocol.
var serviceTemplates = map[string]Service{
	"ssh":      {Protocol: "ssh", Port: 22, User: "root", Password: password},
	"smtp":     {Protocol: "smtp", Port: 25},
	"postgres": {Protocol: "postgres", Port: 5432, User: "postgres", Password: password, Database: database},
	"mysql":    {Protocol: "mysql", Port: 3306, User: "root", Password: password, Database: database},
	"modbus":   {Protocol: "modbus", Port: 502},
	"s7comm":   {Protocol: "s7comm", Port: 102},
}

// ListAvailableProtocols returns the protocols that a lab on this machine can serve.
func ListAvailableProtocols() []string {
	return machine.ListAvailableProtocols(adapters.New(nil))
}

// LearnPersona records the persona of the lab in directory. It starts a full
// machine of its own, so that a benchmark's injected faults do not become part
// of the persona, and the learner's commands stay out of its journals.
func LearnPersona(ctx context.Context, directory string) error {
	plan, err := loadTopology(directory)
	if err != nil {
		return err
	}
	accounts := []persona.Account{{Protocol: "ssh", User: "admin", Password: password}}
	for _, protocol := range plan.Protocols {
		if service := serviceTemplates[protocol]; service.User != "" {
			accounts = slices.Insert(accounts, 0, persona.Account{Protocol: protocol, User: service.User, Password: service.Password})
		}
	}
	learned, err := learn.LearnLocal(ctx, learn.Options{
		Name: personaName, Accounts: accounts, Protocols: plan.Protocols, Real: plan.Real,
		// Load tests keep thousands of idle connections open before login.
		Overrides: map[string]map[string]string{
			"ssh":      {"max_startups": "10000", "login_grace_time": "600"},
			"mysql":    {"login_timeout": "600"},
			"postgres": {"login_timeout": "600"},
		},
	})
	if err != nil {
		return err
	}
	return learned.Save(filepath.Join(directory, personaFileName))
}

var getPersona = rpc.Method[struct{}, []byte]{Path: "/v1/persona", Roles: []pki.Role{pki.RoleOperator}}

func (s *supervisor) getPersona(context.Context, string, struct{}) ([]byte, error) {
	return os.ReadFile(filepath.Join(s.directory, personaFileName))
}

// obtainPersona learns the persona on the host of the first full machine, and
// fetches it from there on the others.
func (s *supervisor) obtainPersona(ctx context.Context) error {
	path := filepath.Join(s.directory, personaFileName)
	if fileExists(path) {
		return nil
	}
	source := s.plan.Nodes[slices.IndexFunc(s.plan.Nodes, func(node Node) bool { return node.Tier == decoy.Full })]
	if source.HostIndex != s.hostIndex {
		return s.waitUntil(ctx, func() error {
			content, err := getPersona.Call(ctx, s.peerClient, getSupervisorAddress(source.HostIndex), struct{}{})
			if err != nil {
				return fmt.Errorf("fetch the persona from host %s: %w", source.Machine, err)
			}
			return atomicfile.Write(path, content, 0o644)
		})
	}
	learner, err := s.table.startProcess("learn", s.network.namespaces[source.Name], "lab", "learn", "--dir", s.directory)
	if err != nil {
		return err
	}
	select {
	case <-ctx.Done():
		return fmt.Errorf("learn the persona: %w", ctx.Err())
	case <-learner.exited:
	}
	if learner.status != 0 {
		return learner.describeExit()
	}
	return nil
}
