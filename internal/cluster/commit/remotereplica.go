package commit

import "slices"

// maxCopyQueueLength is the length of a queue from which a replica without a state gets its log by LogRequests.
const maxCopyQueueLength = 4

// replicaPosition describes a replica after some of its records.
type replicaPosition struct {
	// index names the replica in the channel's records. It is 0 before recordStart.
	index  uint64
	logEnd int64
	// logGeneration is the session's at the last record.
	logGeneration uint64
}

// queuedRecords are those of one commit or LogRequest. They enter a batch together, and only once the standby has their payload.
type queuedRecords struct {
	replica *remoteReplica
	// start is the position before them.
	start replicaPosition
	// Small records are in data, and others in payload.
	data    []byte
	payload *payload
	// entry has no session unless a commit waits for the records.
	entry unconfirmedEntry
	// isCopy counts them in the channel's readCount.
	isCopy bool
}

// remoteReplica is the owner's view of a session's replica on one standby. Its append methods
// collect records in Sender.records, and submitRecords must follow them.
type remoteReplica struct {
	session *Session
	// channel is nil once the replica is given up, and for a session without a standby.
	channel *Channel
	// replicaPosition and isCurrent include queue.
	replicaPosition
	// isCurrent is set if the records add up to the session's state, and that is not empty.
	isCurrent bool
	// isCopying is set while the replica is in its channel's copy queue, or reads its log.
	isCopying bool
	// queue has no state while the channel is asynchronous. A later term could otherwise begin
	// before a confirmed commit.
	queue []*queuedRecords
}

func (r *remoteReplica) appendRecord(kind uint64, fields ...uint64) {
	sender := r.session.sender
	if r.index == 0 {
		r.channel.lastReplicaIndex++
		r.index = r.channel.lastReplicaIndex
		sender.records = appendBytes(appendNumbers(sender.records, recordStart, r.index, uint64(r.session.epoch)), []byte(r.session.id))
	}
	sender.records = appendNumbers(appendNumbers(sender.records, kind, r.index), fields...)
}

func (r *remoteReplica) appendEnd() {
	if r.index != 0 {
		r.appendRecord(recordEnd)
	}
	r.replicaPosition, r.isCurrent = replicaPosition{logGeneration: r.session.logGeneration}, false
}

func (r *remoteReplica) appendLog(data []byte, end int64) {
	if r.logEnd = end; len(data) > 0 {
		r.appendRecord(recordLog)
		r.session.sender.records = appendBytes(r.session.sender.records, data)
	}
}

// appendState must precede the change of the session's state and attachments.
func (r *remoteReplica) appendState(state []byte, attachments []Attachment) {
	if !r.isCurrent && len(state) == 0 {
		return
	}
	sender, base, sentAttachments := r.session.sender, r.session.state, r.session.attachments
	if !r.isCurrent {
		base, sentAttachments = nil, nil
	}
	r.appendRecord(recordState)
	sender.scratch = appendDifference(sender.scratch[:0], base, state)
	sender.records = appendAttachments(appendBytes(sender.records, sender.scratch), sentAttachments, attachments)
	r.isCurrent = len(state) > 0
}

// sendCommit gives only the session's own standby the state.
func (r *remoteReplica) sendCommit(commit Commit) {
	s, c, start := r.session, r.channel, r.replicaPosition
	canSend := r.isCurrent || c.state != channelAsynchronous && len(r.queue) < maxCopyQueueLength
	if r.logGeneration != s.logGeneration {
		r.appendEnd()
	}
	if canSend && commit.LogStart == r.logEnd {
		r.appendLog(commit.Log, commit.LogEnd)
	}
	if canSend && r == s.replica && (r.logEnd == commit.LogEnd || commit.IsLogOptional) {
		r.appendState(commit.State, commit.Attachments)
	} else {
		r.appendState(nil, nil)
	}
	if c.state == channelAsynchronous && c.needsPayload(len(s.sender.records)) {
		// Nothing would slow the session to the speed of its standby. A copy follows in the next term.
		s.sender.records, r.replicaPosition = s.sender.records[:0], start
		r.withdrawState()
		return
	}
	r.submitRecords(start)
}

// submitRecords returns nil unless it has queued the records. start is the position before them.
func (r *remoteReplica) submitRecords(start replicaPosition) (queued *queuedRecords) {
	c, sender := r.channel, r.session.sender
	records := sender.records
	sender.records = records[:0]
	switch {
	case len(records) == 0:
		return nil
	case c.needsPayload(len(records)):
		queued = &queuedRecords{replica: r, start: start}
		queued.payload, sender.records = c.addPayload(queued, records), allocatePayloadBuffer()
	case len(r.queue) > 0:
		queued = &queuedRecords{replica: r, start: start, data: slices.Clone(records)}
	default:
		c.appendRecords(records)
		return nil
	}
	r.queue = append(r.queue, queued)
	return queued
}

// flushQueue moves the records that no longer wait for a payload into the next batch.
func (r *remoteReplica) flushQueue() {
	c, count := r.channel, 0
	for _, queued := range r.queue {
		if queued.payload != nil && !queued.payload.isAcknowledged {
			break
		}
		if queued.payload == nil {
			c.appendRecords(queued.data)
		} else {
			c.appendRecord(recordPayload, queued.payload.id)
		}
		if count++; queued.entry.session != nil {
			c.appendUnconfirmed(queued.entry)
		}
		if queued.isCopy {
			c.readCount--
		}
	}
	if r.queue = slices.Delete(r.queue, 0, count); len(r.queue) == 0 {
		r.finishCopy()
	}
}

// discardQueue returns to the position before the queue. The caller must end the replica
// or withdraw its state, and then await the standby, in place of the queue's entries.
func (r *remoteReplica) discardQueue() {
	if len(r.queue) > 0 {
		r.replicaPosition = r.queue[0].start
	}
	for _, queued := range r.queue {
		if queued.payload != nil {
			r.channel.cancelPayload(queued.payload)
		}
		if queued.entry.session != nil {
			r.session.pendingCount--
		}
		if queued.isCopy {
			r.channel.readCount--
		}
	}
	r.queue = nil
}

// withdrawState makes the replica unadoptable from the next batch on. It keeps the log that has been sent.
func (r *remoteReplica) withdrawState() {
	r.discardQueue()
	if r.index == 0 || r.logGeneration != r.session.logGeneration {
		r.appendEnd()
	} else {
		r.isCurrent = true // The standby may have a state.
		r.appendState(nil, nil)
	}
	r.submitRecords(r.replicaPosition)
}

// end discards the replica with the next batch. It reports whether the standby may be able to adopt it until then.
func (r *remoteReplica) end() (mayHaveState bool) {
	if r.channel == nil {
		return false
	}
	mayHaveState = r.isCurrent || len(r.queue) > 0
	r.discardQueue()
	r.appendEnd()
	r.submitRecords(r.replicaPosition)
	return mayHaveState
}
