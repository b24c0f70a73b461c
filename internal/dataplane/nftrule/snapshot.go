package nftrule

import (
	"fmt"

	"github.com/google/nftables/expr"
)

// Snapshot is a table as the kernel reports it. Compare snapshots with
// reflect.DeepEqual.
type Snapshot struct {
	// Flags is nonzero for a dormant table.
	Flags uint32
	// Rules is keyed by chain name.
	Rules map[string][][]expr.Any
}

// ReadSnapshot reads the table from the kernel.
func (t *Table) ReadSnapshot() (Snapshot, error) {
	table, err := t.conn.ListTableOfFamily(t.table.Name, t.table.Family)
	if err != nil {
		return Snapshot{}, fmt.Errorf("read nftables table %s: %w", t.table.Name, err)
	}
	chains, err := t.conn.ListChainsOfTableFamily(table.Family)
	if err != nil {
		return Snapshot{}, fmt.Errorf("list nftables chains: %w", err)
	}
	snapshot := Snapshot{Flags: table.Flags, Rules: map[string][][]expr.Any{}}
	for _, chain := range chains {
		if chain.Table.Name != table.Name {
			continue
		}
		rules, err := t.conn.GetRules(table, chain)
		if err != nil {
			return Snapshot{}, fmt.Errorf("read nftables chain %s: %w", chain.Name, err)
		}
		for _, rule := range rules {
			snapshot.Rules[chain.Name] = append(snapshot.Rules[chain.Name], rule.Exprs)
		}
	}
	return snapshot, nil
}
