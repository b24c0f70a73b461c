package standby

import (
	"context"
	"encoding/binary"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"decoysplice/internal/base/netio"
	"decoysplice/internal/cluster/commit"
)

const (
	// standbyCount is the number of proxies over which an owner spreads its sessions, and so a takeover's load.
	standbyCount = 3
	// replacementDelay is how long a standby is unusable before the next peer takes its place.
	replacementDelay = time.Second
	// inlineBatchSize is the largest batch that the caller of Node.SendCommits sends.
	inlineBatchSize = smallFrameSize
	redialInterval  = 200 * time.Millisecond
	dialTimeout     = 2 * time.Second
)

// peerLink is a peer that is, or should be, one of the standbys.
type peerLink struct {
	// channel is nil without a connection.
	channel              *commit.Channel
	usableTime, dialTime time.Time
}

// maintainLinksLocked connects to the first peers that are usable, and to those before them.
func (n *Node) maintainLinksLocked() {
	now, usableCount, linkedCount := time.Now(), 0, 0
	for _, peer := range n.peers {
		if usableCount == standbyCount || peer.IsLocal && usableCount > 0 {
			break
		}
		link := n.links[peer]
		if linkedCount++; link == nil {
			link = &peerLink{usableTime: now}
			n.links[peer] = link
		}
		if link.channel != nil && link.channel.IsUsable() {
			link.usableTime = now
		} else if link.channel == nil && now.After(link.dialTime) {
			link.dialTime = now.Add(2 * dialTimeout)
			go n.runLink(peer, link)
		}
		if now.Sub(link.usableTime) < replacementDelay {
			usableCount++
		}
	}
	for peer, link := range n.links {
		if !slices.Contains(n.peers[:linkedCount], peer) {
			if delete(n.links, peer); link.channel != nil {
				link.channel.Retire()
			}
		}
	}
}

func (n *Node) dialStandby(address netip.AddrPort) (net.Conn, *payloadConn, error) {
	ctx, cancel := context.WithTimeout(n.ctx, dialTimeout)
	defer cancel()
	conn, err := n.options.DialPayloads(ctx, address)
	if err != nil {
		return nil, nil, err
	}
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	payloads, err := openPayloadConn(conn)
	if err != nil {
		return nil, nil, err
	}
	batchConn, err := n.options.DialPeer(ctx, address)
	if err != nil {
		payloads.closeSocket()
	}
	return batchConn, payloads, err
}

func (n *Node) runLink(peer Peer, link *peerLink) {
	if conn, payloads, err := n.dialStandby(peer.Address); err == nil {
		o := &outbound{node: n, conn: frameConn{Conn: conn}, payloads: payloads, wakeups: make(chan struct{}, 1), closed: make(chan struct{})}
		o.writeMutex.Lock() // writeBatches unlocks it after the hello.
		n.mutex.Lock()
		o.channel = n.sender.AddChannel(o, payloads.streamID)
		if link.channel = o.channel; n.links[peer] != link {
			o.channel.Retire()
		}
		n.mutex.Unlock()
		defer payloads.closeSocket()
		go o.writeBatches()
		go o.writeChunks()
		go o.readChunkAcks()
		slog.Info("the connection to a standby has ended", "standby", peer.Name, "cause", o.readAcks(&o.conn, o.channel.HandleAck))
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	link.channel, link.dialTime = nil, time.Now().Add(redialInterval)
}

// outbound is the connection to a standby. It implements commit.ChannelEffects.
type outbound struct {
	node            *Node
	conn            frameConn
	payloads        *payloadConn
	channel         *commit.Channel
	wakeups, closed chan struct{}
	// writeMutex is held from taking a batch until its write. It is taken before the node's, or without waiting.
	writeMutex sync.Mutex
	// unsent is a batch that was taken and is not written yet.
	unsent []byte
}

func (o *outbound) Wake() {
	if o.node.isCommitting {
		o.node.dueOutbounds = append(o.node.dueOutbounds, o)
	} else {
		o.wakeWriter()
	}
}

// unlockAndSend releases the node's mutex. It sends a small batch itself, which saves the wakeup of a goroutine.
func (o *outbound) unlockAndSend() {
	if o.channel.GetBatchSize() > inlineBatchSize || !o.writeMutex.TryLock() {
		o.node.mutex.Unlock()
		o.wakeWriter()
		return
	}
	defer o.writeMutex.Unlock()
	isIdle := len(o.unsent) == 0
	if isIdle {
		o.takeBatchLocked()
	}
	o.node.mutex.Unlock()
	if !isIdle || !o.trySendBatch() {
		o.wakeWriter()
	}
}

func (o *outbound) wakeWriter() { signalWakeup(o.wakeups) }

func signalWakeup(wakeups chan<- struct{}) {
	select {
	case wakeups <- struct{}{}:
	default:
	}
}

func (o *outbound) Close() { close(o.closed) }

// writeBatches leaves the report of a failure to readAcks.
func (o *outbound) writeBatches() {
	go func() {
		select {
		case <-o.closed:
		case <-o.node.ctx.Done():
		}
		o.conn.closeSocket()
	}()
	defer o.conn.closeSocket()
	err := o.conn.writeFrame(o.node.options.Hello)
	for o.writeMutex.Unlock(); err == nil; {
		select {
		case <-o.closed:
			return
		case <-o.wakeups:
			err = o.sendBatches()
		}
	}
}

func (o *outbound) takeBatchLocked() {
	if o.unsent = o.channel.TakeBatch(recycleBuffer(o.unsent)); len(o.unsent) > 0 {
		o.unsent = binary.LittleEndian.AppendUint64(o.unsent, o.node.options.GetMark())
	}
}

// sendBatches sends what trySendBatch has left, and then the next batch.
func (o *outbound) sendBatches() error {
	o.writeMutex.Lock()
	defer o.writeMutex.Unlock()
	if err := o.sendBatch(); err != nil {
		return err
	}
	o.node.mutex.Lock()
	o.takeBatchLocked()
	o.node.mutex.Unlock()
	return o.sendBatch()
}

func (o *outbound) sendBatch() error {
	batch := o.unsent
	if o.unsent = o.unsent[:0]; len(batch) == 0 {
		return netio.Uncork(o.conn.Conn)
	}
	return o.conn.writeFrame(batch)
}

// trySendBatch reports whether it has sent all of unsent.
func (o *outbound) trySendBatch() bool {
	if len(o.unsent) == 0 || !netio.TryCork(o.conn.Conn, len(o.unsent)) {
		return false
	}
	err := o.conn.bufferFrame(o.unsent)
	o.unsent = o.unsent[:0]
	return err == nil && netio.TryUncork(o.conn.Conn)
}

func (o *outbound) readAcks(conn *frameConn, handleAck func([]byte) error) error {
	for {
		ack, err := conn.readFrame()
		o.node.mutex.Lock()
		if err == nil {
			err = handleAck(ack)
		}
		if err != nil {
			o.channel.HandleDisconnect()
		}
		if o.node.unlockAndNotify(); err != nil {
			return err
		}
	}
}
