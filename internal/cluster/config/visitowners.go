package config

import (
	"slices"
	"time"
)

// VisitAgentCount is the number of agents, each on another machine, among the owners of a visit.
// It makes a visit survive the loss, the pause or the isolation of one.
const VisitAgentCount = 3

// VisitOutageLimit is how long the files of a connected visit outlast an outage of their owners.
const VisitOutageLimit = 24 * time.Hour

// VisitOwners names the nodes that own the records of visits.
type VisitOwners struct {
	Agents []string `json:"agents"`
	// Machines is empty unless agents share a machine. It then has the machine of each, and a visit has one owner of a machine's agents.
	Machines []string `json:"machines,omitempty"`
	// Witness is a further owner of each visit, if the agents are on fewer than VisitAgentCount machines.
	Witness string `json:"witness,omitempty"`
	// SpareWitnesses has up to two more.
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

// GetMachine returns the entry of Machines for a node of a group, or else the node's name.
func (o VisitOwners) GetMachine(name string) string {
	if index := slices.Index(o.Agents, name); index >= 0 && len(o.Machines) > 0 {
		return o.Machines[index]
	}
	return name
}

// CountVisitOwners returns the number of owners that each visit of a group has.
func (o VisitOwners) CountVisitOwners() int {
	machineCount := len(o.Agents)
	if len(o.Machines) > 0 {
		machineCount = len(slices.Compact(slices.Sorted(slices.Values(o.Machines))))
	}
	return min(machineCount, VisitAgentCount) + len(o.ListWitnesses())
}

// GetFaultLimit returns how many nodes of a group can fail while each visit keeps a majority.
func (o VisitOwners) GetFaultLimit() int { return (o.CountVisitOwners() - 1) / 2 }

// ListNames returns the agents and witnesses of all groups.
func (o VisitOwners) ListNames() (names []string) {
	for _, group := range o.ListGroups() {
		names = append(append(names, group.Agents...), group.ListWitnesses()...)
	}
	return names
}

// IsEqual reports whether both name the same nodes in the same order.
func (o VisitOwners) IsEqual(other VisitOwners) bool {
	return slices.Equal(o.Agents, other.Agents) && slices.Equal(o.Machines, other.Machines) &&
		o.Witness == other.Witness && slices.Equal(o.SpareWitnesses, other.SpareWitnesses) &&
		slices.EqualFunc(o.Groups, other.Groups, VisitOwners.IsEqual) && slices.Equal(o.Cells, other.Cells)
}

// ListWitnesses returns the owners other than agents.
func (o VisitOwners) ListWitnesses() []string {
	if o.Witness == "" {
		return nil
	}
	return append([]string{o.Witness}, o.SpareWitnesses...)
}

// IsWitness reports whether the named node is an owner of visits, but no agent.
func (d *Deployment) IsWitness(name string) bool {
	return slices.ContainsFunc(d.ListVisitOwners().ListGroups(), func(group VisitOwners) bool { return slices.Contains(group.ListWitnesses(), name) })
}
