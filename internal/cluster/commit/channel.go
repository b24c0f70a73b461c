package commit

import (
	"slices"
	"time"
)

// ChannelEffects is the owner's two connections to a standby.
type ChannelEffects interface {
	// Wake must lead to a call of Channel.TakeBatch.
	Wake()
	// WakeChunks must lead to calls of Channel.TakeChunk, until that returns nothing.
	WakeChunks()
	// Close is the last call.
	Close()
}

// batchEntry is a batch that is not acknowledged.
type batchEntry struct {
	startTime time.Duration
	size      int
}

// unconfirmedEntry is a commit that waits for the acknowledgement of batch.
type unconfirmedEntry struct {
	session       *Session
	batch, number uint64
	isAdoptable   bool
}

// Channel is the owner's end of an ordered, reliable connection to one standby.
type Channel struct {
	sender  *Sender
	effects ChannelEffects
	termState
	payloadStream
	delayEstimate
	// availability is that of the latest acknowledgement.
	availability Availability

	// buffer has the batch after sentBatch, unless it is empty.
	buffer                []byte
	sentBatch, ackedBatch uint64
	// batches has those after ackedBatch, including buffer.
	batches       []batchEntry
	sentSize      int
	lastBatchTime time.Duration
	unconfirmed   []unconfirmedEntry

	sessions         sessionSet
	lastReplicaIndex uint64
	transfers        map[uint64]*transfer
	copyQueue        []*remoteReplica
	readCount        int
	// incomingCount counts the sessions that are moving here, and switchCount those of them with isSwitching.
	incomingCount, switchCount int
	// hasMoves is set if any of sessions may be moving.
	hasMoves bool
}

// AddChannel starts the replication to a standby, which has a PayloadStore with streamID.
func (s *Sender) AddChannel(effects ChannelEffects, streamID uint64) *Channel {
	c := &Channel{sender: s, effects: effects, transfers: map[uint64]*transfer{}}
	s.channels = append(s.channels, c)
	c.appendRecord(recordPayloadStream, streamID)
	return c
}

func (c *Channel) startBatch() {
	if len(c.buffer) == 0 {
		c.buffer = appendNumbers(c.buffer, uint64((c.sender.getTakeoverTimeout()+c.getAllowance())/TickInterval))
		c.batches, c.lastBatchTime = append(c.batches, batchEntry{startTime: c.sender.now}), c.sender.now
		if c.connection != connectionClosed {
			c.effects.Wake()
		}
	}
}

func (c *Channel) appendRecord(fields ...uint64) {
	c.startBatch()
	c.buffer = appendNumbers(c.buffer, fields...)
}

func (c *Channel) appendRecords(records []byte) {
	c.startBatch()
	c.buffer = append(c.buffer, records...)
}

func (c *Channel) appendUnconfirmed(entry unconfirmedEntry) {
	c.startBatch()
	entry.batch = c.sentBatch + 1
	c.unconfirmed = append(c.unconfirmed, entry)
}

func (c *Channel) getBacklogSize() int { return c.sentSize + len(c.buffer) }

// GetBatchSize returns the size of the next batch so far.
func (c *Channel) GetBatchSize() int { return len(c.buffer) }

// TakeBatch returns the next batch, which is empty if there is nothing to send.
// The channel takes the memory of spare in exchange.
func (c *Channel) TakeBatch(spare []byte) (batch []byte) {
	if c.connection == connectionClosed {
		return spare[:0]
	}
	c.continueCopies()
	batch, c.buffer = c.buffer, spare[:0]
	if len(batch) > 0 {
		c.sentBatch++
		c.sentSize += len(batch)
		c.batches[len(c.batches)-1].size = len(batch)
	}
	return batch
}

// HandleAck takes a result of Receiver.TakeAck. After an error, the caller disconnects.
func (c *Channel) HandleAck(ack []byte) error {
	input := reader{data: ack}
	batch, availability := input.readNumber(), Availability(input.readNumber())
	if input.err != nil || batch < c.ackedBatch || batch > c.sentBatch {
		return errMalformed
	}
	if c.connection == connectionClosed {
		return nil
	}
	if c.availability = availability; batch > c.ackedBatch {
		c.observeAck(batch)
	}
	for _, entry := range c.batches[:batch-c.ackedBatch] {
		c.sentSize -= entry.size
	}
	c.batches, c.ackedBatch = slices.Delete(c.batches, 0, int(batch-c.ackedBatch)), batch
	c.confirmEntries(batch)
	for input.hasData() {
		final := Vote{Ballot: input.readNumber(), Side: Side(input.readNumber()), Batch: input.readNumber(), IsFinal: true}
		if open := c.findBallot(final.Ballot); open != nil && input.err == nil {
			open.final = final
			c.applyResult(open)
		}
	}
	c.pruneTerms()
	c.continueCopies()
	return input.err
}

// confirmEntries confirms the commits up to batch.
func (c *Channel) confirmEntries(batch uint64) {
	count := 0
	for ; count < len(c.unconfirmed) && c.unconfirmed[count].batch <= batch; count++ {
		entry := c.unconfirmed[count]
		if entry.session.pendingCount--; entry.session.phase != sessionEnded {
			entry.session.confirmEntry(entry)
		}
	}
	c.unconfirmed = slices.Delete(c.unconfirmed, 0, count)
}
