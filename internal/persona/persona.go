// Package persona describes what a fake host looks like.
package persona

// Persona is what all hosts of one kind have in common. It is immutable once
// loaded.
type Persona struct {
	Version  int       `yaml:"version"`
	Name     string    `yaml:"name"`
	Accounts []Account `yaml:"accounts"`
	// Services holds recorded values by protocol name and then by key, such as
	// Services["ssh"]["version"]. Each protocol documents its keys.
	Services map[string]map[string]string `yaml:"services"`
}

// Account is a login that succeeds.
type Account struct {
	Protocol string `yaml:"protocol"`
	User     string `yaml:"user"`
	Password string `yaml:"password"`
}

// ListPasswords returns the passwords with which user logs in to protocol.
func (p *Persona) ListPasswords(protocol, user string) []string {
	var passwords []string
	for _, account := range p.Accounts {
		if account.Protocol == protocol && account.User == user {
			passwords = append(passwords, account.Password)
		}
	}
	return passwords
}

// Phase is a step of a handshake that the proxy answers itself.
type Phase string

// The phases that are paced.
const (
	PhaseBanner      Phase = "banner"
	PhaseKeyExchange Phase = "key_exchange"
	PhaseLogin       Phase = "login"
	PhaseFailedLogin Phase = "failed_login"
)
