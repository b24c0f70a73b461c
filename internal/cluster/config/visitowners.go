package config

import "slices"

// VisitOwners names the nodes that own the records of visits.
type VisitOwners struct {
	Agents []string `json:"agents"`
	// Witness is the switch that is the third owner of two agents.
	Witness string `json:"witness,omitempty"`
}

// IsEqual reports whether both name the same nodes in the same order.
func (o VisitOwners) IsEqual(other VisitOwners) bool {
	return slices.Equal(o.Agents, other.Agents) && o.Witness == other.Witness
}

// ListVisitOwners prefers a witness that shares no machine with an agent.
func (d *Deployment) ListVisitOwners() (owners VisitOwners) {
	var machines []string
	for _, agent := range d.Agents {
		owners.Agents, machines = append(owners.Agents, agent.Name), append(machines, agent.Machine)
	}
	if len(owners.Agents) == 2 && len(d.Switches) > 0 {
		index := slices.IndexFunc(d.Switches, func(node Switch) bool { return !slices.Contains(machines, node.Machine) })
		owners.Witness = d.Switches[max(index, 0)].Name
	}
	return owners
}
