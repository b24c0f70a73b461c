package config

import (
	"hash/crc32"
	"slices"
)

// Indexer is a node that indexes the log of its cell, and answers analysts' queries about it.
type Indexer struct {
	Node `yaml:",inline"`
}

func (i *Indexer) validate(validator) {}

// validateIndexers accepts none, in which case each command keeps an index of all cells itself.
func (d *Deployment) validateIndexers(v validator) {
	names := d.ListCells()
	for index, node := range d.Indexers {
		if !slices.Contains(names, node.Cell) {
			v.selectPath(index).reportf("cell %q of %q has no proxy, expected one of %q", node.Cell, node.Name, names)
		}
	}
	for _, name := range names {
		if len(d.Indexers) > 0 && len(selectEntries(d.Indexers, name)) == 0 {
			v.reportf("cell %q has 0 indexers, expected at least 1, since other cells have some", name)
		}
	}
}

// ComputeCellTag returns the bits by which a session's identifier names its cell, so that an agent can
// log its reports there.
func ComputeCellTag(name string) uint16 { return uint16(crc32.ChecksumIEEE([]byte(name))) }

func (d *Deployment) validateCellTags(v validator) {
	namesByTag := map[uint16]string{}
	for _, name := range d.ListCells() {
		if other, isUsed := namesByTag[ComputeCellTag(name)]; isUsed {
			v.reportf("the names of the cells %q and %q have the same 16-bit hash: rename the newer one", other, name)
		}
		namesByTag[ComputeCellTag(name)] = name
	}
}
