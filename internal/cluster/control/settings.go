package control

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"

	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/pki"
	"decoysplice/internal/cluster/rules"
)

// Settings is everything that operators decide.
type Settings struct {
	// Version is 0 for a node's own files and 1 for the files with which the
	// controllers first started. A change gets at least the current Unix time
	// in seconds, so it is newer than what nodes hold even if all controllers
	// have lost their disks.
	Version int64 `json:"version"`
	// Inventory is the gzipped text of the deployment file.
	Inventory []byte `json:"inventory"`
	// Rules is the text of the rules file.
	Rules []byte `json:"rules"`
	// Files holds the inventory's persona and field files as a gzipped JSON array.
	// If it is nil, nodes read their own copies.
	Files []byte `json:"files,omitempty"`
	// Drained holds the sorted names of the drained cells, proxies and decoys.
	Drained []string `json:"drained,omitempty"`
	// DrainRequests holds the names that operators have drained, if those include an
	// agent. Drained has that agent's decoys instead.
	DrainRequests []string `json:"drain_requests,omitempty"`
	// DrainExemptions holds the decoys of drained agents whose drain has been undone.
	DrainExemptions []string `json:"drain_exemptions,omitempty"`
	// Revocations only grows.
	Revocations  pki.Revocations `json:"revocations,omitempty"`
	FormerOwners []FormerOwners  `json:"former_owners,omitempty"`
	Lineage      Lineage         `json:"lineage,omitzero"`
	History      History         `json:"history,omitzero"`
	ChangeTimes  ChangeTimes     `json:"change_times,omitzero"`
}

// ReadSettings returns the settings in the local files, validated.
func ReadSettings(deployment *config.Deployment) (Settings, error) {
	settings := Settings{Inventory: compressInventory(deployment.Source), Rules: rules.DefaultFile}
	if deployment.Rules == "" {
		return settings, nil
	}
	var err error
	if settings.Rules, err = os.ReadFile(deployment.Rules); err != nil {
		return Settings{}, fmt.Errorf("read the rules file: %w", err)
	}
	return settings, validateRules(deployment.Rules, settings.Rules, deployment)
}

func validateRules(name string, content []byte, deployment *config.Deployment) error {
	set, err := rules.Parse(name, content)
	if err != nil {
		return err
	}
	if err := set.CheckNames(deployment.ListProtocols(), slices.Sorted(maps.Keys(deployment.Personas))); err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	return nil
}

// ParseInventory returns the deployment with its drained decoys marked. Paths
// are resolved as if the inventory were the file at localPath.
func (s Settings) ParseInventory(localPath string) (*config.Deployment, error) {
	source, err := s.readInventory()
	if err != nil {
		return nil, err
	}
	deployment, err := config.Parse(localPath, source)
	if err != nil {
		return nil, fmt.Errorf("inventory of settings version %d: %w", s.Version, err)
	}
	s.markDrained(deployment)
	return deployment, nil
}

// CompileInventory returns Update.CompiledInventory.
func (s Settings) CompileInventory() ([]byte, error) {
	var compiled bytes.Buffer
	source, err := s.readInventory()
	if err == nil {
		err = config.WriteCompiled(&compiled, config.FileName, source)
	}
	return compressBytes(compiled.Bytes()), err
}

// DecodeInventory is ParseInventory for a result of CompileInventory, and may leave
// Source empty. It parses the text if compiled is absent or from another version.
func (s Settings) DecodeInventory(localPath string, compiled []byte) (*config.Deployment, error) {
	if input, err := openCompressed(compiled); err == nil {
		if deployment, err := config.ReadCompiled(localPath, input); err == nil {
			s.markDrained(deployment)
			return deployment, nil
		}
	}
	return s.ParseInventory(localPath)
}

func (s Settings) readInventory() ([]byte, error) {
	input, err := openCompressed(s.Inventory)
	if err != nil {
		return nil, fmt.Errorf("decompress the inventory of settings version %d: %w", s.Version, err)
	}
	return io.ReadAll(input)
}

func (s Settings) markDrained(deployment *config.Deployment) {
	deployment.DrainedCells, deployment.UsesEarlierOwnerRule = s.listDrainedCells(deployment), s.usesEarlierOwnerRule()
	for decoy := range deployment.AllDecoys() {
		decoy.Drained = decoy.Drained || slices.Contains(s.Drained, decoy.Name)
	}
}
