package splice

import (
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"decoysplice/internal/dataplane/rawtcp"
)

const (
	// Past either limit, an endpoint drops the segments that it receives.
	queuedSegmentLimit = 1024
	queuedSizeLimit    = 4 << 20
	probeTimeout       = 5 * time.Second
)

// endpoint is one of the proxy's two sockets, with its packets diverted.
type endpoint struct {
	splicer    *Splicer
	socket     syscall.RawConn
	tuple      rawtcp.Tuple // towards the peer
	parameters rawtcp.Parameters
	probes     chan rawtcp.Segment
	received   chan *receivedSegment
	queuedSize atomic.Int64
	// consumedCount is what the socket had received at the last checkQuiescence.
	consumedCount uint64

	mutex sync.Mutex
	// Until one of these is set, received segments have no verdict, so that the
	// socket can still get them.
	isFrozen, isCanceled bool
	// The splice starts at these sequence numbers, which are set with isFrozen.
	sendSequence, receiveSequence uint32
}

type receivedSegment struct {
	rawtcp.Segment
	verdict rawtcp.Verdict
}

func (s *Splicer) newEndpoint(conn *net.TCPConn) (*endpoint, error) {
	socket, err := conn.SyscallConn()
	if err != nil {
		return nil, err
	}
	e := &endpoint{splicer: s, socket: socket, tuple: rawtcp.GetTuple(conn)}
	return e, rawtcp.Control(socket, func(fd int) (err error) {
		e.parameters, err = rawtcp.GetParameters(fd)
		return err
	})
}

func (e *endpoint) setOption(level, option, value int) error {
	return rawtcp.Control(e.socket, func(fd int) error { return unix.SetsockoptInt(fd, level, option, value) })
}

// checkQuiescence returns ErrBusy unless the socket is established and empty.
func (e *endpoint) checkQuiescence() error {
	return rawtcp.Control(e.socket, func(fd int) error {
		info, infoErr := unix.GetsockoptTCPInfo(fd, unix.SOL_TCP, unix.TCP_INFO)
		unreadCount, err := unix.IoctlGetUint32(fd, unix.SIOCINQ)
		if err = errors.Join(err, infoErr); err != nil {
			return err
		}
		if info.State != unix.BPF_TCP_ESTABLISHED || info.Unacked > 0 || info.Notsent_bytes > 0 || unreadCount > 0 {
			return ErrBusy
		}
		e.consumedCount = info.Bytes_received
		return nil
	})
}

// divertPackets isolates a quiescent socket from its peer, reversibly.
func (e *endpoint) divertPackets(mark int) error {
	e.probes, e.received = make(chan rawtcp.Segment, 1), make(chan *receivedSegment, queuedSegmentLimit)
	e.splicer.endpoints.Store(e.tuple, e)
	e.splicer.endpoints.Store(e.tuple.Reverse(), e)
	// This value sends a delayed ACK now and leaves the ACK mode unchanged.
	const flushAck = 2
	return errors.Join(e.setOption(unix.SOL_TCP, unix.TCP_QUICKACK, flushAck), e.setOption(unix.SOL_SOCKET, unix.SO_MARK, mark), e.checkQuiescence())
}

func (e *endpoint) unregisterTuples() {
	e.splicer.endpoints.CompareAndDelete(e.tuple, e)
	e.splicer.endpoints.CompareAndDelete(e.tuple.Reverse(), e)
}

// cancelDiversion restores mark and delivers the diverted packets.
func (e *endpoint) cancelDiversion(mark int) error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.isCanceled = true
	for range len(e.received) {
		(<-e.received).verdict.Accept()
	}
	return e.setOption(unix.SOL_SOCKET, unix.SO_MARK, mark)
}

// freezeSocket makes the diversion final. It returns the header with which the
// kernel would have continued: sequence numbers, window, timestamps, hop limit,
// IP ID and flow label. No socket option has all of these, but the window probe
// that TCP_REPAIR_OFF sends does. In repair mode, a close sends nothing.
//
// A segment that passed the input chain before divertPackets can reach the socket
// at any later time. It counts as lost: its ACK is dropped, so the peer retransmits it.
func (e *endpoint) freezeSocket() (rawtcp.Segment, error) {
	var first rawtcp.State
	sequenceErr := rawtcp.Control(e.socket, func(fd int) (err error) {
		first, err = rawtcp.ReadFirstState(fd, e.tuple)
		return err
	})
	e.mutex.Lock()
	e.isFrozen, e.sendSequence, e.receiveSequence = true, first.SendSequence, first.ReceiveSequence+uint32(e.consumedCount)
	for range len(e.received) {
		early := <-e.received
		early.verdict.Drop()
		if early.Tuple != e.tuple {
			e.received <- early
		} else {
			e.saveProbeLocked(early.Segment)
		}
	}
	e.mutex.Unlock()
	if err := errors.Join(sequenceErr, e.setOption(unix.SOL_SOCKET, unix.SO_KEEPALIVE, 0),
		e.setOption(unix.SOL_TCP, unix.TCP_REPAIR, unix.TCP_REPAIR_OFF), e.setOption(unix.SOL_TCP, unix.TCP_REPAIR, unix.TCP_REPAIR_ON)); err != nil {
		return rawtcp.Segment{}, fmt.Errorf("enable TCP_REPAIR: %w", err)
	}
	select {
	case probe := <-e.probes:
		probe.Sequence, probe.Ack = e.sendSequence, e.receiveSequence
		return probe, nil
	case <-time.After(probeTimeout):
		return rawtcp.Segment{}, fmt.Errorf("no window probe to %s within %s", e.tuple.Destination, probeTimeout)
	}
}

// saveProbeLocked keeps segment if it is the first window probe. The ACK of late
// input also serves as one, since a socket that has received a FIN sends no probe.
func (e *endpoint) saveProbeLocked(segment rawtcp.Segment) {
	if len(e.probes) == 0 && (segment.Sequence == e.sendSequence-1 || rawtcp.IsAfter(segment.Ack, e.receiveSequence)) {
		e.probes <- segment
	}
}

// receiveSegment takes a diverted segment of either direction. It does not block.
func (e *endpoint) receiveSegment(segment rawtcp.Segment, verdict rawtcp.Verdict) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	switch {
	case e.isCanceled:
		verdict.Accept()
		return
	case e.isFrozen && segment.Tuple == e.tuple:
		e.saveProbeLocked(segment)
	case len(e.received) < queuedSegmentLimit && e.queuedSize.Load() < queuedSizeLimit:
		if segment.TruncatedSize > 0 { // The sender retransmits the rest.
			segment.TruncatedSize, segment.Flags = 0, segment.Flags&^rawtcp.FIN
		}
		e.queuedSize.Add(int64(len(segment.Payload)))
		e.received <- &receivedSegment{Segment: segment, verdict: verdict}
		if !e.isFrozen {
			return
		}
	}
	verdict.Drop()
}
