package writer

import (
	"net/netip"

	"decoysplice/internal/capture/record"
)

// maxRecentSize bounds the records that a Position carries.
const maxRecentSize = 32 << 10

// recentRecords has copies of a stream's latest small records, until they are durable.
type recentRecords struct {
	isEnabled bool
	// encoded has the records after requiredSequence that are not durable.
	encoded          []byte
	requiredSequence uint64
}

func (r *recentRecords) addRecord(entry record.Record, suffix []byte, lane record.Lane) {
	if r.isEnabled && lane == record.Interactive && len(r.encoded)+len(entry.Payload)+len(suffix) <= maxRecentSize {
		r.encoded = record.Append(r.encoded, entry, suffix...)
	} else {
		r.encoded, r.requiredSequence = nil, entry.Sequence
	}
}

// discardRecords changes no byte that a Position may share.
func (r *recentRecords) discardRecords(isDurable func(sequence uint64) bool) {
	for len(r.encoded) > 0 {
		entry, rest, _ := record.Decode(r.encoded) // addRecord has encoded it.
		if !isDurable(entry.Sequence) {
			return
		}
		r.encoded = rest
	}
	r.encoded = nil
}

// KeepRecentRecords makes later positions carry the small records that are not durable.
func (s *Stream) KeepRecentRecords() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.recent.isEnabled = true
}

// Position is where a stream continues on another Writer.
type Position struct {
	LastSequence uint64
	Epoch        uint16
	// RequiredSequence, unless it is 0, must be durable before the position is used.
	RequiredSequence uint64
	// records ends at LastSequence, and has all others that may not be durable.
	records []byte
	// batchNumber is that of the last batch with one of records.
	batchNumber uint64
	window      wireWindow
}

// GetDurableMark returns a number that only rises, for Position.OmitDurableRecords.
func (w *Writer) GetDurableMark() uint64 {
	l := w.lanes[record.Interactive]
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.unfinishedNumbers) > 0 {
		return l.unfinishedNumbers[0] - 1
	}
	return l.batchCount
}

// OmitDurableRecords takes a result of GetDurableMark from the position's writer. The next writer
// would otherwise repeat the last exchange of an idle session, and readers would retract the original.
func (p *Position) OmitDurableRecords(mark uint64) {
	if p.batchNumber <= mark {
		p.records = nil
	}
}

// GetPosition returns the position after the last record.
func (s *Stream) GetPosition() Position {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	position := Position{LastSequence: s.lastSequence, Epoch: s.epoch, records: s.recent.encoded, window: s.window}
	if !s.isDurableLocked(s.recent.requiredSequence) {
		position.RequiredSequence = s.recent.requiredSequence
	}
	for _, pending := range s.pending {
		if pending.batch.lane.id == record.Interactive {
			position.batchNumber = pending.batch.number
		}
	}
	// An input that began in these bytes is stored whole, and not as a reference.
	position.window.data, position.window.buffer = nil, nil
	return position
}

// PrepareStream returns the stream of a session from source that an earlier writer has left at position. It writes
// nothing before resume is called, which must precede any append. position.Epoch must exceed that of the earlier writer.
func (w *Writer) PrepareStream(id record.SessionID, source netip.Addr, position Position) (_ *Stream, resume func(), _ error) {
	var entries []record.Record
	for encoded := position.records; len(encoded) > 0; {
		entry, rest, err := record.Decode(encoded)
		if err != nil {
			return nil, nil, err
		}
		entries, encoded = append(entries, entry), rest
	}
	s := w.OpenStream(id)
	s.lastSequence, s.window, s.source = position.LastSequence-uint64(len(entries)), position.window, w.throttle.acquireSource(source)
	s.epoch, s.recent.isEnabled = position.Epoch, true
	return s, func() { s.repeatRecords(entries) }, nil
}

// repeatRecords puts originals into one batch, which is stored whole or not at all. Readers ignore
// the earlier writer's records from the first repetition on, and their bytes may be acknowledged.
func (s *Stream) repeatRecords(originals []record.Record) {
	if len(originals) == 0 {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	repeats := make([]record.Record, len(originals))
	for index, original := range originals {
		repeats[index] = s.startRecordLocked(original.Time, original.Type, original.Payload, record.HeaderSize+len(original.Payload))
	}
	target := s.writer.lanes[record.Interactive].appendRecords(s, nil, repeats...)
	for _, repeat := range repeats {
		s.trackRecordLocked(target, repeat, nil)
	}
}
