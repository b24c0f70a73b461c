package standby

import (
	"encoding/binary"
	"math/rand/v2"
	"net"

	"decoysplice/internal/cluster/commit"
)

// On a payload connection, the owner sends the stream's id and then chunks. The standby answers each with an empty frame.

const streamIDSize = 8

// ServePayloads stores the large commits of the owner at the other end of conn, and closes that.
func (n *Node) ServePayloads(conn net.Conn) {
	frames := frameConn{Conn: conn}
	defer frames.closeSocket()
	frame, err := frames.readFrame()
	if err != nil || len(frame) != streamIDSize {
		return
	}
	streamID, store := binary.LittleEndian.Uint64(frame), commit.NewPayloadStore()
	n.payloadStores.Store(streamID, store)
	defer n.payloadStores.Delete(streamID)
	for frames.writeFrame(nil) == nil {
		if frame, err = frames.readFrame(); err != nil || store.HandleChunk(frame) != nil {
			return
		}
	}
}

func (in *inbound) FindPayloadStore(streamID uint64) *commit.PayloadStore {
	store, _ := in.node.payloadStores.Load(streamID)
	found, _ := store.(*commit.PayloadStore)
	return found
}

// payloadConn is the owner's end of a payload connection.
type payloadConn struct {
	frameConn
	streamID uint64
	wakeups  chan struct{}
}

// openPayloadConn returns once the standby has a store for conn. It closes conn after an error.
func openPayloadConn(conn net.Conn) (*payloadConn, error) {
	p := &payloadConn{frameConn: frameConn{Conn: conn}, streamID: rand.Uint64(), wakeups: make(chan struct{}, 1)}
	err := p.writeFrame(binary.LittleEndian.AppendUint64(nil, p.streamID))
	if err == nil {
		_, err = p.readFrame()
	}
	if err != nil {
		p.closeSocket()
		return nil, err
	}
	return p, nil
}

func (o *outbound) WakeChunks() { signalWakeup(o.payloads.wakeups) }

// writeChunks leaves the report of a failure to readChunkAcks.
func (o *outbound) writeChunks() {
	p := o.payloads
	defer p.closeSocket()
	for chunk := []byte(nil); ; {
		o.node.mutex.Lock()
		chunk = o.channel.TakeChunk(chunk[:0])
		o.node.mutex.Unlock()
		if len(chunk) > 0 {
			if p.writeFrame(chunk) != nil {
				return
			}
			continue
		}
		select {
		case <-o.closed:
			return
		case <-p.wakeups:
		}
	}
}

// readChunkAcks ends the whole channel after an error.
func (o *outbound) readChunkAcks() {
	_ = o.readAcks(&o.payloads.frameConn, func([]byte) error { return o.channel.HandleChunkAck() }) // runLink reports the end of the channel.
}
