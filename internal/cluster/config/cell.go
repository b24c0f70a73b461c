package config

import (
	"cmp"
	"slices"

	"decoysplice/internal/cluster/pki"
)

const (
	// DefaultCell is the Cell of a proxy, capture node or agent that names none.
	DefaultCell = "cell-1"
	// SharedCell is the Cell of an agent that is in no cell, and whose decoys serve all.
	SharedCell = "shared"
	// MaxCellCount leaves each cell enough shards for an even load.
	MaxCellCount = 64
)

// ListCells returns the sorted names of the cells.
func (d *Deployment) ListCells() (names []string) {
	for _, proxy := range d.Proxies {
		names = append(names, proxy.Cell)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// CellShare is a cell that gets new sessions.
type CellShare struct {
	Name string `json:"name"`
	// Weight is the sum of its proxies' weights.
	Weight int `json:"weight"`
	// GroupIndex selects the owners of its visits. It is set only in VisitOwners.
	GroupIndex int `json:"group_index,omitempty"`
}

// listAllCellShares has the order of the proxies, so that appending a cell changes no index.
func (d *Deployment) listAllCellShares() (cells []CellShare) {
	for _, proxy := range d.Proxies {
		index := slices.IndexFunc(cells, func(cell CellShare) bool { return cell.Name == proxy.Cell })
		if index < 0 {
			index, cells = len(cells), append(cells, CellShare{Name: proxy.Cell})
		}
		cells[index].Weight += proxy.Weight
	}
	return cells
}

// ListCellShares omits the drained cells, and returns nil if the deployment has one cell.
func (d *Deployment) ListCellShares() []CellShare {
	if cells := d.listAllCellShares(); len(cells) > 1 {
		return slices.DeleteFunc(cells, d.isDrained)
	}
	return nil
}

func (d *Deployment) isDrained(cell CellShare) bool {
	return slices.Contains(d.DrainedCells, cell.Name)
}

// FindCell returns the Cell of self in d, or its own if d lacks the node.
func (d *Deployment) FindCell(self Node) string {
	if listed, found := d.FindNode(self.Name); found {
		return listed.Cell
	}
	return self.Cell
}

// SelectCell returns a copy of d with only the proxies, capture nodes and agents of the named cell.
func (d *Deployment) SelectCell(name string) *Deployment {
	cell := *d
	cell.Proxies, cell.Captures, cell.Agents = selectEntries(d.Proxies, name), selectEntries(d.Captures, name), selectEntries(d.Agents, name)
	return &cell
}

// SelectAgentCaptures returns the capture nodes to which an agent writes, after it has written to previous.
// It follows those, since other nodes would report the batches that it has written as lost.
func (d *Deployment) SelectAgentCaptures(agent Node, previous []Capture) []Capture {
	for _, earlier := range previous {
		if kept, err := Find(d.Captures, earlier.Name); err == nil {
			return selectEntries(d.Captures, kept.Cell)
		}
	}
	cellName := d.FindCell(agent)
	if cellName == SharedCell {
		cells := d.listAllCellShares()
		index := slices.IndexFunc(selectEntries(d.Agents, SharedCell), func(shared Agent) bool { return shared.Name == agent.Name })
		cellName = cells[max(index, 0)%len(cells)].Name
	}
	return selectEntries(d.Captures, cellName)
}

func selectEntries[T any, P section[T]](entries []T, cellName string) []T {
	return slices.DeleteFunc(slices.Clone(entries), func(entry T) bool { return P(&entry).getNode().Cell != cellName })
}

func (n *Node) validateCell(v validator) {
	if n.Role == pki.RoleController || n.Role == pki.RoleSwitch {
		if n.Cell != "" {
			v.reportf("cell is %q, but a %s serves all cells: remove the key", n.Cell, n.Role)
		}
		return
	}
	switch n.Cell = cmp.Or(n.Cell, DefaultCell); {
	case !nodeNamePattern.MatchString(n.Cell):
		v.reportf("cell %q does not match %s", n.Cell, nodeNamePattern)
	case n.Cell == SharedCell && n.Role != pki.RoleAgent:
		v.reportf("cell is %q, which only an agent can have", n.Cell)
	}
}

// validateCells rejects a cell that could never serve a session.
func (d *Deployment) validateCells(v validator) {
	names := d.ListCells()
	if len(names) == 0 || len(d.Captures) == 0 || len(d.Agents) == 0 {
		return // validateSection has reported that.
	}
	if len(names) > MaxCellCount {
		v.selectPath("proxies").reportf("the proxies are in %d cells, expected at most %d", len(names), MaxCellCount)
	}
	for index, node := range d.Captures {
		if !slices.Contains(names, node.Cell) {
			v.selectPath("captures", index).reportf("cell %q of %q has no proxy, expected one of %q", node.Cell, node.Name, names)
		}
	}
	for index, node := range d.Agents {
		if node.Cell != SharedCell && !slices.Contains(names, node.Cell) {
			v.selectPath("agents", index).reportf("cell %q of %q has no proxy, expected %q or one of %q", node.Cell, node.Name, SharedCell, names)
		}
	}
	for _, name := range names {
		if _, isNode := d.FindNode(name); isNode && len(names) > 1 {
			v.selectPath("proxies").reportf("cell %q has the name of a node", name)
		}
		cell := d.SelectCell(name)
		cell.validateCaptureMachines(v.selectPath("captures"), name)
		if len(cell.Agents) == 0 {
			v.selectPath("agents").reportf("cell %q has 0 agents, expected at least 1 to own its visits", name)
		}
	}
}
