package standby

import (
	"context"
	"encoding/binary"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"decoysplice/internal/base/sleep"
	"decoysplice/internal/cluster/commit"
)

const (
	takeoverPollInterval = 10 * time.Millisecond
	// markSize is that of the result of Options.GetMark, which ends each batch.
	markSize = 8
)

// inbound is the connection from an owner. It implements commit.ReceiverEffects.
type inbound struct {
	node      *Node
	ownerName string
	hello     []byte
	mark      atomic.Uint64

	// mutex guards receiver, its replicas, and writes to conn.
	mutex    sync.Mutex
	conn     frameConn
	receiver *commit.Receiver
	isAckDue bool
	ack      []byte
	// takenCount and failedCount count the adoptions of a takeover.
	takenCount, failedCount int
}

// ServePeer makes this proxy a standby of the owner at the other end of conn, and closes that.
func (n *Node) ServePeer(ownerName string, conn net.Conn) {
	in := &inbound{node: n, ownerName: ownerName, conn: frameConn{Conn: conn}}
	in.receiver = commit.NewReceiver(in)
	n.inbounds.Store(in, nil)
	defer n.inbounds.Delete(in)
	defer in.conn.closeSocket()
	go in.readBatches()
	ticks := time.Tick(commit.TickInterval)
	for isDone := false; !isDone && n.ctx.Err() == nil; {
		<-ticks
		in.callReceiver(func() {
			in.receiver.Tick()
			isDone = in.receiver.IsDone()
		})
	}
}

func (in *inbound) readBatches() {
	hello, err := in.conn.readFrame()
	in.callReceiver(func() { in.hello = slices.Clone(hello) })
	for err == nil {
		var batch []byte
		if batch, err = in.conn.readFrame(); err != nil || len(batch) < markSize {
			break
		}
		in.mark.Store(binary.LittleEndian.Uint64(batch[len(batch)-markSize:]))
		batch = batch[:len(batch)-markSize]
		in.callReceiver(func() {
			if in.isAckDue, err = true, in.receiver.HandleBatch(batch); err != nil {
				slog.Error("discarding the replicas of a proxy", "proxy", in.ownerName, "error", err)
			}
		})
	}
	in.callReceiver(in.receiver.HandleDisconnect)
}

// callReceiver runs call under the mutex, and sends the acknowledgement that it has made due.
// A node that has stopped adopts nothing.
func (in *inbound) callReceiver(call func()) {
	in.mutex.Lock()
	defer in.mutex.Unlock()
	if in.node.ctx.Err() != nil {
		return
	}
	if call(); !in.isAckDue {
		return
	}
	in.isAckDue, in.ack = false, in.receiver.TakeAck(in.ack[:0], in.node.options.GetAvailability())
	if in.conn.writeFrame(in.ack) != nil { // It does not block: an owner that reads nothing soon sends nothing.
		in.conn.closeSocket()
	}
}

func (in *inbound) NewReplica(sessionID string) commit.ReplicaEffects {
	return &replica{Replica: in.node.options.NewReplica(sessionID), inbound: in}
}

func (in *inbound) Ask(arbiterName string, request commit.Message) {
	in.node.arbiters.Ask(arbiterName, request, func(arbiterName string, reply commit.Message) {
		in.callReceiver(func() { in.receiver.HandleReply(arbiterName, reply) })
	})
}

// countTakeover requires the mutex.
func (in *inbound) countTakeover(isRestored bool) {
	if isRestored {
		in.takenCount++
	} else {
		in.failedCount++
	}
	if !in.receiver.IsTakingOver() {
		slog.Warn("took over the sessions of a lost proxy", "proxy", in.ownerName, "taken_count", in.takenCount, "failed_count", in.failedCount)
	}
}

func (in *inbound) Wake() { in.isAckDue = true }

// matchReceivers reports whether match returns true for any receiver of the proxy ownerName. It calls it for all.
func (n *Node) matchReceivers(ownerName string, match func(*commit.Receiver) bool) (isFound bool) {
	for key := range n.inbounds.Range {
		if in := key.(*inbound); in.ownerName == ownerName {
			in.callReceiver(func() { isFound = match(in.receiver) || isFound })
		}
	}
	return isFound
}

// IsReceivingFrom reports whether the heartbeats of the proxy ownerName arrive.
func (n *Node) IsReceivingFrom(ownerName string) bool {
	return n.matchReceivers(ownerName, func(r *commit.Receiver) bool { return !r.IsOwnerSilent() })
}

// TakeOver adopts the sessions of the proxy ownerName even if that still sends commits. If
// hasExited is set, it spares those of a later process. It returns once their flows are routed here.
func (n *Node) TakeOver(ctx context.Context, ownerName string, hasExited bool) {
	n.matchReceivers(ownerName, func(r *commit.Receiver) bool {
		if !hasExited || r.IsOwnerSilent() {
			r.RequestTakeover()
		}
		return false
	})
	for n.matchReceivers(ownerName, (*commit.Receiver).IsTakingOver) && ctx.Err() == nil {
		sleep.For(ctx, takeoverPollInterval)
	}
}
