package config

import (
	"slices"

	"decoysplice/internal/cluster/pki"
)

// ListVisitOwners gives each cell one group. That consists of shared agents if they are on
// enough machines, so that the visits outlive the cell, and otherwise of the cell's own nodes.
func (d *Deployment) ListVisitOwners() (owners VisitOwners) {
	cells := d.listAllCellShares()
	sharedMachines := d.groupByMachine(listNodes(d.SelectCell(SharedCell).Agents))
	sharedGroupCount := min(len(cells), len(sharedMachines)/VisitAgentCount)
	switch {
	case len(cells) <= 1 && sharedGroupCount == 0:
		return d.selectOwnerGroup()
	case len(cells) == 1:
		return buildAgentGroup(sharedMachines)
	}
	for index := range sharedGroupCount {
		owners.Groups = append(owners.Groups, buildAgentGroup(sharedMachines[index*len(sharedMachines)/sharedGroupCount:(index+1)*len(sharedMachines)/sharedGroupCount]))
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

// groupByMachine returns the agents of each machine, in the order of their first ones.
func (d *Deployment) groupByMachine(agents []Node) (machines [][]Node) {
	indexes := map[string]int{}
	for _, agent := range agents {
		if index, found := indexes[agent.Machine]; found && !d.UsesEarlierOwnerRule {
			machines[index] = append(machines[index], agent)
		} else {
			indexes[agent.Machine], machines = len(machines), append(machines, []Node{agent})
		}
	}
	return machines
}

func buildAgentGroup(machines [][]Node) VisitOwners {
	agents := slices.Concat(machines...)
	group := VisitOwners{Agents: listNames(agents)}
	if len(agents) > len(machines) {
		for _, agent := range agents {
			group.Machines = append(group.Machines, agent.Machine)
		}
	}
	return group
}

func (d *Deployment) selectOwnerGroup() VisitOwners {
	machines := d.groupByMachine(listNodes(d.Agents))
	group := buildAgentGroup(machines)
	var agents []Node
	for _, machine := range machines {
		agents = append(agents, machine[0])
	}
	if witnesses := listNames(d.selectWitnesses(agents)); len(witnesses) > 0 {
		group.Witness, group.SpareWitnesses = witnesses[0], witnesses[1:]
	}
	return group
}

// selectWitnesses completes the owners of a visit, beside one agent of each machine. The result
// tolerates as many failures as it can while no machine has a majority.
func (d *Deployment) selectWitnesses(agents []Node) []Node {
	frontNodes := slices.Concat(listNodes(d.Switches), listNodes(d.Proxies))
	if len(agents) == 0 || len(agents) >= VisitAgentCount || len(frontNodes) == 0 || len(agents) == 1 && d.UsesEarlierOwnerRule {
		return nil
	}
	candidates := slices.Concat(frontNodes, listNodes(d.Controllers))
	separate := addOwners(agents, candidates, 1)
	three := separate[:min(len(separate), 3)]
	if d.UsesEarlierOwnerRule && len(three) < 3 {
		three = append(three, frontNodes[0])
	}
	// A controller as a spare, and one machine with two owners, would be a majority.
	five := addOwners(addOwners(three, frontNodes, 1), frontNodes, 2)
	for _, choice := range []struct {
		owners     []Node
		ownerCount int
	}{{separate, 5}, {five, 5}, {three, 3}, {addOwners(separate, candidates, 2), 4}, {separate, 2}} {
		if len(choice.owners) < choice.ownerCount || choice.ownerCount-len(agents) > witnessLimit {
			continue
		}
		if owners := choice.owners[:choice.ownerCount]; hasMajorityWithoutControllers(owners) {
			return owners[len(agents):]
		}
	}
	// Only controllers can be on another machine. The witnesses still cover the loss of the agent's directory.
	owners := addOwners(separate, frontNodes, 3)
	return owners[1:min(len(owners), 3)]
}

// witnessLimit is the highest number of witnesses.
const witnessLimit = 3

// addOwners returns owners with each of candidates that leaves at most machineLimit on a machine, and one controller.
func addOwners(owners, candidates []Node, machineLimit int) []Node {
	owners = slices.Clone(owners)
	for _, node := range candidates {
		isEligible, ownerCount := len(owners) < 2+witnessLimit, 0
		for _, owner := range owners {
			isEligible = isEligible && owner.Name != node.Name && (owner.Role != pki.RoleController || node.Role != pki.RoleController)
			if owner.Machine == node.Machine {
				ownerCount++
			}
		}
		if isEligible && ownerCount < machineLimit {
			owners = append(owners, node)
		}
	}
	return owners
}

// hasMajorityWithoutControllers reports whether the visits of a result of addOwners survive the loss of all controllers.
func hasMajorityWithoutControllers(owners []Node) bool {
	return len(owners) > 2 || owners[1].Role != pki.RoleController
}
