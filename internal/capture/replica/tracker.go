// Package replica decides where the copies of a batch go. It has no socket,
// goroutine or clock, so that a simulator can drive it.
//
// A batch is durable when connected nodes on two distinct machines have
// acknowledged it. Timeouts only add copies, so safety does not depend on time.
package replica

import (
	"fmt"
	"slices"
	"time"
)

const (
	// CopyCount is the number of machines that must hold a batch.
	CopyCount = 2

	// A node is slow, or stalled, when its latency exceeds twice the typical
	// latency by slowMargin, or by stallMargin. On an interactive lane, where a
	// resend is cheap, a slow node counts as stalled.
	slowMargin  = 2 * time.Millisecond
	stallMargin = 8 * time.Millisecond
	// diskTimePerByte is the write speed of a healthy small disk: 100 MB/s.
	diskTimePerByte = 10 * time.Nanosecond
	// A slow node is avoided for penaltyFactor times its latency.
	penaltyFactor = 20
	maxPenalty    = 10 * time.Second

	// Resends on a timeout spend a budget of bytes, which is earned as a
	// fraction of submitted bytes and over time. It prevents a resend storm
	// when all nodes are overloaded.
	maxResendBudget       = 8 << 20
	resendBudgetDivisor   = 10
	resendBudgetPerSecond = 1 << 20
)

// Effects performs a Tracker's decisions. Its methods must not call the Tracker.
type Effects[Batch any] interface {
	// Seal precedes the first Send of batch and names its first two nodes.
	Seal(batch Batch, nodes [CopyCount]string)
	// Send queues batch on the connection to node, which preserves order.
	Send(batch Batch, node string)
	// Complete reports, once, that batch is durable.
	Complete(batch Batch)
}

// Options describes the lane of a Tracker.
type Options struct {
	// Machine is the writer's. A node there gets one copy of each batch.
	Machine string
	// IsInteractive keeps the lane on the same nodes until one is slow. Otherwise
	// nodes take turns, which fills their disks evenly.
	IsInteractive bool
	// KeepsNodes keeps any lane on the same nodes.
	KeepsNodes bool
}

// Tracker follows the batches of one lane from submission to durability.
type Tracker[Batch any] struct {
	options  Options
	effects  Effects[Batch]
	nodes    []*node
	inFlight []*flight[Batch]
	// typicalLatency is the smoothed time to a batch's first acknowledgement from
	// another machine. It is sampled once per round trip.
	typicalLatency time.Duration
	sampleTime     time.Time
	resendBudget   float64
	budgetTime     time.Time
	sendCount      uint64
}

// flight is a batch that is not yet durable.
type flight[Batch any] struct {
	batch  Batch
	size   int
	copies []*transfer
}

// transfer is one copy of a batch on one connection.
type transfer struct {
	node     *node
	size     int
	sendTime time.Time
	// queueTime is the latency that the connection's own backlog explains.
	queueTime    time.Duration
	acknowledged bool
}

// NewTracker returns a tracker with no connected nodes.
func NewTracker[Batch any](effects Effects[Batch], options Options) *Tracker[Batch] {
	return &Tracker[Batch]{options: options, effects: effects, typicalLatency: time.Millisecond, resendBudget: maxResendBudget}
}

// Connect adds a new connection to the node name, in place of any earlier one.
func (t *Tracker[Batch]) Connect(name, machine string) {
	t.Disconnect(name)
	t.nodes = append(t.nodes, &node{name: name, machine: machine, isLocal: machine == t.options.Machine})
}

// Disconnect forgets the connection to the node name. Its acknowledgements of
// batches that are not yet durable are void, because its disk may be gone.
func (t *Tracker[Batch]) Disconnect(name string) {
	t.nodes = slices.DeleteFunc(t.nodes, func(candidate *node) bool { return candidate.name == name })
	for _, pending := range t.inFlight {
		pending.copies = slices.DeleteFunc(pending.copies, func(sent *transfer) bool { return sent.node.name == name })
	}
}

// Available reports whether nodes on two distinct machines are connected.
func (t *Tracker[Batch]) Available() bool {
	return slices.ContainsFunc(t.nodes, func(candidate *node) bool { return candidate.machine != t.nodes[0].machine })
}

// CountInFlight returns the number and total size of the batches that are not durable.
func (t *Tracker[Batch]) CountInFlight() (batchCount, byteCount int) {
	for _, pending := range t.inFlight {
		byteCount += pending.size
	}
	return len(t.inFlight), byteCount
}

// GetTypicalLatency returns the smoothed time to a batch's first remote acknowledgement.
func (t *Tracker[Batch]) GetTypicalLatency() time.Duration { return t.typicalLatency }

// ComputePressure returns the lowest disk pressure at which two copies can be placed.
func (t *Tracker[Batch]) ComputePressure() uint8 {
	lowest := ^uint8(0)
	for index, first := range t.nodes {
		for _, second := range t.nodes[:index] {
			if first.machine != second.machine {
				lowest = min(lowest, max(first.pressure, second.pressure))
			}
		}
	}
	return lowest
}

// Submit sends batch to two machines. Available must be true.
func (t *Tracker[Batch]) Submit(batch Batch, size int, now time.Time) {
	t.markStalledNodes(now)
	first := selectNode(t.nodes, nil, nil)
	second := selectNode(t.nodes, first, nil)
	t.effects.Seal(batch, [CopyCount]string{min(first.name, second.name), max(first.name, second.name)})
	pending := &flight[Batch]{batch: batch, size: size, copies: make([]*transfer, 0, CopyCount)}
	t.inFlight = append(t.inFlight, pending)
	t.resendBudget += float64(size) / resendBudgetDivisor
	t.sendCopy(pending, first, now)
	t.sendCopy(pending, second, now)
	for _, candidate := range t.nodes {
		candidate.isCurrent = (t.options.IsInteractive || t.options.KeepsNodes) && (candidate == first || candidate == second)
	}
}

// Hedge sends a third copy of each batch in flight for which isUrgent is true,
// so that the slowest of three nodes does not delay it.
func (t *Tracker[Batch]) Hedge(isUrgent func(Batch) bool, now time.Time) {
	for _, pending := range t.inFlight {
		if len(pending.copies) != CopyCount || t.resendBudget <= 0 || !isUrgent(pending.batch) {
			continue
		}
		if target := selectNode(t.nodes, pending.copies[0].node, pending.copies); target != nil && !target.stalled {
			t.resendBudget -= float64(pending.size)
			t.sendCopy(pending, target, now)
		}
	}
}

// Acknowledge records that the node name has synced the first syncedCount
// batches of its connection. After an error the caller must disconnect it.
func (t *Tracker[Batch]) Acknowledge(name string, syncedCount uint64, pressure uint8, now time.Time) error {
	index := slices.IndexFunc(t.nodes, func(candidate *node) bool { return candidate.name == name })
	if index < 0 {
		return fmt.Errorf("node %q is not connected", name)
	}
	source := t.nodes[index]
	sentCount := source.syncedCount + uint64(len(source.outstanding))
	if syncedCount < source.syncedCount || syncedCount > sentCount {
		return fmt.Errorf("node %q acknowledged %d batches, expected %d to %d", name, syncedCount, source.syncedCount, sentCount)
	}
	newCount := int(syncedCount - source.syncedCount)
	for _, sent := range source.outstanding[:newCount] {
		sent.acknowledged = true
		source.outstandingBytes -= sent.size
		if latency := now.Sub(sent.sendTime); latency > 2*t.typicalLatency+slowMargin+sent.queueTime {
			source.extendPenalty(now.Add(min(penaltyFactor*latency, maxPenalty)))
		}
		if !source.isLocal && !sent.sendTime.Before(t.sampleTime) {
			// The cap keeps one long pause from slowing the next failover.
			t.typicalLatency += (min(now.Sub(sent.sendTime), t.computeStallTimeout()) - t.typicalLatency) / 8
			t.sampleTime = now
		}
	}
	if newCount > 0 {
		source.progressTime = now
	}
	source.outstanding = slices.Delete(source.outstanding, 0, newCount)
	source.syncedCount, source.pressure = syncedCount, pressure
	t.inFlight = slices.DeleteFunc(t.inFlight, func(pending *flight[Batch]) bool {
		_, durable := findTwoMachines(pending.copies, func(sent *transfer) bool { return sent.acknowledged })
		if durable {
			t.effects.Complete(pending.batch)
		}
		return durable
	})
	return nil
}

// Advance replaces copies that were lost with a connection or are held up by a
// stalled node. Call it after each other call that changes the tracker, and at
// the returned deadline unless that is zero.
func (t *Tracker[Batch]) Advance(now time.Time) (deadline time.Time) {
	if len(t.inFlight) == 0 {
		return time.Time{}
	}
	t.resendBudget = min(t.resendBudget+now.Sub(t.budgetTime).Seconds()*resendBudgetPerSecond, maxResendBudget)
	t.budgetTime = now
	t.markStalledNodes(now)
	for _, pending := range t.inFlight {
		t.replaceLostCopies(pending, now)
		t.replaceStalledCopies(pending, now)
	}
	remaining := t.computeStallTimeout()
	for _, candidate := range t.nodes {
		if !candidate.stalled {
			remaining = min(remaining, candidate.computeTimeToStall(t.computeStallTimeout(), now))
		}
	}
	return now.Add(remaining)
}

func (t *Tracker[Batch]) replaceLostCopies(pending *flight[Batch], now time.Time) {
	for {
		holder, complete := findTwoMachines(pending.copies, func(*transfer) bool { return true })
		if complete {
			return
		}
		target := selectNode(t.nodes, holder, pending.copies)
		if target == nil {
			return
		}
		t.sendCopy(pending, target, now)
	}
}

func (t *Tracker[Batch]) replaceStalledCopies(pending *flight[Batch], now time.Time) {
	for t.resendBudget > 0 {
		holder, complete := findTwoMachines(pending.copies, func(sent *transfer) bool { return sent.acknowledged || !sent.node.stalled })
		if complete {
			return
		}
		target := selectNode(t.nodes, holder, pending.copies)
		if target == nil || target.stalled {
			return
		}
		t.resendBudget -= float64(pending.size)
		t.sendCopy(pending, target, now)
	}
}

func (t *Tracker[Batch]) sendCopy(pending *flight[Batch], target *node, now time.Time) {
	sent := &transfer{node: target, size: pending.size, sendTime: now}
	pending.copies = append(pending.copies, sent)
	target.outstanding = append(target.outstanding, sent)
	target.outstandingBytes += sent.size
	sent.queueTime = time.Duration(target.outstandingBytes) * diskTimePerByte
	t.sendCount++
	target.lastSend = t.sendCount
	t.effects.Send(pending.batch, target.name)
}

func (t *Tracker[Batch]) computeStallTimeout() time.Duration {
	if t.options.IsInteractive {
		return 2*t.typicalLatency + slowMargin
	}
	return 2*t.typicalLatency + stallMargin
}

func (t *Tracker[Batch]) markStalledNodes(now time.Time) {
	for _, candidate := range t.nodes {
		candidate.stalled = candidate.computeTimeToStall(t.computeStallTimeout(), now) <= 0
		if now.After(candidate.penaltyEnd) {
			candidate.penaltyEnd = time.Time{}
		}
	}
}
