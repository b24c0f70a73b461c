package writer

import (
	"bytes"
	"time"

	"decoysplice/internal/base/netio"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/protocol"
)

const (
	// minReferencedSize is the length from which an input's data is stored once.
	minReferencedSize = 1 << 10
	// maxWindowSize bounds the wire bytes that a stream keeps for matching.
	maxWindowSize = protocol.MaxDataSize + 128<<10
)

// isReferable keeps commands in Input records, which consumers of an unordered
// tail can decode.
func isReferable(input protocol.Message) bool {
	return len(input.Data) >= minReferencedSize && input.Command == ""
}

// ReportRead tells the stream that the adapter has read data, the next of the
// appended wire bytes. The ACK gate appends them ahead of the adapter. Every
// read must be reported, because the offsets of references depend on it.
func (s *Stream) ReportRead(data []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.window.appendRead(data)
}

// AppendLocatedInput appends an input whose Data begins at offset in the
// session's data stream, as reported by a protocol.InputLocator.
func (s *Stream) AppendLocatedInput(input protocol.Message, offset uint64) uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.appendInputLocked(input, offset, true)
}

func (s *Stream) appendInputLocked(input protocol.Message, offset uint64, isLocated bool) uint64 {
	var scratch [256]byte
	if isLocated && isReferable(input) && !s.window.hasExceededReadAhead && time.Since(s.id.GetStartTime()) < record.MaxReferenceAge {
		s.appendMessageLocked(record.InputReference, record.AppendReference(scratch[:0], offset, input.Data), input)
	} else {
		s.appendMessageLocked(record.Input, scratch[:0], input)
	}
	for _, pending := range s.pending {
		if input.Has(protocol.Submit) && pending.batch.lane.id == record.Bulk {
			pending.batch.hasCommand.Store(true)
			signal(pending.batch.lane.wakeup)
		}
	}
	return s.lastSequence
}

// wireWindow holds the latest read bytes that no input has matched yet. It
// locates the inputs of any cleartext protocol by comparison, so a reference is
// correct whatever the adapter did.
type wireWindow struct {
	data []byte
	// buffer holds the start of a window that began with a long read.
	buffer *netio.Buffer
	// endOffset counts the bytes that were read, and wireSize those that were logged.
	endOffset, wireSize               uint64
	isEncrypted, hasExceededReadAhead bool
}

func (w *wireWindow) countWire(size int) {
	w.wireSize += uint64(size)
	w.hasExceededReadAhead = w.hasExceededReadAhead || w.wireSize-w.endOffset > record.MaxReadAhead
}

func (w *wireWindow) appendRead(data []byte) {
	w.endOffset += uint64(len(data))
	// Interactive sessions never start a window.
	if !w.isEncrypted && (w.data != nil || len(data) >= minReferencedSize) {
		if w.data == nil && len(data) >= netio.BufferSize/8 {
			w.buffer = netio.GetBuffer()
			w.data = w.buffer[:0]
		}
		w.data = append(w.data, data...)
		w.data = w.data[max(len(w.data)-maxWindowSize, 0):]
	}
}

func (w *wireWindow) discardData() {
	if w.buffer != nil {
		w.buffer.Release()
	}
	w.data, w.buffer = nil, nil
}

// matchInput returns the offset of data and discards the window up to its end.
func (w *wireWindow) matchInput(data []byte) (offset uint64, found bool) {
	index := bytes.Index(w.data, data)
	if index < 0 {
		// Discarding the window keeps the total search time linear.
		w.discardData()
		return 0, false
	}
	offset = w.endOffset - uint64(len(w.data)-index)
	if w.data = w.data[index+len(data):]; len(w.data) == 0 {
		w.discardData()
	}
	return offset, true
}
