package controller

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"

	"decoysplice/internal/base/atomicfile"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/pki"
)

// peerRecord is the part of the settings that a controller needs before etcd runs.
type peerRecord struct {
	Controllers []config.Controller `json:"controllers"`
	// Removed names the controllers of the local file that the inventory lacks.
	Removed     []string        `json:"removed,omitempty"`
	Revocations pki.Revocations `json:"revocations,omitempty"`
}

func (c *controller) getPeerRecordPath() string {
	return filepath.Join(c.node.Directory, "peers.v1.json")
}

func (c *controller) savePeerRecord(current *snapshot) error {
	record := peerRecord{Controllers: current.deployment.Controllers, Revocations: current.settings.Revocations}
	for _, peer := range c.deployment.Controllers {
		if _, isListed := current.roles[peer.Name]; !isListed && peer.Name != c.node.Name {
			record.Removed = append(record.Removed, peer.Name)
		}
	}
	content, err := json.Marshal(record)
	if err != nil {
		return err
	}
	return atomicfile.Write(c.getPeerRecordPath(), content, 0o600)
}

// loadPeerRecord takes a missing or damaged file for an empty record, which leaves the local file.
func (c *controller) loadPeerRecord() (record peerRecord) {
	if content, err := os.ReadFile(c.getPeerRecordPath()); err != nil || json.Unmarshal(content, &record) != nil {
		return peerRecord{}
	}
	return record
}

// listKnownControllers includes those of the local file, since the record may come from an old disk.
func (c *controller) listKnownControllers() []config.Controller {
	known := config.MergeControllers(c.loadPeerRecord().Controllers, c.deployment.Controllers)
	if learned := c.learnedControllers.Load(); learned != nil {
		return config.MergeControllers(known, *learned)
	}
	return known
}

// listVoters is listKnownControllers without those that were removed or have moved to another address.
func (c *controller) listVoters() []config.Controller {
	names := c.loadPeerRecord().Removed
	return slices.DeleteFunc(c.listKnownControllers(), func(peer config.Controller) bool {
		isExcluded := slices.Contains(names, peer.Name)
		names = append(names, peer.Name)
		return isExcluded
	})
}
