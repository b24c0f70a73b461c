package rawtcp

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"net/netip"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

const (
	closingStates = 1<<unix.BPF_TCP_FIN_WAIT1 | 1<<unix.BPF_TCP_CLOSING | 1<<unix.BPF_TCP_LAST_ACK
	openStates    = closingStates | 1<<unix.BPF_TCP_SYN_RECV | 1<<unix.BPF_TCP_ESTABLISHED | 1<<unix.BPF_TCP_CLOSE_WAIT | 1<<unix.BPF_TCP_FIN_WAIT2
)

// The offsets are those of struct inet_diag_msg, but cookieOffset is that within its id.
const retransmitsOffset, idOffset, idEnd, inodeOffset, cookieOffset = 3, 4, 52, 68, 40

type kernelSocket struct {
	tuple    Tuple
	family   byte
	id       []byte
	isOrphan bool
	// unansweredCount counts consecutive retransmissions or window probes.
	unansweredCount uint8
}

// DestroyOrphans ends the sockets of tuples that are closed, but whose FIN is not
// acknowledged. They would keep their tuple, and answer with old sequence numbers.
func DestroyOrphans(tuples map[Tuple]bool) error {
	sockets, err := listSockets(closingStates)
	for _, socket := range sockets {
		if socket.isOrphan && tuples[socket.tuple] {
			_, destroyErr := callSocketDiagnostics(unix.SOCK_DESTROY, unix.NLM_F_ACK, socket.family, closingStates, socket.id)
			err = errors.Join(err, destroyErr)
		}
	}
	return err
}

// DestroyClosedSocket frees tuple on the route's device from the socket of an earlier connection, such as one in TIME_WAIT.
func (r Route) DestroyClosedSocket(tuple Tuple) error {
	const stateOffset, closedStates = 1, closingStates | 1<<unix.BPF_TCP_FIN_WAIT2 | 1<<unix.BPF_TCP_TIME_WAIT
	device, err := netlink.LinkByName(r.Device)
	if err != nil {
		return err
	}
	family, source, destination := byte(unix.AF_INET6), tuple.Source.Addr().Unmap(), tuple.Destination.Addr().Unmap()
	if source.Is4() {
		family = unix.AF_INET
	}
	// That is a struct inet_diag_sockid, which ends with INET_DIAG_NOCOOKIE.
	id := binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(nil, tuple.Source.Port()), tuple.Destination.Port())
	for _, address := range []netip.Addr{source, destination} {
		id = append(append(id, address.AsSlice()...), make([]byte, 16-address.BitLen()/8)...)
	}
	id = binary.NativeEndian.AppendUint64(binary.NativeEndian.AppendUint32(id, uint32(device.Attrs().Index)), math.MaxUint64)
	// The lookup ignores the states, and can return a listener.
	messages, err := callSocketDiagnostics(unix.SOCK_DIAG_BY_FAMILY, 0, family, closedStates, id)
	for _, message := range messages {
		if 1<<message[stateOffset]&closedStates != 0 && binary.NativeEndian.Uint32(message[inodeOffset:]) == 0 {
			copy(id[cookieOffset:], message[idOffset+cookieOffset:idEnd])
			_, err = callSocketDiagnostics(unix.SOCK_DESTROY, unix.NLM_F_ACK, family, closedStates, id)
		}
	}
	if errors.Is(err, unix.ENOENT) {
		return nil
	}
	return err
}

// ListOpenTuples returns the connections that the kernel has, with or without a process.
func ListOpenTuples() (map[Tuple]bool, error) {
	sockets, err := listSockets(openStates)
	tuples := make(map[Tuple]bool, len(sockets))
	for _, socket := range sockets {
		tuples[socket.tuple] = true
	}
	return tuples, err
}

// ListClosingTuples returns the connections whose FIN is not acknowledged, each with
// its number of consecutive retransmissions or window probes.
func ListClosingTuples() (map[Tuple]uint8, error) {
	sockets, err := listSockets(closingStates)
	counts := make(map[Tuple]uint8, len(sockets))
	for _, socket := range sockets {
		counts[socket.tuple] = socket.unansweredCount
	}
	return counts, err
}

func listSockets(states uint32) (sockets []kernelSocket, err error) {
	for family, addressSize := range map[byte]int{unix.AF_INET: 4, unix.AF_INET6: 16} {
		messages, listErr := callSocketDiagnostics(unix.SOCK_DIAG_BY_FAMILY, unix.NLM_F_DUMP, family, states, make([]byte, idEnd-idOffset))
		err = errors.Join(err, listErr)
		for _, message := range messages {
			id := message[idOffset:idEnd]
			readEndpoint := func(portOffset, addressOffset int) netip.AddrPort {
				address, _ := netip.AddrFromSlice(id[addressOffset:][:addressSize])
				return netip.AddrPortFrom(address.Unmap(), binary.BigEndian.Uint16(id[portOffset:]))
			}
			sockets = append(sockets, kernelSocket{
				tuple: Tuple{Source: readEndpoint(0, 4), Destination: readEndpoint(2, 20)}, family: family, id: id,
				isOrphan: binary.NativeEndian.Uint32(message[inodeOffset:]) == 0, unansweredCount: message[retransmitsOffset],
			})
		}
	}
	return sockets, err
}

// callSocketDiagnostics sends a struct inet_diag_req_v2.
func callSocketDiagnostics(operation, flags int, family byte, states uint32, socketID []byte) ([][]byte, error) {
	request := nl.NewNetlinkRequest(operation, flags)
	request.AddRawData(append(binary.NativeEndian.AppendUint32([]byte{family, unix.IPPROTO_TCP, 0, 0}, states), socketID...))
	replies, err := request.Execute(unix.NETLINK_SOCK_DIAG, 0)
	if err != nil {
		return replies, fmt.Errorf("sock_diag operation %d: %w", operation, err)
	}
	return replies, nil
}
