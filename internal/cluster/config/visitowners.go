package config

import (
	"slices"

	"decoysplice/internal/cluster/pki"
)

// VisitAgentCount is the number of agents among the owners of a visit. It makes a
// visit survive the loss, the pause or the isolation of one.
const VisitAgentCount = 3

// VisitOwners names the nodes that own the records of visits.
type VisitOwners struct {
	Agents []string `json:"agents"`
	// Witness is the third owner of two agents.
	Witness string `json:"witness,omitempty"`
	// SpareWitnesses is empty, or has a fourth and a fifth owner, so that any two can fail.
	SpareWitnesses []string `json:"spare_witnesses,omitempty"`
}

// IsEqual reports whether both name the same nodes in the same order.
func (o VisitOwners) IsEqual(other VisitOwners) bool {
	return slices.Equal(o.Agents, other.Agents) && o.Witness == other.Witness && slices.Equal(o.SpareWitnesses, other.SpareWitnesses)
}

// ListWitnesses returns the owners other than agents.
func (o VisitOwners) ListWitnesses() []string {
	if o.Witness == "" {
		return nil
	}
	return append([]string{o.Witness}, o.SpareWitnesses...)
}

// ListVisitOwners chooses witnesses such that the fewest owners share a machine.
func (d *Deployment) ListVisitOwners() (owners VisitOwners) {
	for _, agent := range d.Agents {
		owners.Agents = append(owners.Agents, agent.Name)
	}
	if len(owners.Agents) != 2 || len(d.Switches) == 0 {
		return owners
	}
	frontNodes := slices.Concat(listNodes(d.Switches), listNodes(d.Proxies))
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
	return slices.Contains(d.ListVisitOwners().ListWitnesses(), name)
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
