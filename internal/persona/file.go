package persona

import (
	"errors"
	"fmt"
	"os"
	"sync"

	"go.yaml.in/yaml/v4"

	"decoysplice/internal/base/atomicfile"
	"decoysplice/internal/base/yamlfile"
)

// Version is the version of the persona file format. Earlier versions are read too.
const Version = 2

// Load reads the persona file at path.
func Load(path string) (*Persona, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read persona: %w", err)
	}
	return Parse(path, data)
}

// Parse decodes a persona file. Errors refer to it as name.
func Parse(name string, data []byte) (*Persona, error) {
	var p Persona
	if err := yamlfile.Decode(name, data, &p); err != nil {
		return nil, err
	}
	if err := p.validate(); err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	if err := p.checkEmptyPasswords(name, data); err != nil {
		return nil, err
	}
	return &p, nil
}

// checkEmptyPasswords keeps an unquoted password such as null or #secret from becoming the empty one.
func (p *Persona) checkEmptyPasswords(name string, data []byte) error {
	locateRoot := sync.OnceValue(func() yamlfile.Position { return yamlfile.Locate(name, data) })
	for index, account := range p.Accounts {
		if account.Password != "" || account.AnyPassword {
			continue
		}
		if position := locateRoot().At("accounts", index, "password"); position.IsUnquoted() {
			return position.Errorf("the password of %q is read as empty: put it in quotes, or write '' if it is empty", account.User)
		}
	}
	return nil
}

func (p *Persona) validate() error {
	if p.Version < 1 || p.Version > Version {
		return fmt.Errorf("persona version is %d, expected 1 to %d", p.Version, Version)
	}
	for index, account := range p.Accounts {
		if err := p.validateAccount(account); err != nil {
			return fmt.Errorf("accounts[%d] %w", index, err)
		}
	}
	if len(p.Roles) > 0 && !p.Variety {
		return errors.New("roles need variety: true")
	}
	for index := range p.Roles {
		if err := p.Roles[index].validate(); err != nil {
			return fmt.Errorf("roles[%d] %w", index, err)
		}
	}
	for protocolName, classes := range p.Latencies {
		for class, samples := range classes {
			for _, microseconds := range samples {
				if microseconds < 0 {
					return fmt.Errorf("latencies_us.%s.%s has the negative value %d", protocolName, class, microseconds)
				}
			}
		}
	}
	return nil
}

// Save replaces the file at path atomically. The file is world-readable, since
// decoys run unprivileged and attackers are meant to guess its passwords.
func (p *Persona) Save(path string) error {
	if err := p.validate(); err != nil {
		return err
	}
	data, err := yaml.Dump(p, yaml.WithIndent(2), yaml.WithLineWidth(-1))
	if err != nil {
		return fmt.Errorf("encode persona %q: %w", p.Name, err)
	}
	return atomicfile.Write(path, data, 0o644)
}
