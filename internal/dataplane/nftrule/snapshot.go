package nftrule

import (
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"reflect"
	"slices"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"github.com/mdlayher/netlink"
	"golang.org/x/sys/unix"
)

// snapshot is a table as the kernel reports it.
type snapshot struct {
	// flags is nonzero for a dormant table.
	flags  uint32
	chains []*nftables.Chain
	rules  []*nftables.Rule
}

// RestoreRules repeats the last ReplaceRules if it failed, or if another program
// has changed the table since. It costs one system call while no table changes.
func (t *Table) RestoreRules() error {
	generation, err := t.readGeneration()
	if err != nil || t.build == nil || t.installed != nil && generation == t.generation {
		return err
	}
	if t.installed != nil {
		current, err := t.readSnapshot()
		if err == nil && reflect.DeepEqual(current, t.installed) {
			t.generation = generation
			return nil
		}
		slog.Error("another program changed or removed an nftables table; restoring it", "table", t.table.Name)
	}
	return t.ReplaceRules(t.build)
}

// recordInstallation follows the transaction that succeeded previousGeneration. If
// there was another one, the table's content is unknown and installed stays nil.
func (t *Table) recordInstallation(previousGeneration uint16) {
	installed, snapshotErr := t.readSnapshot()
	generation, err := t.readGeneration()
	if errors.Join(snapshotErr, err) == nil && generation == previousGeneration+1 {
		t.installed, t.generation = installed, generation
	}
}

// readGeneration returns the low bits of the namespace's transaction count.
func (t *Table) readGeneration() (uint16, error) {
	replies, err := t.socket.Execute(BuildRequest(unix.NFNL_SUBSYS_NFTABLES, unix.NFT_MSG_GETGEN, unix.AF_UNSPEC, nil))
	if err != nil {
		return 0, fmt.Errorf("read the nftables generation: %w", err)
	}
	return binary.BigEndian.Uint16(replies[0].Data[2:]), nil
}

// RequestHeaderSize is the size of struct nfgenmsg, which precedes the attributes.
const RequestHeaderSize = 4

// BuildRequest returns a netfilter request that package nftables does not provide.
func BuildRequest(subsystem, operation int, family byte, addAttributes func(*netlink.AttributeEncoder)) netlink.Message {
	encoder := netlink.NewAttributeEncoder()
	encoder.ByteOrder = binary.BigEndian
	if addAttributes != nil {
		addAttributes(encoder)
	}
	attributes, _ := encoder.Encode() // It fails only for an attribute over 64 KiB.
	return netlink.Message{
		Header: netlink.Header{Type: netlink.HeaderType(subsystem<<8 | operation), Flags: netlink.Request},
		Data:   append([]byte{family, unix.NFNETLINK_V0, 0, 0}, attributes...),
	}
}

func (t *Table) readSnapshot() (*snapshot, error) {
	table, err := t.conn.ListTableOfFamily(t.table.Name, t.table.Family)
	if err != nil {
		return nil, err
	}
	chains, err := t.conn.ListChainsOfTableFamily(table.Family)
	if err != nil {
		return nil, err
	}
	current := &snapshot{flags: table.Flags}
	for _, chain := range chains {
		if chain.Table.Name != table.Name {
			continue
		}
		rules, err := t.conn.GetRules(table, chain)
		if err != nil {
			return nil, err
		}
		for _, rule := range rules {
			rule.Exprs = slices.DeleteFunc(rule.Exprs, isCounter)
		}
		current.chains, current.rules = append(current.chains, chain), append(current.rules, rules...)
	}
	return current, nil
}

func isCounter(expression expr.Any) bool {
	_, ok := expression.(*expr.Counter)
	return ok
}
