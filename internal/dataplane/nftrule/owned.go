package nftrule

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/mdlayher/netlink"
	"golang.org/x/sys/unix"
)

// OpenOwnedTable is OpenTable for a table that no other process can change or
// delete, not even with `nft flush ruleset`. The kernel deletes it on Close.
func OpenOwnedTable(name string) (*Table, error) {
	const ownerFlag = 2 // NFT_TABLE_F_OWNER
	t, err := OpenTable(name)
	if err != nil {
		return nil, err
	}
	t.isOwned = true
	create := BuildRequest(unix.NFNL_SUBSYS_NFTABLES, unix.NFT_MSG_NEWTABLE, byte(t.table.Family), func(attributes *netlink.AttributeEncoder) {
		attributes.String(unix.NFTA_TABLE_NAME, name)
		attributes.Uint32(unix.NFTA_TABLE_FLAGS, ownerFlag)
	})
	create.Header.Flags |= netlink.Create | netlink.Acknowledge
	_, err = t.socket.SendMessages([]netlink.Message{buildBatchDelimiter(unix.NFNL_MSG_BATCH_BEGIN), create, buildBatchDelimiter(unix.NFNL_MSG_BATCH_END)})
	if err == nil {
		_, err = t.socket.Receive()
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("create nftables table %s, which only one process can own: %w", name, err), t.Close())
	}
	return t, nil
}

func buildBatchDelimiter(operation int) netlink.Message {
	delimiter := BuildRequest(unix.NFNL_SUBSYS_NONE, operation, unix.AF_UNSPEC, nil)
	binary.BigEndian.PutUint16(delimiter.Data[2:], unix.NFNL_SUBSYS_NFTABLES)
	return delimiter
}
