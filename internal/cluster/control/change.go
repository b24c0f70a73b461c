package control

import (
	"errors"
	"fmt"
	"time"

	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/pki"
)

// maxSettingsSize keeps the encoded settings within etcd's request limit.
const maxSettingsSize = 1 << 20

// Change modifies the settings. Empty fields change nothing.
type Change struct {
	Inventory []byte `json:"inventory,omitempty"`
	Rules     []byte `json:"rules,omitempty"`
	// Files is the result of PackFiles. It applies together with Inventory.
	Files []byte `json:"files,omitempty"`
	// UnusedOwners names the agents that Inventory removes and that have no record of a visit.
	UnusedOwners []string `json:"unused_owners,omitempty"`
	// Drain maps names of cells, proxies, agents and decoys to their new drained state.
	Drain map[string]bool `json:"drain,omitempty"`
	// Revocations is merged with those of the settings.
	Revocations pki.Revocations `json:"revocations,omitempty"`
}

// BuildSettings validates the change and returns the successor of current, whose
// parsed inventory is previous.
func (c Change) BuildSettings(current Settings, previous *config.Deployment, now time.Time) (Settings, error) {
	next := Settings{Version: max(current.Version+1, now.Unix()), Inventory: current.Inventory, Files: current.Files, Rules: current.Rules}
	next.Revocations = current.Revocations.Merge(c.Revocations)
	if err := c.Revocations.Validate(now); err != nil {
		return Settings{}, err
	}
	if len(c.Inventory) > maxUnpackedSize {
		return Settings{}, fmt.Errorf("the inventory has %d bytes, expected at most %d", len(c.Inventory), maxUnpackedSize)
	}
	var err error
	deployment := previous
	if c.Inventory != nil {
		if deployment, err = config.Parse(previous.Path, c.Inventory); err != nil {
			return Settings{}, err
		}
		next.Inventory, next.Files = compressInventory(c.Inventory), c.Files
	} else if current.usesEarlierOwnerRule() {
		source, err := current.readInventory()
		if err != nil {
			return Settings{}, err
		}
		next.Inventory = compressInventory(source)
	}
	if c.Rules != nil {
		next.Rules = c.Rules
	}
	if size := len(next.Inventory) + len(next.Files) + len(next.Rules); size > maxSettingsSize {
		return Settings{}, fmt.Errorf("the compressed inventory and files and the rules have %d bytes, expected at most %d", size, maxSettingsSize)
	}
	_, filesErr := next.OpenFiles(deployment)
	if err := errors.Join(filesErr, validateRules("rules", next.Rules, deployment), validateControllerChange(previous, deployment),
		validateCellChange(previous, deployment), current.validateOwnerChange(previous, deployment, c.UnusedOwners, now)); err != nil {
		return Settings{}, err
	}
	next.Lineage, next.ChangeTimes = current.Lineage.addChange(c, deployment), current.ChangeTimes.addChange(c, deployment, now)
	if err := next.setDrains(current, c.Drain, deployment); err != nil {
		return Settings{}, err
	}
	marked := *deployment
	marked.DrainedCells, marked.UsesEarlierOwnerRule = next.listDrainedCells(deployment), false
	next.FormerOwners = current.extendFormerOwners(previous, &marked, now)
	return next, nil
}

// validateControllerChange keeps a mistaken inventory from removing the etcd
// members that hold the cluster's state.
func validateControllerChange(previous, next *config.Deployment) error {
	if keptCount := countKeptControllers(previous, next); 2*keptCount <= len(previous.Controllers) {
		return fmt.Errorf("the inventory keeps %d of %d controllers at their addresses, expected a majority", keptCount, len(previous.Controllers))
	}
	return nil
}

func countKeptControllers(previous, next *config.Deployment) (keptCount int) {
	for _, node := range previous.Controllers {
		if successor, err := config.Find(next.Controllers, node.Name); err == nil && successor.Address == node.Address && successor.PeerPort == node.PeerPort {
			keptCount++
		}
	}
	return keptCount
}
