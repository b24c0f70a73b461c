package persona

import (
	"slices"
	"strings"
)

// imageVersion is the first version in which a persona of the bundled full machine
// describes the slot image. Earlier ones describe the files of the machine's host.
const imageVersion = 2

// settingKeys holds the keys of Persona.Services that an operator writes and no
// probe records, by protocol. A dot and a user name may follow a key.
var settingKeys = map[string][]string{
	"ssh":      {"auth_methods", "authorized_keys", "max_startups", "login_grace_time", "max_auth_tries", "max_sessions", "version"},
	"postgres": {"authentication", "tls", "login_timeout"},
	"mysql":    {"tls", "login_timeout"},
}

// PredatesImage reports whether the recorded values of protocolName cannot be those of the slot image.
func (p *Persona) PredatesImage(protocolName string) bool {
	_, runsOnImage := settingKeys[protocolName]
	return p.Version < imageVersion && runsOnImage
}

// InheritSettings copies the accounts and settings of previous for which p has no value.
func (p *Persona) InheritSettings(previous *Persona) {
	if len(p.Accounts) == 0 {
		p.Accounts = previous.Accounts
	}
	for protocolName, values := range p.Services {
		for key, value := range previous.Services[protocolName] {
			name, _, _ := strings.Cut(key, ".")
			if _, isSet := values[key]; !isSet && slices.Contains(settingKeys[protocolName], name) {
				values[key] = value
			}
		}
	}
}
