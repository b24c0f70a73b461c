package rawtcp

import (
	"fmt"
	"net"
	"net/netip"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/cpu"
	"golang.org/x/sys/unix"
)

// Control calls action with the descriptor of socket.
func Control(socket syscall.RawConn, action func(fd int) error) error {
	var actionErr error
	if err := socket.Control(func(fd uintptr) { actionErr = action(int(fd)) }); err != nil {
		return err
	}
	return actionErr
}

// GetTuple returns the tuple of the segments that the TCP connection conn sends.
func GetTuple(conn net.Conn) Tuple {
	convert := func(address net.Addr) netip.AddrPort {
		addrPort := address.(*net.TCPAddr).AddrPort()
		return netip.AddrPortFrom(addrPort.Addr().Unmap().WithZone(""), addrPort.Port())
	}
	return Tuple{Source: convert(conn.LocalAddr()), Destination: convert(conn.RemoteAddr())}
}

// Parameters holds what a connection has negotiated.
type Parameters struct {
	// LocalScale and PeerScale are the shifts of the windows that each side sends.
	LocalScale, PeerScale          uint8
	HasTimestamps, HasSACK, HasECN bool
	// MaxPayloadSize is the limit for a segment to the peer that has no SACK option.
	MaxPayloadSize int
	RoundTrip      time.Duration
}

// GetParameters returns the parameters of the TCP socket fd.
func GetParameters(fd int) (Parameters, error) {
	const timestampsBit, sackBit, ecnBit, scalesOffset = 1, 2, 8, 6
	info, err := unix.GetsockoptTCPInfo(fd, unix.SOL_TCP, unix.TCP_INFO)
	if err != nil {
		return Parameters{}, fmt.Errorf("read TCP_INFO: %w", err)
	}
	// The scales are two bit fields, which unix.TCPInfo treats as padding.
	scales := (*[unix.SizeofTCPInfo]byte)(unsafe.Pointer(info))[scalesOffset]
	if cpu.IsBigEndian {
		scales = scales<<4 | scales>>4
	}
	return Parameters{
		LocalScale: scales >> 4, PeerScale: scales & 0xf, MaxPayloadSize: int(info.Snd_mss), RoundTrip: time.Duration(info.Rtt) * time.Microsecond,
		HasTimestamps: info.Options&timestampsBit != 0, HasSACK: info.Options&sackBit != 0, HasECN: info.Options&ecnBit != 0,
	}, nil
}

// ReadFirstState returns the state of fd without its clock. The sequence numbers are those of the first byte
// that has not been written, and of the first that tcpi_bytes_received counts. It needs CAP_NET_ADMIN.
func ReadFirstState(fd int, tuple Tuple) (State, error) {
	parameters, err := GetParameters(fd)
	s := repairSocket{fd: fd, err: err}
	s.setOption(unix.TCP_REPAIR, unix.TCP_REPAIR_ON)
	state := State{Tuple: tuple, Parameters: parameters, PeerMSS: int(s.getOption(unix.TCP_MAXSEG)), SendSequence: s.getSequence(sendQueue)}
	// The sequence number belongs to a count that is equal before and after it.
	// The receive window bounds the number of attempts.
	for receivedCount, isStable := uint64(0), false; !isStable && s.err == nil; {
		state.ReceiveSequence = s.getSequence(receiveQueue) - uint32(receivedCount)
		info, err := unix.GetsockoptTCPInfo(fd, unix.SOL_TCP, unix.TCP_INFO)
		s.addError(unix.TCP_INFO, err)
		receivedCount, isStable = info.Bytes_received, info.Bytes_received == receivedCount
	}
	s.setOption(unix.TCP_REPAIR, unix.TCP_REPAIR_OFF_NO_WP)
	return state, s.err
}
