// Package persona describes what a fake host looks like.
package persona

import (
	"strconv"
	"time"

	"go.yaml.in/yaml/v4"
)

// Persona is what all hosts of one kind have in common. It is immutable once
// loaded.
type Persona struct {
	Version  int       `yaml:"version"`
	Name     string    `yaml:"name"`
	Accounts []Account `yaml:"accounts"`
	// Hostname and BootTime are set if the full machine cannot take the values
	// of an Identity. All addresses of the persona then show these.
	Hostname string    `yaml:"hostname,omitempty"`
	BootTime time.Time `yaml:"boot_time,omitempty"`
	// Variety gives each address its own hardware, disk use and users, and one of Roles.
	Variety bool   `yaml:"variety,omitempty"`
	Roles   []Role `yaml:"roles,omitempty"`
	// Services holds recorded values by protocol name and then by key, such as
	// Services["ssh"]["version"]. Each protocol documents its keys.
	Services map[string]map[string]string `yaml:"services"`
	// Latencies holds the full machine's latencies by protocol name and then by
	// Phase or input class (see package pace).
	Latencies map[string]map[string]Samples `yaml:"latencies_us,omitempty"`
}

// Samples is a list of latencies in microseconds.
type Samples []int64

// MarshalYAML writes the samples on one line.
func (s Samples) MarshalYAML() (any, error) {
	list := &yaml.Node{Kind: yaml.SequenceNode, Style: yaml.FlowStyle}
	for _, microseconds := range s {
		list.Content = append(list.Content, &yaml.Node{Kind: yaml.ScalarNode, Value: strconv.FormatInt(microseconds, 10)})
	}
	return list, nil
}

// Phase is a step of a handshake that the proxy answers itself.
type Phase string

// The phases that are paced.
const (
	PhaseBanner      Phase = "banner"
	PhaseKeyExchange Phase = "key_exchange"
	PhaseLogin       Phase = "login"
	PhaseFailedLogin Phase = "failed_login"
	// PhaseLoginQuery is the refusal of an SSH login attempt without a password.
	PhaseLoginQuery Phase = "login_query"
)
