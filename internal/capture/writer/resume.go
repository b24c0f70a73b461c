package writer

import (
	"net/netip"

	"decoysplice/internal/capture/record"
)

// Position is where a stream continues on another Writer.
type Position struct {
	LastSequence uint64
	Epoch        uint16
	// IsDurable is set if all records up to LastSequence are.
	IsDurable bool
	IsClosed  bool
	window    wireWindow
}

// GetPosition returns the position after the last record.
func (s *Stream) GetPosition() Position {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	position := Position{LastSequence: s.lastSequence, Epoch: s.epoch, IsDurable: len(s.pending) == 0, IsClosed: s.source == nil, window: s.window}
	// An input that began in these bytes is stored whole, and not as a reference.
	position.window.data, position.window.buffer = nil, nil
	return position
}

// ResumeStream continues the stream of a session from source. All records up to
// position must be durable, and position.Epoch must exceed that of
// the earlier writer.
func (w *Writer) ResumeStream(id record.SessionID, source netip.Addr, position Position) *Stream {
	stream := w.OpenStream(id)
	stream.lastSequence, stream.window, stream.source = position.LastSequence, position.window, w.throttle.acquireSource(source)
	stream.epoch = position.Epoch
	return stream
}
