package standby

import (
	"context"
	"encoding/binary"
	"log/slog"
	"slices"
	"time"

	"decoysplice/internal/cluster/commit"
)

const (
	// standbyCount is the number of proxies over which an owner spreads its sessions, and so a takeover's load.
	standbyCount = 3
	// replacementDelay is how long a standby is unusable before the next peer takes its place.
	replacementDelay = time.Second
	redialInterval   = 200 * time.Millisecond
	dialTimeout      = 2 * time.Second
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

func (n *Node) runLink(peer Peer, link *peerLink) {
	ctx, cancel := context.WithTimeout(n.ctx, dialTimeout)
	conn, err := n.options.DialPeer(ctx, peer.Address)
	cancel()
	if err == nil {
		o := &outbound{node: n, conn: frameConn{Conn: conn}, wakeups: make(chan struct{}, 1), closed: make(chan struct{})}
		n.mutex.Lock()
		o.channel = n.sender.AddChannel(o)
		if link.channel = o.channel; n.links[peer] != link {
			o.channel.Retire()
		}
		n.mutex.Unlock()
		go o.writeBatches()
		slog.Info("the connection to a standby has ended", "standby", peer.Name, "cause", o.readAcks())
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	link.channel, link.dialTime = nil, time.Now().Add(redialInterval)
}

// outbound is the connection to a standby. It implements commit.ChannelEffects.
type outbound struct {
	node            *Node
	conn            frameConn
	channel         *commit.Channel
	wakeups, closed chan struct{}
}

func (o *outbound) Wake() {
	select {
	case o.wakeups <- struct{}{}:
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
	var batch []byte
	for err := o.conn.writeFrame(o.node.options.Hello); err == nil; {
		select {
		case <-o.closed:
			return
		case <-o.wakeups:
		}
		o.node.mutex.Lock()
		batch = o.channel.TakeBatch(recycleBuffer(batch))
		if o.node.unlockAndNotify(); len(batch) > 0 {
			batch = binary.LittleEndian.AppendUint64(batch, o.node.options.GetMark())
			err = o.conn.writeFrame(batch)
		}
	}
}

func (o *outbound) readAcks() error {
	for {
		ack, err := o.conn.readFrame()
		o.node.mutex.Lock()
		if err == nil {
			err = o.channel.HandleAck(ack)
		}
		if err != nil {
			o.channel.HandleDisconnect()
		}
		if o.node.unlockAndNotify(); err != nil {
			return err
		}
	}
}
