package link

import (
	"slices"
	"sync"
)

const (
	// windowSize is the cost of unread frames from which a sender blocks.
	windowSize = 512 << 10
	// frameOverhead is the cost of a frame in addition to its payload.
	frameOverhead = 64
	// keptCostLimit bounds the frames that were read and are kept for a later owner.
	keptCostLimit = 1 << 20
)

// bulkPayloads lets an upload cause no garbage collection in its sender.
var bulkPayloads = sync.Pool{New: func() any { return new([]byte) }}

func computeCost(frame Frame) int { return frameOverhead + len(frame.Payload) }

type sentFrame struct {
	Frame
	// pooled is nil unless Payload is from bulkPayloads.
	pooled *[]byte
}

// sendBuffer keeps the frames of one channel that may have to be sent again.
type sendBuffer struct {
	// frames starts at sequence number firstSequence.
	frames        []sentFrame
	firstSequence uint32
	// readCount is the first sequence number that the peer has not read.
	readCount            uint32
	keptCost, unreadCost int
}

func (b *sendBuffer) getNextSequence() uint32 { return b.firstSequence + uint32(len(b.frames)) }

func (b *sendBuffer) listUnread() []sentFrame { return b.frames[b.readCount-b.firstSequence:] }

func (b *sendBuffer) isFull() bool { return b.unreadCost >= windowSize }

func (b *sendBuffer) appendFrame(frame sentFrame) {
	b.frames = append(b.frames, frame)
	b.unreadCost += computeCost(frame.Frame)
}

// applyCounts takes the untrusted counts of a received header.
func (b *sendBuffer) applyCounts(readCount, releasedCount uint32) {
	for isBefore(b.readCount, readCount) && b.readCount != b.getNextSequence() {
		cost := computeCost(b.listUnread()[0].Frame)
		b.readCount, b.keptCost, b.unreadCost = b.readCount+1, b.keptCost+cost, b.unreadCost-cost
	}
	remaining := b.frames
	for b.firstSequence != b.readCount && (isBefore(b.firstSequence, releasedCount) || b.keptCost > keptCostLimit) {
		b.firstSequence++
		b.keptCost -= computeCost(remaining[0].Frame)
		if remaining[0].pooled != nil {
			bulkPayloads.Put(remaining[0].pooled)
		}
		remaining[0], remaining = sentFrame{}, remaining[1:]
	}
	if len(remaining) == 0 {
		remaining = b.frames[:0]
	}
	b.frames = remaining
}

// moveReadCount applies the count of a new owner, which may be lower. It reports
// false if the frames from readCount on are not all available.
func (b *sendBuffer) moveReadCount(readCount uint32) bool {
	if readCount-b.firstSequence > uint32(len(b.frames)) {
		return false
	}
	b.readCount, b.keptCost, b.unreadCost = b.firstSequence, 0, b.keptCost+b.unreadCost
	b.applyCounts(readCount, b.firstSequence)
	return true
}

// keptFrames is the reader's account of the frames that it has read, and that its peer must keep for a later owner.
type keptFrames struct {
	firstSequence uint32
	// costs ends with the last frame that was read, and totalCost is its sum.
	costs     []int
	totalCost int
}

func (k *keptFrames) addFrame(cost int) {
	k.costs, k.totalCost = append(k.costs, cost), k.totalCost+cost
}

// releaseFrames forgets those before sequence. readCount follows the last one that was read.
func (k *keptFrames) releaseFrames(sequence, readCount uint32) {
	k.firstSequence = sequence
	count := 0
	for ; count < len(k.costs) && isBefore(readCount-uint32(len(k.costs)-count), sequence); count++ {
		k.totalCost -= k.costs[count]
	}
	k.costs = slices.Delete(k.costs, 0, count)
}

// countExcess returns the number of last frames that are not reported as read, since the peer would drop
// earlier ones at keptCostLimit. It keeps unread frames whatever their cost, and they close its window.
func (k *keptFrames) countExcess() (count int) {
	for cost := k.totalCost; cost > keptCostLimit; count++ {
		cost -= k.costs[len(k.costs)-1-count]
	}
	return count
}
