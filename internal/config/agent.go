package config

// Agent is the trusted node on a decoy host.
type Agent struct {
	Node `yaml:",inline"`
}

func (a *Agent) validate(validator) {}
