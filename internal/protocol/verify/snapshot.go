package verify

import (
	"fmt"
	"slices"

	"decoysplice/internal/base/snapshot"
)

func init() { snapshot.Register(&Verifier{}) }

// NameExternals returns what a Verifier shares with the catalog. Types keep their
// names when a field file changes.
func (c *Catalog) NameExternals() *snapshot.Externals {
	externals := &snapshot.Externals{}
	externals.Add("catalog", c)
	for name, valueType := range c.types {
		externals.Add("type "+name, valueType)
	}
	for protocolName, rules := range c.rules {
		for index, r := range slices.Concat(rules.unconditional, rules.conditional) {
			name := fmt.Sprintln("rule", protocolName, index, r.keywords, r.command, r.valueName)
			externals.Add(name, r)
			for typeName, valueType := range c.types {
				if stored := r.storedTypes[valueType]; stored != nil {
					externals.Add(name+typeName, stored)
				}
			}
		}
	}
	return externals
}

// RestoreSnapshot implements snapshot.Restorer.
func (v *Verifier) RestoreSnapshot() error {
	v.rules, v.types = v.catalog.rules[v.protocolName], v.catalog.types
	return nil
}
