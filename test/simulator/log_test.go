package simulator

import (
	"fmt"
	"math/bits"
	"time"

	"decoysplice/internal/capture/replica"
)

var clockOrigin = time.Unix(1, 0)

// captureLog replicates the session's records through one replica.Tracker for
// each lane, so a later record can become durable before an earlier one.
type captureLog struct {
	*world
	nodes []*captureNode
	lanes [2]*lane
	// records holds the batch of each record. Sequence numbers start at 1.
	records []*batch
	// completedCount is the length of the prefix that the trackers call durable.
	completedCount int
	waiters        map[int][]func()
}

type batch struct {
	completed bool
	// machineMask has a bit for each machine whose disk has synced the batch.
	machineMask uint
}

func (b *batch) isOnTwoMachines() bool { return bits.OnesCount(b.machineMask) >= 2 }

type captureNode struct {
	node
	machineIndex int
}

// lane implements replica.Effects.
type lane struct {
	*captureLog
	tracker     *replica.Tracker[*batch]
	openBatch   *batch
	timer       timer
	connections map[string]*captureConnection
}

type captureConnection struct {
	target                           *captureNode
	requests, disk, acknowledgements *link
	syncedCount                      uint64
	broken                           bool
}

func newCaptureLog(w *world) *captureLog {
	log := &captureLog{world: w, waiters: map[int][]func(){}}
	for index, machineIndex := range drawElement(w.scheduler, []int{0, 1}, []int{0, 1, 2}, []int{0, 0, 1, 2}) {
		log.nodes = append(log.nodes, &captureNode{node: node{name: fmt.Sprint("capture-", index)}, machineIndex: machineIndex})
	}
	for index := range log.lanes {
		l := &lane{captureLog: log, connections: map[string]*captureConnection{}}
		l.tracker, l.timer = replica.NewTracker(l, replica.Options{Machine: "0", IsInteractive: index == 0}), timer{world: w, callback: l.advanceTracker}
		for _, target := range log.nodes {
			l.connectNode(target)
		}
		log.lanes[index] = l
	}
	return log
}

// appendRecord returns the sequence number of a new record.
func (c *captureLog) appendRecord() int {
	l := drawElement(c.scheduler, c.lanes[:]...)
	if l.openBatch == nil {
		l.openBatch = &batch{}
		l.timer.advanceDeadline(c.now + c.drawDuration(time.Millisecond))
	}
	c.records = append(c.records, l.openBatch)
	return len(c.records)
}

func (c *captureLog) notifyDurable(sequence int, callback func()) {
	if sequence <= c.completedCount {
		callback()
	} else {
		c.waiters[sequence] = append(c.waiters[sequence], callback)
	}
}

// isOnTwoMachines consults the disks, not the trackers.
func (c *captureLog) isOnTwoMachines(sequence int) bool {
	return c.records[sequence-1].isOnTwoMachines()
}

// crashNode loses the batches that target has not synced.
func (c *captureLog) crashNode(target *captureNode, downtime time.Duration) {
	for _, l := range c.lanes {
		connection := l.connections[target.name]
		if connection.broken {
			continue
		}
		connection.broken = true
		connection.acknowledgements.transmitMessage(func() {
			l.tracker.Disconnect(target.name)
			l.advanceTracker()
			c.scheduleAfter(downtime, func() { connection.acknowledgements.transmitMessage(func() { l.connectNode(target) }) })
		})
	}
}

func (l *lane) connectNode(target *captureNode) {
	l.connections[target.name] = &captureConnection{
		target: target, requests: l.newLink(&target.node), acknowledgements: l.newLink(&target.node),
		disk: &link{world: l.world, endpoints: [2]*node{&target.node, &target.node}},
	}
	l.tracker.Connect(target.name, fmt.Sprint(target.machineIndex))
	l.advanceTracker()
}

func (l *lane) advanceTracker() {
	if l.proxy.crashed {
		return
	}
	now := clockOrigin.Add(l.now)
	if l.openBatch != nil && l.tracker.Available() {
		l.tracker.Submit(l.openBatch, 1<<l.IntN(20), now)
		l.openBatch = nil
	}
	if deadline := l.tracker.Advance(now); !deadline.IsZero() {
		l.timer.advanceDeadline(deadline.Sub(clockOrigin))
	}
}

func (l *lane) Seal(*batch, [replica.CopyCount]string) {}

func (l *lane) Send(sent *batch, nodeName string) {
	connection := l.connections[nodeName]
	connection.requests.transmitMessage(func() { connection.disk.transmitMessage(func() { l.syncBatch(connection, sent) }) })
}

func (l *lane) syncBatch(connection *captureConnection, synced *batch) {
	if connection.broken {
		return
	}
	synced.machineMask |= 1 << connection.target.machineIndex
	connection.syncedCount++
	syncedCount := connection.syncedCount
	connection.acknowledgements.transmitMessage(func() {
		if err := l.tracker.Acknowledge(connection.target.name, syncedCount, 0, clockOrigin.Add(l.now)); err != nil {
			l.reportf(invariantCapture, "a valid acknowledgement was refused: %v", err)
		}
		l.advanceTracker()
		l.runWaiters()
	})
}

func (l *lane) Complete(durable *batch) {
	if durable.completed || !durable.isOnTwoMachines() {
		l.reportf(invariantCapture, "the batch %+v is reported as durable", *durable)
	}
	durable.completed = true
}

func (c *captureLog) runWaiters() {
	for !c.proxy.crashed && c.completedCount < len(c.records) && c.records[c.completedCount].completed {
		c.completedCount++
		for _, callback := range c.waiters[c.completedCount] {
			callback()
		}
	}
}
