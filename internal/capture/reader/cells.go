package reader

import (
	"maps"
	"slices"

	"decoysplice/internal/cluster/config"
)

// Both copies of a batch are in one cell, so each cell tolerates the failure of one machine.

func groupByCell(nodes []config.Capture) map[string][]config.Capture {
	cells := make(map[string][]config.Capture)
	for _, node := range nodes {
		cells[node.Cell] = append(cells[node.Cell], node)
	}
	return cells
}

// SelectCell restricts r to the nodes of one cell, which must have some. If the nodes report
// that it has been renamed or merged, r follows them. It precedes the first read.
func (r *Reader) SelectCell(name string) *Reader {
	r.readsOneCell = true
	r.nodes.Store(new(groupByCell(*r.nodes.Load())[name]))
	return r
}

// GetCell returns the current name of the cell to which SelectCell has restricted r.
func (r *Reader) GetCell() string { return (*r.nodes.Load())[0].Cell }

// ListCells returns the sorted names of all cells of the deployment, as of the latest read.
func (r *Reader) ListCells() []string { return *r.cells.Load() }

// updateNodes returns those of listed that r reads. previous holds those that it has read so far.
func (r *Reader) updateNodes(listed, previous []config.Capture) []config.Capture {
	if listed == nil {
		return previous
	}
	cells := groupByCell(listed)
	r.cells.Store(new(slices.Sorted(maps.Keys(cells))))
	if r.readsOneCell {
		position := slices.IndexFunc(listed, func(node config.Capture) bool {
			return slices.ContainsFunc(previous, func(known config.Capture) bool { return known.Name == node.Name })
		})
		if position >= 0 {
			listed = cells[listed[position].Cell]
		} else if listed = cells[previous[0].Cell]; listed == nil {
			listed = previous
		}
	}
	r.nodes.Store(&listed)
	return listed
}
