package config

import (
	"slices"
	"time"

	"decoysplice/internal/cluster/pki"
)

// VisitAgentCount is the number of agents among the owners of a visit. It makes a
// visit survive the loss, the pause or the isolation of one.
const VisitAgentCount = 3

// VisitOutageLimit is how long the files of a connected visit outlast an outage of their owners.
const VisitOutageLimit = 24 * time.Hour

// VisitOwners names the nodes that own the records of visits.
type VisitOwners struct {
	Agents []string `json:"agents"`
	// Witness is the third owner of two agents.
	Witness string `json:"witness,omitempty"`
	// SpareWitnesses is empty, or has a fourth and a fifth owner, so that any two can fail.
	SpareWitnesses []string `json:"spare_witnesses,omitempty"`
	// Groups replaces the fields above in a deployment with several cells. No node is in two.
	Groups []VisitOwners `json:"groups,omitempty"`
	// Cells is set with Groups.
	Cells []CellShare `json:"cells,omitempty"`
}

// OwnersEpoch identifies the latest change of VisitOwners in one version of the settings.
type OwnersEpoch struct {
	SettingsVersion int64 `json:"settings_version,omitempty"`
	// ChangeID is 0 before the first change.
	ChangeID int64 `json:"change_id,omitempty"`
}

// Precedes reports whether other has a change that e lacks.
func (e OwnersEpoch) Precedes(other OwnersEpoch) bool {
	return e.SettingsVersion < other.SettingsVersion && e.ChangeID != other.ChangeID
}

// ListGroups returns the sets of nodes that share visits.
func (o VisitOwners) ListGroups() []VisitOwners {
	if len(o.Groups) == 0 {
		return []VisitOwners{o}
	}
	return o.Groups
}

// ListUsedGroups omits the groups whose cells are all drained.
func (o VisitOwners) ListUsedGroups() (used []VisitOwners) {
	for index, group := range o.ListGroups() {
		if len(o.Groups) == 0 || slices.ContainsFunc(o.Cells, func(cell CellShare) bool { return cell.GroupIndex == index }) {
			used = append(used, group)
		}
	}
	return used
}

// GetFaultLimit returns how many nodes of a group can fail while each visit keeps a majority.
func (o VisitOwners) GetFaultLimit() int {
	return (min(len(o.Agents), VisitAgentCount) + len(o.ListWitnesses()) - 1) / 2
}

// ListNames returns the agents and witnesses of all groups.
func (o VisitOwners) ListNames() (names []string) {
	for _, group := range o.ListGroups() {
		names = append(append(names, group.Agents...), group.ListWitnesses()...)
	}
	return names
}

// IsEqual reports whether both name the same nodes in the same order.
func (o VisitOwners) IsEqual(other VisitOwners) bool {
	return slices.Equal(o.Agents, other.Agents) && o.Witness == other.Witness && slices.Equal(o.SpareWitnesses, other.SpareWitnesses) &&
		slices.EqualFunc(o.Groups, other.Groups, VisitOwners.IsEqual) && slices.Equal(o.Cells, other.Cells)
}

// ListWitnesses returns the owners other than agents.
func (o VisitOwners) ListWitnesses() []string {
	if o.Witness == "" {
		return nil
	}
	return append([]string{o.Witness}, o.SpareWitnesses...)
}

// ListVisitOwners gives each cell one group. That consists of shared agents if
// there are enough, so that the visits outlive the cell, and otherwise of the cell's own nodes.
func (d *Deployment) ListVisitOwners() (owners VisitOwners) {
	cells := d.listAllCellShares()
	sharedNames := listNames(listNodes(d.SelectCell(SharedCell).Agents))
	sharedGroupCount := min(len(cells), len(sharedNames)/VisitAgentCount)
	switch {
	case len(cells) <= 1 && sharedGroupCount == 0:
		return d.selectOwnerGroup()
	case len(cells) == 1:
		return VisitOwners{Agents: sharedNames}
	}
	for index := range sharedGroupCount {
		owners.Groups = append(owners.Groups, VisitOwners{Agents: sharedNames[index*len(sharedNames)/sharedGroupCount : (index+1)*len(sharedNames)/sharedGroupCount]})
	}
	for index, share := range cells {
		if sharedGroupCount == 0 {
			cell := d.SelectCell(share.Name)
			cell.Switches, cell.Controllers = nil, nil
			owners.Groups = append(owners.Groups, cell.selectOwnerGroup())
		}
		if share.GroupIndex = index % len(owners.Groups); !d.isDrained(share) {
			owners.Cells = append(owners.Cells, share)
		}
	}
	return owners
}

// selectOwnerGroup chooses witnesses such that the fewest owners share a machine.
func (d *Deployment) selectOwnerGroup() VisitOwners {
	owners := VisitOwners{Agents: listNames(listNodes(d.Agents))}
	frontNodes := slices.Concat(listNodes(d.Switches), listNodes(d.Proxies))
	if len(owners.Agents) != 2 || len(frontNodes) == 0 {
		return owners
	}
	witnesses := d.addWitnesses(nil, slices.Concat(frontNodes, listNodes(d.Controllers)), 1)
	if len(witnesses) == 0 {
		witnesses = frontNodes[:1:1]
	}
	if len(witnesses) < 3 {
		// A controller as a spare, and one machine with two owners, would be a majority.
		witnesses = d.addWitnesses(witnesses[:1], frontNodes, 1)
		witnesses = d.addWitnesses(witnesses, frontNodes, 2)
	}
	if owners.Witness = witnesses[0].Name; len(witnesses) == 3 {
		owners.SpareWitnesses = []string{witnesses[1].Name, witnesses[2].Name}
	}
	return owners
}

// IsWitness reports whether the named node is an owner of visits, but no agent.
func (d *Deployment) IsWitness(name string) bool {
	return slices.ContainsFunc(d.ListVisitOwners().ListGroups(), func(group VisitOwners) bool { return slices.Contains(group.ListWitnesses(), name) })
}

// addWitnesses extends witnesses to at most three, with up to machineLimit owners on a
// machine. Only one is a controller, since visits must survive the loss of all of those.
func (d *Deployment) addWitnesses(witnesses, candidates []Node, machineLimit int) []Node {
	for _, node := range candidates {
		isEligible, ownerCount := len(witnesses) < 3, 0
		for _, owner := range slices.Concat(listNodes(d.Agents), witnesses) {
			isEligible = isEligible && owner.Name != node.Name && (owner.Role != pki.RoleController || node.Role != pki.RoleController)
			if owner.Machine == node.Machine {
				ownerCount++
			}
		}
		if isEligible && ownerCount < machineLimit {
			witnesses = append(witnesses, node)
		}
	}
	return witnesses
}
