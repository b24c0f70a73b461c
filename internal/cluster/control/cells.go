package control

import (
	"fmt"

	"decoysplice/internal/cluster/config"
)

// validateCellChange keeps the copies of each record, and the owners of each visit, in one cell.
func validateCellChange(previous, next *config.Deployment) error {
	nextCells := map[string]string{}
	for _, node := range next.ListNodes() {
		nextCells[node.Name] = node.Cell
	}
	// firstNodes has the first remaining node of each previous cell.
	firstNodes := map[string]string{}
	for _, node := range previous.ListNodes() {
		nextCell, isKept := nextCells[node.Name]
		switch firstName, hasFirst := firstNodes[node.Cell]; {
		case !isKept || node.Cell == "" || nextCell == config.SharedCell:
		case node.Cell == config.SharedCell:
			return fmt.Errorf("%s is shared and cannot join the cell %q: remove it, and add it with another name", node.Name, nextCell)
		case !hasFirst:
			firstNodes[node.Cell] = node.Name
		case nextCells[firstName] != nextCell:
			return fmt.Errorf("the cell %q would be divided, with %s in %q and %s in %q, which separates the copies of its data: add a cell of new nodes, and retire those that are left over",
				node.Cell, firstName, nextCells[firstName], node.Name, nextCell)
		}
	}
	return nil
}
