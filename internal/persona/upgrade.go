package persona

import (
	"cmp"
	"reflect"
	"slices"
	"strings"
)

// imageVersion is the first version in which a persona of the bundled full machine
// describes the slot image. Earlier ones describe the files of the machine's host.
const imageVersion = 2

// settingKeys holds the keys of Persona.Services that an operator writes, by
// protocol. A dot and a user name may follow a key.
var settingKeys = map[string][]string{
	"ssh":      {"auth_methods", "authorized_keys", "max_startups", "login_grace_time", "max_auth_tries", "max_sessions", "version"},
	"postgres": {"authentication", "tls", "login_timeout"},
	"mysql":    {"authentication", "tls", "login_timeout"},
}

// PredatesImage reports whether the recorded values of protocolName cannot be those of the slot image.
func (p *Persona) PredatesImage(protocolName string) bool {
	_, runsOnImage := settingKeys[protocolName]
	return p.Version < imageVersion && runsOnImage
}

// MergeAccounts returns the accounts of p, followed by those of added that it lacks.
func (p *Persona) MergeAccounts(added []Account) []Account {
	accounts := slices.Clone(p.Accounts)
	for _, account := range added {
		if !slices.ContainsFunc(accounts, func(existing Account) bool { return reflect.DeepEqual(existing, account) }) {
			accounts = append(accounts, account)
		}
	}
	return accounts
}

// InheritSettings copies the accounts and settings of previous. A host name, boot time
// or SSH version that p has recorded takes precedence, since its machine shows that.
func (p *Persona) InheritSettings(previous *Persona) {
	p.Accounts = previous.MergeAccounts(p.Accounts)
	p.Hostname, p.BootTime = cmp.Or(p.Hostname, previous.Hostname), cmp.Or(p.BootTime, previous.BootTime)
	p.Variety, p.Roles = previous.Variety, previous.Roles
	for protocolName, values := range p.Services {
		for key, value := range previous.Services[protocolName] {
			name, _, _ := strings.Cut(key, ".")
			if isRecorded := key == "version" && values[key] != ""; !isRecorded && slices.Contains(settingKeys[protocolName], name) {
				values[key] = value
			}
		}
	}
}

// InheritServices copies the protocols of previous that the learned persona p lacks, unless they are outdated.
func (p *Persona) InheritServices(previous *Persona) {
	for protocolName, values := range previous.Services {
		if p.Services[protocolName] == nil && !previous.PredatesImage(protocolName) {
			p.Services[protocolName], p.Latencies[protocolName] = values, previous.Latencies[protocolName]
		}
	}
}
