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
	MaxCellCount = 128
)

// ListCells returns the sorted names of the cells.
func (d *Deployment) ListCells() (names []string) {
	for _, proxy := range d.Proxies {
		names = append(names, proxy.Cell)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// SelectCell returns a copy of d with only the proxies, capture nodes and agents of the named cell.
func (d *Deployment) SelectCell(name string) *Deployment {
	cell := *d
	cell.Proxies, cell.Captures, cell.Agents = selectEntries(d.Proxies, name), selectEntries(d.Captures, name), selectEntries(d.Agents, name)
	return &cell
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
		cell := d.SelectCell(name)
		cell.validateCaptureMachines(v.selectPath("captures"), name)
		if len(cell.Agents) == 0 {
			v.selectPath("agents").reportf("cell %q has 0 agents, expected at least 1 to own its visits", name)
		}
	}
}
