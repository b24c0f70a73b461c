package rawtcp

import (
	"context"
	"errors"
	"fmt"
	"net"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The values of TCP_REPAIR_QUEUE.
const noQueue, receiveQueue, sendQueue = 0, 1, 2

// State is what a socket needs, besides its data, to continue an established connection.
type State struct {
	Tuple      Tuple
	Parameters Parameters
	// PeerMSS is the limit that the peer announced.
	PeerMSS int
	// SendSequence is that of the first byte that the peer may lack. The peer
	// must retransmit what follows ReceiveSequence.
	SendSequence, ReceiveSequence uint32
	// Timestamp is the value of the timestamp option at Time.
	Timestamp uint32
	Time      time.Time
}

// restoredWindowSize is either side's window until the first segment of each corrects it.
const restoredWindowSize = 64<<10 - 1

// repairWindow is struct tcp_repair_window.
type repairWindow struct {
	sendUpdateSequence, sendSize, maxSendSize, receiveSize, receiveUpdateSequence uint32
}

// repairSocket keeps the first error of a series of calls.
type repairSocket struct {
	fd  int
	err error
}

func (s *repairSocket) addError(option int, err error) {
	if s.err == nil && err != nil {
		s.err = fmt.Errorf("socket option %d: %w", option, err)
	}
}

func (s *repairSocket) setOption(option, value int) {
	s.addError(option, unix.SetsockoptInt(s.fd, unix.SOL_TCP, option, value))
}

func (s *repairSocket) getOption(option int) uint32 {
	value, err := unix.GetsockoptInt(s.fd, unix.SOL_TCP, option)
	s.addError(option, err)
	return uint32(value)
}

// getSequence selects queue, and returns the sequence number after its last byte.
func (s *repairSocket) getSequence(queue int) uint32 {
	s.setOption(unix.TCP_REPAIR_QUEUE, queue)
	return s.getOption(unix.TCP_QUEUE_SEQ)
}

// ReadClock sets Timestamp and Time from the socket fd.
func (state *State) ReadClock(fd int) error {
	s := repairSocket{fd: fd}
	state.Timestamp, state.Time = s.getOption(unix.TCP_TIMESTAMP), time.Now()
	return s.err
}

// BuildHeader returns a segment with data of the restored socket fd, without its sequence numbers and payload.
func (state *State) BuildHeader(fd int) (Segment, error) {
	level, option := unix.SOL_IPV6, unix.IPV6_UNICAST_HOPS
	if state.Tuple.Source.Addr().Is4() {
		level, option = unix.SOL_IP, unix.IP_TTL
	}
	hopLimit, err := unix.GetsockoptInt(fd, level, option)
	s := repairSocket{fd: fd, err: err}
	return Segment{
		Tuple: state.Tuple, Network: Network{HopLimit: uint8(hopLimit)}, Flags: ACK | PSH, Window: restoredWindowSize >> state.Parameters.LocalScale,
		HasTimestamp: state.Parameters.HasTimestamps, Timestamp: s.getOption(unix.TCP_TIMESTAMP),
	}, s.err
}

func (s *repairSocket) setWindow(window repairWindow) {
	encoded := unsafe.String((*byte)(unsafe.Pointer(&window)), unsafe.Sizeof(window))
	s.addError(unix.TCP_REPAIR_WINDOW, unix.SetsockoptString(s.fd, unix.SOL_TCP, unix.TCP_REPAIR_WINDOW, encoded))
}

// RestoreSocket returns a socket that counts sent as sent and not acknowledged. It has sent no segment.
func (state *State) RestoreSocket(route Route, keepAlive net.KeepAliveConfig, sent []byte) (*net.TCPConn, error) {
	dialer := net.Dialer{LocalAddr: net.TCPAddrFromAddrPort(state.Tuple.Source), KeepAliveConfig: keepAlive}
	dialer.Control = func(_, _ string, raw syscall.RawConn) error {
		return Control(raw, func(fd int) error {
			s := repairSocket{fd: fd, err: route.BindTransparently(fd)}
			// The connect would otherwise fix the size of segments at 536 bytes.
			const minMSS, maxMSS = 88, 1<<15 - 1
			s.setOption(unix.TCP_MAXSEG, min(max(state.PeerMSS, minMSS), maxMSS))
			s.setOption(unix.TCP_REPAIR, unix.TCP_REPAIR_ON)
			for queue, sequence := range map[int]uint32{sendQueue: state.SendSequence, receiveQueue: state.ReceiveSequence} {
				s.setOption(unix.TCP_REPAIR_QUEUE, queue)
				s.setOption(unix.TCP_QUEUE_SEQ, int(sequence))
			}
			return s.err
		})
	}
	// In repair mode, connect sends nothing and succeeds at once.
	conn, err := dialer.DialContext(context.Background(), "tcp", state.Tuple.Destination.String())
	if errors.Is(err, unix.EADDRNOTAVAIL) {
		if err = route.DestroyClosedSocket(state.Tuple); err == nil {
			conn, err = dialer.DialContext(context.Background(), "tcp", state.Tuple.Destination.String())
		}
	}
	if err != nil {
		return nil, err
	}
	socket := conn.(*net.TCPConn)
	raw, _ := socket.SyscallConn() // It fails only for a nil socket.
	if err := Control(raw, func(fd int) error { return state.restoreEstablished(fd, sent) }); err != nil {
		return nil, errors.Join(fmt.Errorf("restore the connection from %s: %w", state.Tuple.Destination, err), socket.Close())
	}
	return socket, nil
}

func (state *State) restoreEstablished(fd int, sent []byte) error {
	s, parameters := repairSocket{fd: fd}, state.Parameters
	options := []unix.TCPRepairOpt{
		{Code: unix.TCPOPT_MAXSEG, Val: uint32(state.PeerMSS)},
		{Code: unix.TCPOPT_WINDOW, Val: uint32(parameters.LocalScale)<<16 | uint32(parameters.PeerScale)},
	}
	if parameters.HasSACK {
		options = append(options, unix.TCPRepairOpt{Code: unix.TCPOPT_SACK_PERMITTED})
	}
	if parameters.HasTimestamps {
		options = append(options, unix.TCPRepairOpt{Code: unix.TCPOPT_TIMESTAMP})
	}
	s.addError(unix.TCP_REPAIR_OPTIONS, unix.SetsockoptTCPRepairOpt(fd, unix.SOL_TCP, unix.TCP_REPAIR_OPTIONS, options))
	// The lowest bit is not part of the value: it would select microseconds.
	elapsed := uint32(max(time.Since(state.Time).Milliseconds(), 0))
	s.setOption(unix.TCP_TIMESTAMP, int((state.Timestamp+elapsed+3)&^1))
	window := repairWindow{
		sendUpdateSequence: state.ReceiveSequence - 1, maxSendSize: restoredWindowSize,
		receiveSize: restoredWindowSize, receiveUpdateSequence: state.ReceiveSequence,
	}
	if len(sent) > 0 {
		s.setWindow(window)
		s.restoreSendQueue(sent)
	}
	window.sendSize = restoredWindowSize
	s.setWindow(window)
	s.setOption(unix.TCP_REPAIR_QUEUE, noQueue)
	s.setOption(unix.TCP_REPAIR, unix.TCP_REPAIR_OFF_NO_WP)
	return s.err
}

// restoreSendQueue needs a send window of zero. Data that is written in repair mode counts as retransmitted, so its
// ACK would be timed by the timestamp that it echoes. A session's idle minutes would then be its round-trip time.
func (s *repairSocket) restoreSendQueue(sent []byte) {
	// The second call lifts the limit of the first, and is not permitted in a user
	// namespace. The write shows whether the size suffices. The third restores autotuning.
	const minBufferSize = 64 << 10
	_ = unix.SetsockoptInt(s.fd, unix.SOL_SOCKET, unix.SO_SNDBUF, 2*len(sent)+minBufferSize)
	_ = unix.SetsockoptInt(s.fd, unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, 2*len(sent)+minBufferSize)
	s.addError(unix.SO_BUF_LOCK, unix.SetsockoptInt(s.fd, unix.SOL_SOCKET, unix.SO_BUF_LOCK, 0))
	s.setOption(unix.TCP_REPAIR, unix.TCP_REPAIR_OFF_NO_WP)
	length, writeErr := unix.Write(s.fd, sent)
	s.setOption(unix.TCP_REPAIR, unix.TCP_REPAIR_ON)
	s.setOption(unix.TCP_REPAIR_QUEUE, sendQueue)
	s.setOption(unix.TCP_NODELAY, 1) // It pushes the queue, which in repair mode sends nothing.
	if unsentSize, err := unix.IoctlGetUint32(s.fd, unix.SIOCOUTQNSD); length != len(sent) || unsentSize > 0 {
		s.err = errors.Join(s.err, fmt.Errorf("queued %d bytes of which %d are unsent, expected %d and 0", length, unsentSize, len(sent)), writeErr, err)
	}
}

// SendWindowProbe makes the peer of the socket fd report what it has received. No read or write may be running.
func SendWindowProbe(fd int) error {
	s := repairSocket{fd: fd}
	s.setOption(unix.TCP_REPAIR, unix.TCP_REPAIR_ON)
	s.setOption(unix.TCP_REPAIR, unix.TCP_REPAIR_OFF)
	return s.err
}
