// Package nftrule builds nftables rules from clauses and installs them
// atomically.
package nftrule

import (
	"errors"
	"fmt"
	"slices"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"github.com/mdlayher/netlink"
)

// socketBufferSize holds a whole transaction and its acknowledgements.
const socketBufferSize = 16 << 20

// Table is one nftables table. Its rules outlive the process. It is not
// safe for concurrent use.
type Table struct {
	conn    *nftables.Conn
	socket  *netlink.Conn // that of conn
	table   *nftables.Table
	isOwned bool
	err     error // errors of the transaction that is being built

	// build is the argument of the last ReplaceRules, and installed is its result
	// as of generation.
	build      func()
	installed  *snapshot
	generation uint16
}

// OpenTable connects to the network namespace of the calling thread. The socket
// stays open, because closing it after a transaction waits for an RCU grace
// period.
func OpenTable(name string) (*Table, error) { return openTable(name, nftables.TableFamilyINet) }

// OpenBridgeTable is OpenTable for frames that cross a bridge.
func OpenBridgeTable(name string) (*Table, error) { return openTable(name, nftables.TableFamilyBridge) }

func openTable(name string, family nftables.TableFamily) (*Table, error) {
	var socket *netlink.Conn
	conn, err := nftables.New(nftables.AsLasting(), nftables.WithSockOptions(func(opened *netlink.Conn) error {
		socket = opened
		return errors.Join(socket.SetReadBuffer(socketBufferSize), socket.SetWriteBuffer(socketBufferSize))
	}))
	if err != nil {
		return nil, fmt.Errorf("connect to nftables: %w", err)
	}
	return &Table{conn: conn, socket: socket, table: &nftables.Table{Name: name, Family: family}}, nil
}

// Close closes the socket and leaves the rules installed.
func (t *Table) Close() error { return t.conn.CloseLasting() }

// ReplaceRules replaces all rules with those that build adds, in one
// transaction. Chains stay registered throughout, so no packet bypasses them.
func (t *Table) ReplaceRules(build func()) error {
	t.build, t.installed = build, nil
	var generation uint16
	generation, t.err = t.readGeneration()
	if !t.isOwned {
		t.conn.AddTable(t.table)
	}
	t.conn.FlushTable(t.table)
	build()
	if err := errors.Join(t.err, t.conn.Flush()); err != nil {
		return fmt.Errorf("install nftables table %s: %w", t.table.Name, err)
	}
	t.recordInstallation(generation)
	return nil
}

// Chain is a chain of a Table.
type Chain struct {
	conn  *nftables.Conn
	chain *nftables.Chain
}

// AddChain adds a chain. Without a hook it is a target for GoTo.
func (t *Table) AddChain(chain nftables.Chain) Chain {
	chain.Table = t.table
	return Chain{conn: t.conn, chain: t.conn.AddChain(&chain)}
}

// AddFilterChain adds a base chain of the filter type.
func (t *Table) AddFilterChain(name string, hook *nftables.ChainHook, policy nftables.ChainPolicy) Chain {
	return t.AddChain(nftables.Chain{Name: name, Type: nftables.ChainTypeFilter, Hooknum: hook, Priority: nftables.ChainPriorityFilter, Policy: &policy})
}

// AddRule appends the rule that consists of clauses.
func (c Chain) AddRule(clauses ...Clause) {
	c.conn.AddRule(&nftables.Rule{Table: c.chain.Table, Chain: c.chain, Exprs: slices.Concat(clauses...)})
}

// MatchSet matches if Register holds one of keys. The result belongs to exactly
// one rule.
func (t *Table) MatchSet(keyType nftables.SetDatatype, keys [][]byte) Clause {
	set := t.addAnonymousSet(nftables.Set{KeyType: keyType}, convertKeys(keys))
	return Clause{&expr.Lookup{SourceRegister: Register, SetName: set.Name, SetID: set.ID}}
}

// MapValue replaces the key in Register with its value in elements. The result
// belongs to exactly one rule.
func (t *Table) MapValue(keyType, valueType nftables.SetDatatype, elements []nftables.SetElement) Clause {
	set := t.addAnonymousSet(nftables.Set{KeyType: keyType, DataType: valueType, IsMap: true}, elements)
	return Clause{&expr.Lookup{SourceRegister: Register, DestRegister: Register, IsDestRegSet: true, SetName: set.Name, SetID: set.ID}}
}

func (t *Table) addAnonymousSet(set nftables.Set, elements []nftables.SetElement) *nftables.Set {
	set.Table, set.Anonymous, set.Constant = t.table, true, true
	t.err = errors.Join(t.err, t.conn.AddSet(&set, elements))
	return &set
}

// AddSet adds a named set, whose elements outlast ReplaceRules.
func (t *Table) AddSet(set *nftables.Set) *nftables.Set {
	set.Table = t.table
	t.err = errors.Join(t.err, t.conn.AddSet(set, nil))
	return set
}

// SwapKeys adds keys to a named set, and then removes others if they are present.
func (t *Table) SwapKeys(set *nftables.Set, added, removed [][]byte) error {
	set.Table = t.table
	elements := convertKeys(slices.Concat(added, removed))
	if err := errors.Join(t.conn.SetAddElements(set, elements), t.conn.SetDeleteElements(set, elements[len(added):]), t.conn.Flush()); err != nil {
		return fmt.Errorf("change nftables set %s: %w", set.Name, err)
	}
	return nil
}

func convertKeys(keys [][]byte) []nftables.SetElement {
	elements := make([]nftables.SetElement, len(keys))
	for index, key := range keys {
		elements[index].Key = key
	}
	return elements
}
