package gate

import (
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"decoysplice/internal/dataplane/rawtcp"
)

// heldSegmentLimit bounds the segments that one flow holds. Past it, each new
// segment replaces the newest, whose ACK it includes.
const heldSegmentLimit = 512

// flow holds the outgoing segments of one connection, and releases them in order.
type flow struct {
	tuple                                   rawtcp.Tuple
	firstSendSequence, firstReceiveSequence uint32
	filter                                  filter
	releases                                *releaseQueue
	socket                                  syscall.RawConn
	// conn is nil for a rejected or closed connection. The gate's mutex guards it.
	conn *Conn
	// isRestored holds all segments until the first advanceWatermark.
	isRestored bool
	// earlySegments arrived out of order before the accept.
	earlySegments []rawtcp.Segment
	// dataWatermark follows the last durable byte. watermark also covers the
	// peer's FIN once no more bytes can arrive.
	dataWatermark, watermark atomic.Uint32
	// hasHeld lets advanceWatermark skip the mutex, which is held while sending.
	hasHeld atomic.Bool
	// pendingReplyCount counts the callers of Conn.ExpectWrite that will release segments.
	pendingReplyCount atomic.Int32
	isReleaseQueued   atomic.Bool

	mutex sync.Mutex
	state flowFilter // nil after freeState
	held  []heldSegment
	// isAbandoned discards all segments, since the connection may continue on another gate.
	isAbandoned bool
	// notifyHeld receives each ACK that has to wait. It is nil once the
	// watermark is final.
	notifyHeld func(ack uint32)
}

// advanceWatermark reports that byteCount bytes are durable, and whether they
// are the whole stream. It does not block. Calls must not be concurrent.
func (f *flow) advanceWatermark(byteCount uint64, isComplete bool) {
	watermark := f.firstReceiveSequence + uint32(byteCount)
	f.dataWatermark.Store(watermark)
	if isComplete {
		watermark++
	}
	// The kernel comes first, since it checks the released segments again.
	f.state.publishWatermark(watermark)
	f.watermark.Store(watermark)
	if f.needsRelease() {
		f.releases.addFlow(f)
	}
}

// needsRelease reports whether f holds segments that no pending reply will release.
func (f *flow) needsRelease() bool { return f.hasHeld.Load() && f.pendingReplyCount.Load() == 0 }

func (f *flow) releaseSegments() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.releaseLocked()
}

func (f *flow) holdSegment(held heldSegment) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.state == nil || f.isAbandoned {
		f.filter.discardSegment(held)
		return
	}
	if len(f.held) == heldSegmentLimit {
		f.filter.discardSegment(f.held[heldSegmentLimit-1])
		f.held = f.held[:heldSegmentLimit-1]
	}
	f.held = append(f.held, held)
	f.hasHeld.Store(true)
	f.releaseLocked()
	if f.notifyHeld == nil {
		f.releaseResetLocked()
	} else if len(f.held) > 0 {
		f.notifyHeld(held.Ack)
	}
}

// releaseLocked sends the segments that the watermark covers. It omits a plain
// ACK if the next segment acknowledges more.
func (f *flow) releaseLocked() {
	watermark, count := f.watermark.Load(), 0
	for count < len(f.held) && !rawtcp.IsAfter(f.held[count].Ack, watermark) {
		count++
	}
	for index, held := range f.held[:count] {
		isPlain := held.GetEnd() == held.Sequence && len(held.Blocks) == 0
		if isPlain && index+1 < count && rawtcp.IsAfter(f.held[index+1].Ack, held.Ack) {
			f.filter.discardSegment(held)
		} else {
			f.state.releaseSegment(held)
		}
	}
	if f.held = slices.Delete(f.held, 0, count); len(f.held) == 0 {
		f.held = nil
		f.hasHeld.Store(false)
	}
}

// releaseResetLocked sends a reset that the final watermark does not cover, with
// its ACK lowered.
func (f *flow) releaseResetLocked() {
	last := len(f.held) - 1
	if last < 0 || !f.held[last].Has(rawtcp.RST) {
		return
	}
	reset := f.held[last]
	f.held = f.held[:last]
	f.discardLocked()
	reset.Ack = f.dataWatermark.Load()
	f.state.releaseSegment(reset)
}

func (f *flow) discardLocked() {
	for _, held := range f.held {
		f.filter.discardSegment(held)
	}
	f.held = nil
}

func (f *flow) abandon() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.isAbandoned = true
	f.discardLocked()
}

func (f *flow) finalizeWatermark() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.notifyHeld = nil
	if slices.ContainsFunc(f.held, func(held heldSegment) bool { return held.Has(rawtcp.RST) }) {
		f.releaseLocked()
		f.releaseResetLocked()
	}
}

func (f *flow) divertInput(isDiverted bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.state != nil {
		f.state.divertInput(isDiverted)
	}
}

func (f *flow) freeState() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.discardLocked()
	f.state.freeState()
	f.state = nil
}
