// Package config reads the YAML file that describes a deployment.
package config

import (
	_ "embed"
	"errors"
	"fmt"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"time"

	"decoysplice/internal/base/yamlfile"
	"decoysplice/internal/protocol/generic"
)

// Version is the version of the file format.
const Version = 1

// FileName is the default name of the deployment file.
const FileName = "decoysplice.yaml"

// ExampleFile is a valid deployment file from which an operator starts.
//
//go:embed example.yaml
var ExampleFile []byte

// Deployment is the inventory of one honeynet. It is immutable once parsed,
// and all its paths are absolute.
type Deployment struct {
	Version           int    `yaml:"version"`
	PKIDirectory      string `yaml:"pki_directory,omitempty"`
	IdentityDirectory string `yaml:"identity_directory,omitempty"`
	// SinkholeDirectory holds the files that decoys can download.
	SinkholeDirectory string `yaml:"sinkhole_directory,omitempty"`
	// Rules is the path of the rules file, or empty for the shipped rules.
	Rules string `yaml:"rules,omitempty"`
	// Fields holds the paths of additional volatile field declarations.
	Fields []string `yaml:"fields,omitempty"`
	// ReturnTTL is how long a handed-off slot is kept for its attacker.
	ReturnTTL time.Duration `yaml:"return_ttl"`
	// Personas maps each persona's name to its file.
	Personas map[string]string `yaml:"personas"`
	// Protocols defines the operator's own protocols by name.
	Protocols    map[string]generic.Framing `yaml:"protocols,omitempty"`
	Services     []Service                  `yaml:"services"`
	Steering     Steering                   `yaml:"steering,omitempty"`
	Sessions     Sessions                   `yaml:"sessions,omitempty"`
	Storage      Storage                    `yaml:"storage,omitempty"`
	VisitStorage VisitStorage               `yaml:"visit_storage,omitempty"`

	Controllers []Controller `yaml:"controllers"`
	Switches    []Switch     `yaml:"switches"`
	Proxies     []Proxy      `yaml:"proxies"`
	Captures    []Capture    `yaml:"captures"`
	Agents      []Agent      `yaml:"agents"`
	Indexers    []Indexer    `yaml:"indexers,omitempty"`

	// DrainedCells names the cells that get no new sessions. It comes from the controllers.
	DrainedCells []string `yaml:"-"`
	// UsesEarlierOwnerRule counts each agent as a machine, and gives a single one no witnesses. It comes
	// from settings that an earlier release has stored, whose visits are on those owners.
	UsesEarlierOwnerRule bool `yaml:"-"`
	// Path is the file from whose directory relative paths were resolved.
	Path string `yaml:"-"`
	// Source is the text that was parsed. Controllers distribute it.
	Source []byte `yaml:"-"`
}

// Load reads and validates the deployment file at path.
func Load(path string) (*Deployment, error) {
	source, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read the deployment file: %w", err)
	}
	return Parse(path, source)
}

// Parse validates source as if it were the content of the file at path. It
// reports all mistakes at once and opens none of the files that source names.
func Parse(path string, source []byte) (*Deployment, error) {
	// Locating lines doubles the cost, and only mistakes need them.
	if deployment, err := parseSource(path, source, yamlfile.Position{}); err == nil {
		return deployment, nil
	}
	return parseSource(path, source, yamlfile.Locate(path, source))
}

func parseSource(path string, source []byte, position yamlfile.Position) (*Deployment, error) {
	deployment, err := decodeSource(path, source)
	if err != nil {
		return nil, err
	}
	deployment.Source = source
	return resolveDeployment(deployment, path, validator{position: position})
}

func decodeSource(name string, source []byte) (*Deployment, error) {
	deployment := &Deployment{
		PKIDirectory:      "pki",
		IdentityDirectory: "identities",
		SinkholeDirectory: "sinkhole",
		ReturnTTL:         10 * time.Minute,
		Steering:          defaultSteering,
	}
	return deployment, yamlfile.Decode(name, source, deployment)
}

// resolveDeployment validates a decoded deployment and resolves its paths.
func resolveDeployment(deployment *Deployment, path string, v validator) (*Deployment, error) {
	absolutePath, err := filepath.Abs(path)
	if err != nil {
		return nil, err
	}
	deployment.Path = absolutePath
	var mistakes []error
	v.baseDirectory, v.deployment, v.mistakes = filepath.Dir(absolutePath), deployment, &mistakes
	deployment.validate(v)
	isReported := map[string]bool{}
	mistakes = slices.DeleteFunc(mistakes, func(mistake error) bool { // The copies of an entry repeat its mistakes.
		isRepeated := isReported[mistake.Error()]
		isReported[mistake.Error()] = true
		return isRepeated
	})
	if err := errors.Join(mistakes...); err != nil {
		return nil, err
	}
	return deployment, nil
}

func (d *Deployment) validate(v validator) {
	if d.Version != Version {
		v.selectPath("version").reportf("version is %d, expected %d", d.Version, Version)
		return
	}
	if d.ReturnTTL < 0 {
		v.selectPath("return_ttl").reportf("return_ttl is %s, expected at least 0s", d.ReturnTTL)
	}
	v.resolvePaths(&d.PKIDirectory, &d.IdentityDirectory, &d.SinkholeDirectory, &d.Rules)
	for index := range d.Fields {
		v.resolvePaths(&d.Fields[index])
	}
	for _, name := range sortKeys(d.Personas) {
		path := d.Personas[name]
		if path == "" {
			v.selectPath("personas", name).reportf("persona %q has no file", name)
		}
		v.resolvePaths(&path)
		d.Personas[name] = path
	}
	if !d.expandCounts(v) {
		return
	}
	d.validateProtocols(v.selectPath("protocols"))
	d.validateServices(v.selectPath("services"))
	d.Steering.validate(v.selectPath("steering"))
	d.Sessions.validate(v.selectPath("sessions"))
	d.Storage.validate(v.selectPath("storage"))
	d.VisitStorage.validate(v.selectPath("visit_storage"))
	d.validateNodes(v)
}

// AllDecoys iterates over the decoys of all agents.
func (d *Deployment) AllDecoys() iter.Seq[*Decoy] {
	return func(yield func(*Decoy) bool) {
		for _, agent := range d.Agents {
			for _, host := range agent.Hosts {
				for index := range host.Decoys {
					if !yield(&host.Decoys[index]) {
						return
					}
				}
			}
		}
	}
}
