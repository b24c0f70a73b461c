package gate

import (
	"sync"

	"golang.org/x/sys/unix"

	"decoysplice/internal/dataplane/rawtcp"
)

// The kernel reports an out-of-order segment in a SACK block at once, and lets no
// process read it. The gate therefore logs such a segment before the kernel gets it.
// A segment that the eBPF filter has not found to be in order arrives through a queue.

const (
	inputQueueNumber = 0x5c03
	// Past either limit on delayed segments, further ones are lost.
	connectionInputLimit, gateInputLimit = 8 << 20, 64 << 20
	// packetOverhead approximates the kernel's memory for a packet without payload.
	packetOverhead = 2048
)

type inputSegment struct {
	rawtcp.Segment
	verdict rawtcp.Verdict
}

func getMemorySize(segment rawtcp.Segment) int64 { return int64(len(segment.Payload)) + packetOverhead }

// delayedInput holds an out-of-order segment of one connection and all later
// payload. The kernel would discard a segment that a newer timestamp has overtaken.
type delayedInput struct {
	mutex    sync.Mutex
	segments []inputSegment
	// size includes the segments that deliverInput has taken. It is positive while that runs.
	size int64
}

func (g *Gate) handleInput(segment rawtcp.Segment, verdict rawtcp.Verdict) {
	if len(segment.Payload) == 0 || segment.Has(rawtcp.SYN|rawtcp.RST) {
		verdict.Accept()
		return
	}
	g.mutex.Lock()
	var c *Conn
	if f := g.flows[segment.Reverse()]; f != nil {
		c = f.conn
	}
	isCopied := c == nil && g.earlyInput.addSegment(segment)
	g.mutex.Unlock()
	switch {
	case c != nil:
		c.receiveSegment(inputSegment{segment, verdict})
	case isCopied:
		verdict.Accept()
	default: // The header still completes a handshake or causes a reset.
		segment.Payload, segment.Flags = nil, segment.Flags&^rawtcp.FIN
		verdict.Replace(segment)
	}
}

func (c *Conn) receiveSegment(input inputSegment) {
	d, size := &c.delayed, getMemorySize(input.Segment)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	switch {
	case d.size == 0 && !c.needsRecord(input.Segment):
		input.verdict.Accept()
	case input.TruncatedSize > 0 || d.size+size > connectionInputLimit || c.gate.delayedSize.Load()+size > gateInputLimit:
		input.verdict.Drop()
	default:
		if d.size == 0 {
			c.flow.divertInput(true)
			go c.deliverInput()
		}
		d.segments, d.size = append(d.segments, input), d.size+size
		c.gate.delayedSize.Add(size)
	}
}

// needsRecord reports whether segment must be logged first. The caller of Detach logs those after it.
func (c *Conn) needsRecord(segment rawtcp.Segment) bool {
	return !c.isDetached.Load() && c.flow.isOutOfOrder(segment)
}

// isOutOfOrder reports whether the kernel lacks bytes before segment.
func (f *flow) isOutOfOrder(segment rawtcp.Segment) (isAfter bool) {
	_ = rawtcp.Control(f.socket, func(fd int) error { // A closed socket accepts no payload.
		info, err := unix.GetsockoptTCPInfo(fd, unix.SOL_TCP, unix.TCP_INFO)
		isAfter = rawtcp.IsAfter(segment.Sequence, f.firstReceiveSequence+uint32(info.Bytes_received))
		return err
	})
	return isAfter
}

// deliverInput passes the delayed segments to the kernel, until there are none.
func (c *Conn) deliverInput() {
	d := &c.delayed
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for d.size > 0 {
		batch, size := d.segments, d.size
		d.segments = nil
		d.mutex.Unlock()
		for ; len(batch) > 0 && !c.needsRecord(batch[0].Segment); batch = batch[1:] {
			batch[0].verdict.Accept()
		}
		decide := rawtcp.Verdict.Drop
		if len(batch) > 0 && c.storeSegments(batch) {
			decide = rawtcp.Verdict.Accept
		}
		for _, input := range batch {
			decide(input.verdict)
		}
		c.gate.delayedSize.Add(-size)
		d.mutex.Lock()
		d.size -= size
	}
	c.flow.divertInput(false)
}

// storeSegments logs batch, and reports whether it has become durable.
func (c *Conn) storeSegments(batch []inputSegment) bool {
	if c.log.WaitCapacity() != nil {
		return false
	}
	c.mutex.Lock()
	isOwner := !c.isClosed && !c.isAbandoned
	if isOwner {
		for _, input := range batch {
			c.appendSegmentLocked(input.Segment)
		}
	}
	c.mutex.Unlock()
	return isOwner && c.log.WaitDurable() == nil
}

func (c *Conn) appendSegmentLocked(segment rawtcp.Segment) {
	c.log.AppendSegment(int32(segment.Sequence-c.flow.firstReceiveSequence-uint32(c.loggedCount)), segment.Payload)
}
