package lab

import (
	"cmp"
	"fmt"
	"slices"

	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/pki"
	"decoysplice/internal/protocol"
)

// frontCountPerCell is the default number of front machines in each of several cells. It lets one fail.
const frontCountPerCell = 3

var cellRoles = []pki.Role{pki.RoleProxy, pki.RoleCapture, pki.RoleAgent}

// applyCellDefaults precedes the defaults of a lab with one cell.
func (o Options) applyCellDefaults() Options {
	if o.CellCount = cmp.Or(o.CellCount, 1); o.CellCount == 1 || len(o.Hosts) > 1 {
		return o
	}
	for _, count := range []*int{&o.ProxyCount, &o.CaptureCount, &o.AgentCount} {
		*count = cmp.Or(*count, frontCountPerCell*o.CellCount)
	}
	o.FullCount = cmp.Or(o.FullCount, max(o.CellCount, config.VisitAgentCount))
	return o
}

// countSharedAgents returns the number of agents beside those of AgentCount. They have the
// full machines and own the visits, so that the loss of a cell takes neither.
func (o Options) countSharedAgents() int {
	if o.CellCount == 1 || len(o.Hosts) > 1 {
		return 0
	}
	return min(max(o.FullCount, config.VisitAgentCount), config.VisitAgentCount*o.CellCount)
}

// listCellHosts returns the indexes of the hosts whose nodes of role are in cells.
func (o Options) listCellHosts(role pki.Role) (indexes []int) {
	for index, host := range o.Hosts {
		if host.allowsRole(role) && (role != pki.RoleAgent || host.allowsTier(protocol.Cheap)) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func (o Options) getNodeCount(role pki.Role) int {
	return map[pki.Role]int{pki.RoleProxy: o.ProxyCount, pki.RoleCapture: o.CaptureCount, pki.RoleAgent: o.AgentCount}[role]
}

func (o Options) validateCells() error {
	if o.CellCount < 1 || o.CellCount > config.MaxCellCount {
		return fmt.Errorf("the number of cells is %d, expected 1 to %d", o.CellCount, config.MaxCellCount)
	}
	for _, role := range cellRoles {
		count, minimum := o.getNodeCount(role), o.CellCount
		if len(o.Hosts) > 1 {
			count = min(count, len(o.listCellHosts(role)))
		}
		if role == pki.RoleCapture {
			minimum *= 2
		}
		if o.CellCount > 1 && count < minimum {
			return fmt.Errorf("%d machines have the role %q, expected at least %d for %d cells", count, role, minimum, o.CellCount)
		}
	}
	return nil
}

// placeInCell returns the Cell and the Machine of the node of role that has index. Each cell gets
// consecutive nodes, or those of consecutive hosts.
func (o Options) placeInCell(role pki.Role, index, hostIndex int) (cell, machine string) {
	count := o.getNodeCount(role)
	switch {
	case len(o.Hosts) > 1 && o.CellCount == 1:
		return config.DefaultCell, o.Hosts[hostIndex].Address
	case len(o.Hosts) > 1:
		hosts := o.listCellHosts(role)
		if rank := slices.Index(hosts, hostIndex); rank >= 0 {
			return formatName("cell", rank*o.CellCount/len(hosts)), o.Hosts[hostIndex].Address
		}
		return config.SharedCell, o.Hosts[hostIndex].Address
	case index >= count:
		return config.SharedCell, formatName("back", index-count)
	}
	countBefore := func(cellIndex, nodeCount int) int { return (cellIndex*nodeCount + o.CellCount - 1) / o.CellCount }
	cellIndex := index * o.CellCount / count
	frontCount := countBefore(1, max(o.ProxyCount, o.CaptureCount, o.AgentCount))
	return formatName("cell", cellIndex), formatName("front", cellIndex*frontCount+index-countBefore(cellIndex, count)) // as in the recommended layout
}

// listAgentIndexes returns the agents that run decoys of tier. The cells take turns.
func (p *planner) listAgentIndexes(tier protocol.Tier) (indexes []int) {
	ranks, agentCounts := map[int]int{}, map[string]int{}
	for index, agent := range p.deployment.Agents {
		isReserved := p.options.countSharedAgents() > 0 && (agent.Cell == config.SharedCell) != (tier == protocol.Full)
		if p.options.Hosts[p.agents[index].HostIndex].allowsTier(tier) && !isReserved {
			indexes, ranks[index] = append(indexes, index), agentCounts[agent.Cell]
			agentCounts[agent.Cell]++
		}
	}
	slices.SortStableFunc(indexes, func(a, b int) int { return cmp.Compare(ranks[a], ranks[b]) })
	return indexes
}
