package rawtcp

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The values of TCP_REPAIR_QUEUE.
const noQueue, receiveQueue, sendQueue = 0, 1, 2

// State is an established connection whose received bytes have all been read.
type State struct {
	Tuple      Tuple
	Parameters Parameters
	// PeerMSS is the limit that the peer announced.
	PeerMSS int
	// SendSequence is that of the first byte of Unacknowledged, which Unsent follows.
	SendSequence, ReceiveSequence uint32
	Unacknowledged, Unsent        []byte
	// Timestamp is the value of the timestamp option at Time.
	Timestamp uint32
	Time      time.Time
	window    repairWindow
}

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

// DropInput makes the socket fd ignore all segments, as if they were lost.
func DropInput(fd int) error {
	dropAll := unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}
	return unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: 1, Filter: &dropAll})
}

// AcceptInput undoes DropInput.
func AcceptInput(fd int) error {
	return unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0)
}

// SaveState follows DropInput. It leaves the socket fd in repair mode, in which
// it sends no new data, and no FIN when it is closed. The peer must
// retransmit what follows receiveSequence.
func SaveState(fd int, tuple Tuple, receiveSequence uint32) (State, error) {
	return readState(fd, tuple, receiveSequence, true)
}

// CopyState is SaveState for a socket that continues. It needs no DropInput, and
// fails if the socket has unsent data.
func CopyState(fd int, tuple Tuple, receiveSequence uint32) (State, error) {
	unsentSize, err := unix.IoctlGetUint32(fd, unix.SIOCOUTQNSD)
	if unsentSize > 0 || err != nil {
		return State{}, errors.Join(errors.New("the socket has unsent data"), err)
	}
	state, err := readState(fd, tuple, receiveSequence, false)
	return state, errors.Join(err, unix.SetsockoptInt(fd, unix.SOL_TCP, unix.TCP_REPAIR, unix.TCP_REPAIR_OFF_NO_WP))
}

var peekBuffers = sync.Pool{New: func() any { return new([]byte) }}

func readState(fd int, tuple Tuple, receiveSequence uint32, stopsSending bool) (State, error) {
	s := repairSocket{fd: fd}
	s.setOption(unix.TCP_REPAIR, unix.TCP_REPAIR_ON)
	state := State{Tuple: tuple, ReceiveSequence: receiveSequence, PeerMSS: int(s.getOption(unix.TCP_MAXSEG)), Timestamp: s.getOption(unix.TCP_TIMESTAMP), Time: time.Now()}
	windowSize := uint32(unsafe.Sizeof(state.window))
	_, _, errno := unix.Syscall6(unix.SYS_GETSOCKOPT, uintptr(fd), unix.SOL_TCP, unix.TCP_REPAIR_WINDOW, uintptr(unsafe.Pointer(&state.window)), uintptr(unsafe.Pointer(&windowSize)), 0)
	if errno != 0 {
		s.addError(unix.TCP_REPAIR_WINDOW, errno)
	}
	// A send window of zero keeps the pacing timer from sending what counts as unsent.
	if stopsSending {
		closedWindow := state.window
		closedWindow.sendSize = 0
		s.setWindow(closedWindow)
	}
	unsentSize, unsentErr := unix.IoctlGetUint32(fd, unix.SIOCOUTQNSD)
	queuedSize, queuedErr := unix.IoctlGetUint32(fd, unix.SIOCOUTQ)
	state.SendSequence = s.getSequence(sendQueue) - queuedSize
	queued := make([]byte, queuedSize)
	if queuedSize > 0 {
		// The first buffer may start with acknowledged bytes.
		const maxBufferSize = 512 << 10
		pooled := peekBuffers.Get().(*[]byte)
		defer peekBuffers.Put(pooled)
		*pooled = slices.Grow(*pooled, len(queued)+maxBufferSize)
		buffer := (*pooled)[:cap(*pooled)]
		length, _, err := unix.Recvfrom(fd, buffer, unix.MSG_PEEK|unix.MSG_DONTWAIT)
		if err != nil || length < len(queued) {
			return State{}, errors.Join(fmt.Errorf("read %d bytes of the send queue, expected %d", length, len(queued)), err)
		}
		copy(queued, buffer[length-len(queued):])
	}
	s.setOption(unix.TCP_REPAIR_QUEUE, noQueue)
	state.Unacknowledged, state.Unsent = queued[:queuedSize-unsentSize], queued[queuedSize-unsentSize:]
	var err error
	state.Parameters, err = GetParameters(fd)
	return state, errors.Join(s.err, unsentErr, queuedErr, err)
}

func (s *repairSocket) setWindow(window repairWindow) {
	encoded := unsafe.String((*byte)(unsafe.Pointer(&window)), unsafe.Sizeof(window))
	s.addError(unix.TCP_REPAIR_WINDOW, unix.SetsockoptString(s.fd, unix.SOL_TCP, unix.TCP_REPAIR_WINDOW, encoded))
}

// RestoreSocket returns a socket in repair mode that has all of state but Unsent.
func (state *State) RestoreSocket(route Route, keepAlive net.KeepAliveConfig) (*net.TCPConn, error) {
	dialer := net.Dialer{LocalAddr: net.TCPAddrFromAddrPort(state.Tuple.Source), KeepAliveConfig: keepAlive}
	dialer.Control = func(_, _ string, raw syscall.RawConn) error {
		return Control(raw, func(fd int) error {
			s := repairSocket{fd: fd, err: route.BindTransparently(fd)}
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
	if err != nil {
		return nil, err
	}
	socket := conn.(*net.TCPConn)
	raw, _ := socket.SyscallConn() // It fails only for a nil socket.
	if err := Control(raw, state.restoreEstablished); err != nil {
		return nil, errors.Join(fmt.Errorf("restore the connection from %s: %w", state.Tuple.Destination, err), socket.Close())
	}
	return socket, nil
}

func (state *State) restoreEstablished(fd int) error {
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
	if IsAfter(state.window.receiveUpdateSequence, state.ReceiveSequence) {
		state.window.receiveUpdateSequence = state.ReceiveSequence
	}
	s.setWindow(state.window)
	if len(state.Unacknowledged) == 0 {
		return s.err
	}
	// The second call lifts the limit of the first, and is not permitted in a user
	// namespace. The write shows whether the size suffices. The third restores autotuning.
	const minBufferSize = 64 << 10
	_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUF, 2*len(state.Unacknowledged)+minBufferSize)
	_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, 2*len(state.Unacknowledged)+minBufferSize)
	s.addError(unix.SO_BUF_LOCK, unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_BUF_LOCK, 0))
	s.setOption(unix.TCP_REPAIR_QUEUE, sendQueue)
	length, err := unix.Write(fd, state.Unacknowledged)
	if length != len(state.Unacknowledged) {
		return errors.Join(fmt.Errorf("queued %d unacknowledged bytes, expected %d", length, len(state.Unacknowledged)), err)
	}
	s.setOption(unix.TCP_REPAIR_QUEUE, noQueue)
	return s.err
}

// EndRepair starts the socket fd, with a window probe that makes the peer report
// what it has received. state is the result of SaveState, or zero after RestoreSocket.
func (state *State) EndRepair(fd int) error {
	s := repairSocket{fd: fd}
	if state.window != (repairWindow{}) {
		s.setWindow(state.window)
	}
	s.setOption(unix.TCP_REPAIR, unix.TCP_REPAIR_OFF)
	return s.err
}
