package writer

import (
	"context"
	"slices"
	"sync"
	"time"

	"decoysplice/internal/base/failpoint"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
)

// A record takes the interactive lane if it is small and its stream has credit.
// All small records spend credit, so an upload in small pieces is bulk too.
const (
	maxInteractiveRecordSize   = 16 << 10
	maxInteractiveCredit       = 64 << 10
	interactiveCreditPerSecond = 128 << 10
)

// Stream is the log of one session. It is safe for concurrent use. The Append
// methods copy their argument, never block, and return the record's sequence
// number. A record is sent at once only if a caller awaits it or a later one.
type Stream struct {
	writer *Writer
	id     record.SessionID
	epoch  uint16

	// mutex guards the rest. It is taken before a lane's mutex.
	mutex        sync.Mutex
	lastSequence uint64
	// pending has one element for each batch that holds records of the stream
	// and is not durable, in the order of firstSequence.
	pending      []pendingBatch
	pendingBytes int
	// waiters is ordered by sequence, and then by arrival.
	waiters []waiter
	// dispatching is true while some goroutine runs callbacks.
	dispatching bool
	credit      float64
	creditTime  time.Time
	// source is nil before a Connect event and after Close.
	source *source
	window wireWindow
	recent recentRecords

	unchargedOutputBytes int
	outputResumeTime     time.Time
	inputTime            time.Time
}

type pendingBatch struct {
	batch         *batch
	firstSequence uint64
	byteCount     int
}

type waiter struct {
	sequence uint64
	callback func()
}

// OpenStream starts the log of the session id. Each id is opened only once.
func (w *Writer) OpenStream(id record.SessionID) *Stream {
	return &Stream{writer: w, id: id}
}

// AppendWire appends bytes as they were received from the attacker.
func (s *Stream) AppendWire(data []byte) uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.window.countWire(len(data))
	for chunk := range slices.Chunk(data, targetBatchSize/2) {
		s.appendLocked(record.Wire, chunk, nil)
	}
	return s.lastSequence
}

// AppendSegment appends the payload of one out-of-order TCP segment. offset is its
// position relative to the end of the wire bytes.
func (s *Stream) AppendSegment(offset int32, data []byte) uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.appendLocked(record.Segment, record.EncodeSegmentPrefix(offset), data)
	return s.lastSequence
}

// AppendMessage appends an input or a delivered output. A large input that
// repeats cleartext wire bytes is stored as a reference to them.
func (s *Stream) AppendMessage(direction protocol.Direction, message protocol.Message) uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if direction == protocol.Input {
		offset, found := s.window.matchInput(message.Data)
		return s.appendInputLocked(message, offset, found)
	}
	var scratch [256]byte
	return s.appendMessageLocked(record.Output, scratch[:0], message)
}

func (s *Stream) appendMessageLocked(recordType record.Type, prefix []byte, message protocol.Message) uint64 {
	// Data ends the encoding, so it can be copied straight into the batch.
	data := message.Data
	if message.Data = nil; recordType == record.InputReference {
		data = nil
	}
	s.appendLocked(recordType, protocol.AppendMessage(prefix, message), data)
	return s.lastSequence
}

// AppendEvent appends details. An event that exceeds record.MaxPayloadSize is
// replaced by an event.Refusal that says so.
func (s *Stream) AppendEvent(details event.Event) uint64 {
	payload, err := record.EncodeEvent(details)
	if err != nil {
		return s.AppendEvent(event.Refusal{Request: "capture event", Detail: err.Error()})
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if connect, ok := details.(event.Connect); ok && s.source == nil {
		s.source = s.writer.throttle.acquireSource(connect.Source.Addr())
	}
	if _, ok := details.(event.Secret); ok {
		s.window.discardData()
		s.window.isEncrypted = true
	}
	s.appendLocked(record.Event, payload, nil)
	return s.lastSequence
}

func (s *Stream) appendLocked(recordType record.Type, payload, suffix []byte) {
	now, size := time.Now(), record.HeaderSize+len(payload)+len(suffix)
	entry := s.startRecordLocked(now, recordType, payload, size)
	target := s.writer.lanes[s.selectLaneLocked(recordType, size, now)].appendRecords(s, suffix, entry)
	s.trackRecordLocked(target, entry, suffix)
}

// startRecordLocked assigns the next sequence number, and charges size.
func (s *Stream) startRecordLocked(now time.Time, recordType record.Type, payload []byte, size int) record.Record {
	s.lastSequence++
	s.pendingBytes += size
	s.writer.backlogBytes.Add(int64(size))
	s.writer.throttle.addUsage(s.source, size, now)
	if recordType == record.Output {
		s.chargeOutputLocked(size, now)
	}
	if recordType == record.Input {
		s.exemptReplyLocked(now)
	}
	return record.Record{Session: s.id, Sequence: s.lastSequence, Epoch: s.epoch, Time: now, Type: recordType, Payload: payload}
}

// trackRecordLocked makes entry pending until target is durable.
func (s *Stream) trackRecordLocked(target *batch, entry record.Record, suffix []byte) {
	size := record.HeaderSize + len(entry.Payload) + len(suffix)
	s.recent.addRecord(entry, suffix, target.lane.id)
	if index := s.findPendingLocked(target); index >= 0 {
		s.pending[index].byteCount += size
		return
	}
	s.pending = append(s.pending, pendingBatch{batch: target, firstSequence: entry.Sequence, byteCount: size})
}

func (s *Stream) selectLaneLocked(recordType record.Type, size int, now time.Time) record.Lane {
	if size > maxInteractiveRecordSize {
		return record.Bulk
	}
	credit := min(s.credit+now.Sub(s.creditTime).Seconds()*interactiveCreditPerSecond, maxInteractiveCredit)
	s.credit, s.creditTime = max(credit-float64(size), 0), now
	// Events stay out of bulk segments, so that listing sessions can skip those.
	if recordType == record.Event || float64(size) <= credit && !s.hasOpenBulkBatchLocked() {
		return record.Interactive
	}
	return record.Bulk
}

// hasOpenBulkBatchLocked reports whether a new record would have to wait for a
// bulk batch that it can still join, which saves a sync of its own.
func (s *Stream) hasOpenBulkBatchLocked() bool {
	return slices.ContainsFunc(s.pending, func(pending pendingBatch) bool {
		return pending.batch.lane.id == record.Bulk && !pending.batch.submitted.Load()
	})
}

func (s *Stream) findPendingLocked(target *batch) int {
	return slices.IndexFunc(s.pending, func(pending pendingBatch) bool { return pending.batch == target })
}

func (s *Stream) isDurableLocked(sequence uint64) bool {
	if len(s.pending) == 0 {
		return sequence <= s.lastSequence
	}
	return sequence < s.pending[0].firstSequence
}

// WaitDurable waits until the record sequence and all earlier records of the
// stream are synced on two machines.
func (s *Stream) WaitDurable(ctx context.Context, sequence uint64) error {
	s.mutex.Lock()
	durable := s.isDurableLocked(sequence)
	s.mutex.Unlock()
	if durable {
		return nil
	}
	done := make(chan struct{})
	s.NotifyDurable(sequence, func() { close(done) })
	return s.writer.waitClosed(ctx, done)
}

// NotifyDurable calls callback when WaitDurable would return nil. A stream's
// callbacks run one at a time, ordered by sequence and then by registration.
// They must not block, and may run inside a call of NotifyDurable.
func (s *Stream) NotifyDurable(sequence uint64, callback func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.startFlushLocked(sequence)
	s.addWaiterLocked(sequence, callback)
}

// WatchDurable is NotifyDurable without starting a flush.
func (s *Stream) WatchDurable(sequence uint64, callback func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.addWaiterLocked(sequence, callback)
}

func (s *Stream) addWaiterLocked(sequence uint64, callback func()) {
	index := len(s.waiters)
	for index > 0 && s.waiters[index-1].sequence > sequence {
		index--
	}
	s.waiters = slices.Insert(s.waiters, index, waiter{sequence, callback})
	s.dispatchLocked()
}

// StartFlush sends the appended records without waiting for them, so that
// their sync overlaps with the decoy's work.
func (s *Stream) StartFlush() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.startFlushLocked(s.lastSequence)
}

// ScheduleFlush is StartFlush after a short delay, in which the reply to an
// input can join the input's batch. One sync then covers both.
func (s *Stream) ScheduleFlush() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, pending := range s.pending {
		if !pending.batch.isDueSoon.Swap(true) && !pending.batch.due.Load() {
			signal(pending.batch.lane.wakeup)
		}
	}
}

// Expedite is StartFlush for the rare records whose delay matters most. They
// wait for no other session's, and go to three nodes.
func (s *Stream) Expedite() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, pending := range s.pending {
		pending.batch.urgent.Store(true)
		signal(pending.batch.lane.wakeup)
	}
}

func (s *Stream) startFlushLocked(sequence uint64) {
	for _, pending := range s.pending {
		if pending.firstSequence <= sequence && !pending.batch.due.Swap(true) {
			signal(pending.batch.lane.wakeup)
		}
	}
}

// dispatchLocked runs the callbacks that are due. It unlocks around each one.
func (s *Stream) dispatchLocked() {
	if s.dispatching {
		return
	}
	s.dispatching = true
	for len(s.waiters) > 0 && s.isDurableLocked(s.waiters[0].sequence) {
		callback := s.waiters[0].callback
		s.waiters[0] = waiter{}
		if len(s.waiters) == 1 {
			s.waiters = s.waiters[:0] // The usual case keeps its capacity.
		} else {
			s.waiters = s.waiters[1:]
		}
		s.mutex.Unlock()
		callback()
		s.mutex.Lock()
	}
	s.dispatching = false
}

func (s *Stream) completeBatch(durable *batch) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index := s.findPendingLocked(durable)
	s.pendingBytes -= s.pending[index].byteCount
	s.pending = slices.Delete(s.pending, index, index+1)
	s.recent.discardRecords(s.isDurableLocked)
	s.dispatchLocked()
}

// WaitCapacity waits until the stream may append more. Callers use it before
// each read from the attacker or the decoy, which is what bounds the writer's
// memory. When disks are nearly full, it also slows the heaviest sources.
func (s *Stream) WaitCapacity(ctx context.Context) error {
	for {
		limit := streamBacklogLimit
		if s.writer.backlogBytes.Load() >= failpoint.Override[int64]("soft-backlog-limit", softBacklogLimit) {
			limit = reducedStreamBacklogLimit
		}
		s.mutex.Lock()
		source, awaited := s.source, uint64(0)
		if s.pendingBytes >= limit {
			awaited = s.pending[0].firstSequence
		}
		s.mutex.Unlock()
		if awaited == 0 {
			if err := s.writer.waitForSource(ctx, source); err != nil {
				return err
			}
			return s.WaitMemory(ctx)
		}
		if err := s.WaitDurable(ctx, awaited); err != nil {
			return err
		}
	}
}

// WaitMemory waits until the writer's total backlog is below its limit. It
// replaces WaitCapacity for bytes that a receive window already bounds.
func (s *Stream) WaitMemory(ctx context.Context) error {
	return s.writer.waitBacklogBelow(ctx, hardBacklogLimit)
}

// Close releases the stream. Its records still become durable, and its
// callbacks are still called.
func (s *Stream) Close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.source != nil {
		s.writer.throttle.releaseSource(s.source)
		s.source = nil
	}
}
