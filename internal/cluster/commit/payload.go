package commit

import (
	"slices"
	"sync"
	"time"
)

// Large records travel as a payload on a channel's second connection, in chunks that alternate between
// payloads. A batch names a payload once the standby has acknowledged all of it. That connection
// therefore has no part in a ballot, and the batches stay small however much is uploaded.
const (
	// Records of up to smallRecordsSize never need a payload. Larger ones save its round trip
	// while the unacknowledged batches stay within inlineBacklogLimit.
	smallRecordsSize, inlineBacklogLimit = 16 << 10, 128 << 10
	chunkSize                            = 128 << 10
	// chunkWindow bounds the unacknowledged chunks.
	chunkWindow = 16
	// chunkTimeout disconnects a standby that acknowledges batches, but no chunk.
	chunkTimeout   = 10 * time.Second
	maxPayloadSize = 1 << 30
)

// payloadBuffers lets an upload cause no garbage collection.
var payloadBuffers = sync.Pool{New: func() any { return new([]byte) }}

func allocatePayloadBuffer() []byte { return (*payloadBuffers.Get().(*[]byte))[:0] }

func releasePayloadBuffer(buffer []byte) { payloadBuffers.Put(&buffer) }

type payload struct {
	id uint64
	// records is nil after cancelPayload.
	records *queuedRecords
	// data is nil once it is sent or cancelled.
	data           []byte
	sentSize       int
	isAcknowledged bool
}

// payloadStream is the owner's end of a channel's second connection.
type payloadStream struct {
	lastPayloadID uint64
	// unsentPayloads have a chunk or a cancellation to send.
	unsentPayloads []*payload
	// sentChunks has an element for each unacknowledged chunk, which is nil unless that completes a payload.
	sentChunks []*payload
	// chunkTime is when the wait for the next acknowledgement began.
	chunkTime time.Duration
}

func (c *Channel) needsPayload(size int) bool {
	return size > smallRecordsSize && c.getBacklogSize()+size > inlineBacklogLimit
}

// addPayload takes the memory of data.
func (c *Channel) addPayload(records *queuedRecords, data []byte) *payload {
	c.lastPayloadID++
	added := &payload{id: c.lastPayloadID, records: records, data: data}
	c.queuePayload(added)
	return added
}

func (c *Channel) queuePayload(unsent *payload) {
	if c.unsentPayloads = append(c.unsentPayloads, unsent); c.connection != connectionClosed {
		c.effects.WakeChunks()
	}
}

func (c *Channel) cancelPayload(cancelled *payload) {
	if cancelled.data == nil {
		c.queuePayload(cancelled)
	}
	cancelled.records, cancelled.data = nil, nil
}

// TakeChunk appends the next chunk to buffer, or nothing if none can be sent now.
func (c *Channel) TakeChunk(buffer []byte) []byte {
	if len(c.unsentPayloads) == 0 || len(c.sentChunks) >= chunkWindow || c.connection == connectionClosed {
		return buffer
	}
	next := c.unsentPayloads[0]
	c.unsentPayloads[0], c.unsentPayloads = nil, c.unsentPayloads[1:]
	if len(c.sentChunks) == 0 {
		c.chunkTime = c.sender.now
	}
	buffer, c.sentChunks = appendNumbers(buffer, next.id, uint64(len(next.data))), append(c.sentChunks, nil)
	if next.data == nil {
		return buffer
	}
	end := min(next.sentSize+chunkSize, len(next.data))
	if buffer, next.sentSize = append(buffer, next.data[next.sentSize:end]...), end; end < len(next.data) {
		c.unsentPayloads = append(c.unsentPayloads, next)
	} else {
		releasePayloadBuffer(next.data)
		next.data, c.sentChunks[len(c.sentChunks)-1] = nil, next
	}
	return buffer
}

// HandleChunkAck reports that the standby has stored the oldest unacknowledged chunk. After an error, the caller disconnects.
func (c *Channel) HandleChunkAck() error {
	if len(c.sentChunks) == 0 {
		return errMalformed
	}
	completed := c.sentChunks[0]
	c.sentChunks, c.chunkTime = slices.Delete(c.sentChunks, 0, 1), c.sender.now
	if c.connection == connectionClosed {
		return nil
	}
	if completed != nil && completed.records != nil {
		completed.isAcknowledged = true
		completed.records.replica.flushQueue()
	}
	if len(c.unsentPayloads) > 0 {
		c.effects.WakeChunks()
	}
	return nil
}

func (c *Channel) isPayloadStreamStalled() bool {
	return len(c.sentChunks) > 0 && c.sender.now-c.chunkTime >= max(chunkTimeout, 2*c.getReleaseTimeout())
}

// PayloadStore is the standby's end of a channel's second connection. Unlike the other types, it is safe
// for concurrent use, so that no chunk delays a batch.
type PayloadStore struct {
	mutex    sync.Mutex
	payloads map[uint64][]byte
}

// NewPayloadStore returns the store of a new connection.
func NewPayloadStore() *PayloadStore { return &PayloadStore{payloads: map[uint64][]byte{}} }

// HandleChunk copies a result of Channel.TakeChunk. The caller then acknowledges it, or disconnects after an error.
// Its calls must not be concurrent.
func (s *PayloadStore) HandleChunk(chunk []byte) error {
	input := reader{data: chunk}
	id, size := input.readNumber(), input.readNumber()
	data := s.takePayload(id)
	switch {
	case input.err != nil || size > maxPayloadSize || size > 0 && uint64(len(data)+len(input.data)) > size:
		return errMalformed
	case size == 0:
		return nil
	case data == nil:
		data = slices.Grow(allocatePayloadBuffer(), int(size))
	}
	data = append(data, input.data...)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.payloads[id] = data
	return nil
}

// takePayload returns nil for an unknown id.
func (s *PayloadStore) takePayload(id uint64) []byte {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	defer delete(s.payloads, id)
	return s.payloads[id]
}
