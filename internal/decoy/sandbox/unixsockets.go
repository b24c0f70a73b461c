package sandbox

import (
	"encoding/binary"
	"os"
	"strings"
	"time"

	"github.com/mdlayher/netlink"
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const (
	// unixSocketSize is charged for each listed socket, which may have no descriptor.
	unixSocketSize = 2 << 10
	// These bound the work of a listing, which delays the scans of all sandboxes.
	maxListedSocketCount, listingTimeout = 1 << 16, 5 * time.Second
)

// unixSocketCounts has the two protocols of /proc/net/protocols.
type unixSocketCounts struct{ stream, other int64 }

func countUnixSockets(network procfs.FS) unixSocketCounts {
	protocols, _ := network.NetProtocols() // the sandbox may have ended
	return unixSocketCounts{stream: protocols["UNIX-STREAM"].Sockets, other: protocols["UNIX"].Sockets}
}

// measureUnixSockets charges a socket its capacity unless sock_diag reports its queue. That
// omits a closed socket, whose data may be unread.
func (s *Sandbox) measureUnixSockets(network procfs.FS) uint64 {
	const maxOverrun = 40 << 10 // of the last write to a stream
	defaultSize, _ := os.ReadFile("/proc/sys/net/core/wmem_default")
	capacity := sumNumbers(10, strings.TrimSpace(string(defaultSize)))
	sumCapacities := func(counts unixSocketCounts) uint64 {
		return uint64(max(counts.stream, 0))*(capacity+maxOverrun) + uint64(max(counts.other, 0))*2*capacity
	}
	before, limit := countUnixSockets(network), s.options.Limits.MemoryBytes
	if sumCapacities(before) < limit/16 || before.stream+before.other > maxListedSocketCount {
		return sumCapacities(before)
	}
	listed, listedBytes, err := s.listUnixSockets()
	if err != nil { // the kernel lacks unix_diag, or this process may not enter the namespace
		return sumCapacities(before)
	}
	after := countUnixSockets(network)
	return listedBytes + sumCapacities(unixSocketCounts{min(before.stream, after.stream) - listed.stream, min(before.other, after.other) - listed.other})
}

// listUnixSockets sums the memory of sent messages, which the kernel charges to their sender.
func (s *Sandbox) listUnixSockets() (counts unixSocketCounts, totalBytes uint64, err error) {
	// These are from linux/unix_diag.h.
	const showMemory, memoryAttribute, requestSize, replySize = 0x20, 5, 24, 16
	namespace, err := s.OpenNetworkNamespace()
	if err != nil {
		return counts, 0, err
	}
	defer namespace.Close()
	conn, err := netlink.Dial(unix.NETLINK_SOCK_DIAG, &netlink.Config{NetNS: int(namespace.Fd())})
	if err != nil {
		return counts, 0, err
	}
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(listingTimeout)) // the socket is open
	request := make([]byte, requestSize)
	request[0] = unix.AF_UNIX
	binary.NativeEndian.PutUint32(request[4:], ^uint32(0)) // all states
	binary.NativeEndian.PutUint32(request[12:], showMemory)
	replies, err := conn.Execute(netlink.Message{Header: netlink.Header{Type: unix.SOCK_DIAG_BY_FAMILY, Flags: netlink.Request | netlink.Dump}, Data: request})
	for _, reply := range replies {
		attributes, _ := netlink.UnmarshalAttributes(reply.Data[min(replySize, len(reply.Data)):]) // a socket without them counts as omitted
		for _, attribute := range attributes {
			if attribute.Type != memoryAttribute || len(attribute.Data) < 4*(unix.SK_MEMINFO_WMEM_ALLOC+1) {
				continue
			}
			totalBytes += unixSocketSize + uint64(binary.NativeEndian.Uint32(attribute.Data[4*unix.SK_MEMINFO_WMEM_ALLOC:]))
			if socketType := reply.Data[1]; socketType == unix.SOCK_STREAM {
				counts.stream++
			} else {
				counts.other++
			}
		}
	}
	return counts, totalBytes, err
}
