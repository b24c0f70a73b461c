package rawtcp

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"

	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

// DestroyOrphans ends the sockets of tuples that are closed, but whose FIN is not
// acknowledged. They would keep their tuple, and answer with old sequence numbers.
func DestroyOrphans(tuples map[Tuple]bool) (err error) {
	// The offsets are those of struct inet_diag_msg.
	const idOffset, idEnd, inodeOffset = 4, 52, 68
	for family, addressSize := range map[byte]int{unix.AF_INET: 4, unix.AF_INET6: 16} {
		sockets, listErr := callSocketDiagnostics(unix.SOCK_DIAG_BY_FAMILY, unix.NLM_F_DUMP, family, make([]byte, idEnd-idOffset))
		err = errors.Join(err, listErr)
		for _, socket := range sockets {
			id := socket[idOffset:idEnd]
			readEndpoint := func(portOffset, addressOffset int) netip.AddrPort {
				address, _ := netip.AddrFromSlice(id[addressOffset:][:addressSize])
				return netip.AddrPortFrom(address.Unmap(), binary.BigEndian.Uint16(id[portOffset:]))
			}
			if binary.NativeEndian.Uint32(socket[inodeOffset:]) == 0 && tuples[Tuple{Source: readEndpoint(0, 4), Destination: readEndpoint(2, 20)}] {
				_, destroyErr := callSocketDiagnostics(unix.SOCK_DESTROY, unix.NLM_F_ACK, family, id)
				err = errors.Join(err, destroyErr)
			}
		}
	}
	return err
}

// callSocketDiagnostics sends a struct inet_diag_req_v2.
func callSocketDiagnostics(operation, flags int, family byte, socketID []byte) ([][]byte, error) {
	const states = 1<<unix.BPF_TCP_FIN_WAIT1 | 1<<unix.BPF_TCP_CLOSING | 1<<unix.BPF_TCP_LAST_ACK
	request := nl.NewNetlinkRequest(operation, flags)
	request.AddRawData(append(binary.NativeEndian.AppendUint32([]byte{family, unix.IPPROTO_TCP, 0, 0}, states), socketID...))
	replies, err := request.Execute(unix.NETLINK_SOCK_DIAG, 0)
	if err != nil {
		return replies, fmt.Errorf("sock_diag operation %d: %w", operation, err)
	}
	return replies, nil
}
