package lab

import (
	"net/netip"

	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/pki"
)

// addIndexers directly follows the placement of the capture nodes.
func (p *planner) addIndexers() {
	d, countsByCell := &p.deployment, map[string]int{}
	for position, node := range p.topology.Nodes[len(p.topology.Nodes)-len(d.Captures):] {
		if countsByCell[node.Cell]++; countsByCell[node.Cell] > p.options.IndexerCount {
			continue
		}
		node.Name, node.Role = formatName(string(pki.RoleIndexer), len(d.Indexers)), string(pki.RoleIndexer)
		node.Address = offsetAddress(managementPrefix.Addr(), len(p.topology.Nodes)+1)
		settings := d.Captures[position].Node
		settings.Name, settings.Address = node.Name, netip.AddrPortFrom(node.Address, nodePort)
		p.topology.Nodes, d.Indexers = append(p.topology.Nodes, node), append(d.Indexers, config.Indexer{Node: settings})
	}
}
