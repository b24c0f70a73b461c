package reader

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"decoysplice/internal/capture/record"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
	"decoysplice/internal/protocol/ssh"
)

// lookbehindSize exceeds both the length of an input and the wire bytes that a
// proxy reads ahead of it.
const lookbehindSize = record.MaxReadAhead + 2*protocol.MaxDataSize

// ErrUnresolved is an ErrIncomplete that reading again will not cure.
var ErrUnresolved = fmt.Errorf("%w: an input cannot be restored", ErrIncomplete)

// resolver replaces InputReference records by Input records. It takes whole
// sessions in order, and passes on the records whose type is selected.
type resolver struct {
	types []record.Type
	visit func(Entry) error
	// err is the first failure that no missing record explains.
	err error

	session         record.SessionID
	stream          dataStream
	hasGap          bool
	unresolvedCount uint64
}

func (r *resolver) visitEntry(entry Entry) error {
	if entry.Session != r.session {
		*r = resolver{types: r.types, visit: r.visit, err: r.err, session: entry.Session}
	}
	r.hasGap = r.hasGap || entry.MissingCount > 0
	switch entry.Type {
	case record.Wire:
		r.stream.appendWire(entry.Payload)
	case record.Event:
		r.stream.applyEvent(entry.Record)
	case record.InputReference:
		var err error
		if entry.Record, err = entry.ResolveReference(nil, r.stream.readData); err != nil {
			if r.unresolvedCount += 1 + entry.MissingCount; !r.hasGap && r.err == nil {
				r.err = fmt.Errorf("%w: record %d of session %s: %w", ErrUnresolved, entry.Sequence, entry.Session, err)
			}
			return nil
		}
	}
	entry.MissingCount, r.unresolvedCount = entry.MissingCount+r.unresolvedCount, 0
	if len(r.types) > 0 {
		if entry.MissingCount = 0; !slices.Contains(r.types, entry.Type) {
			return nil
		}
	}
	return r.visit(entry)
}

// TailResolver restores the inputs of one session for a consumer of ReadTail
// that orders the records itself. Its zero value is the start of a session.
type TailResolver struct {
	stream dataStream
}

// ResolveRecord takes each record in order, and returns it or the Input that it
// replaces. It frees all data up to that input, so that idle sessions use little
// memory. Read may therefore succeed where it fails. It does not keep the payload of stored,
// and that of a restored Input reuses the capacity of buffer.
func (r *TailResolver) ResolveRecord(stored record.Record, buffer []byte) (resolved record.Record, err error) {
	switch s := &r.stream; stored.Type {
	case record.Wire:
		if s.decrypter == nil && len(s.data) == 0 {
			s.appendWire(bytes.Clone(stored.Payload))
		} else {
			s.appendWire(stored.Payload)
		}
	case record.Event:
		s.applyEvent(stored)
	case record.InputReference:
		resolved, err = stored.ResolveReference(buffer, s.takeData)
		if s.decrypter != nil && s.data == nil {
			s.decrypter.ReleasePayloads()
		}
		return resolved, err
	}
	return stored, nil
}

// GetBufferedSize returns the number of bytes that later references may need.
func (r *TailResolver) GetBufferedSize() int {
	if r.stream.decrypter == nil {
		return len(r.stream.data)
	}
	return len(r.stream.data) + r.stream.decrypter.GetMemorySize()
}

// Discard frees those bytes. All later references fail.
func (r *TailResolver) Discard() { r.stream = dataStream{err: ErrUnresolved} }

// dataStream holds the end of one session's data stream.
type dataStream struct {
	// decrypter is nil unless the protocol is SSH.
	decrypter   *ssh.InputDecrypter
	data        []byte
	startOffset uint64
	err         error
}

func (s *dataStream) applyEvent(stored record.Record) {
	if name, _ := stored.SplitEvent(); name != (event.Connect{}).EventName() && name != (event.Secret{}).EventName() {
		return
	}
	details, err := stored.DecodeEvent()
	switch details := details.(type) {
	case event.Connect:
		if details.Protocol == "ssh" {
			s.decrypter = ssh.NewInputDecrypter()
		}
	case event.Secret:
		if s.decrypter != nil {
			err = s.decrypter.AddSecret(details)
		}
	}
	s.err = cmp.Or(s.err, err)
}

func (s *dataStream) appendWire(data []byte) {
	switch {
	case s.err != nil:
	case s.decrypter == nil:
		s.appendData(data)
	default:
		// A secret may be logged after the wire bytes to which it applies, so the
		// latest bytes are decrypted only on demand.
		s.decrypter.AddWire(data)
		for hasPacket := true; hasPacket && s.decrypter.GetBufferedSize() > lookbehindSize; {
			hasPacket = s.decryptPacket()
		}
	}
}

// appendData may keep data, and never writes to it.
func (s *dataStream) appendData(data []byte) {
	if len(s.data) == 0 {
		s.data = slices.Clip(data)
		return
	}
	if excess := len(s.data) - lookbehindSize; excess > lookbehindSize {
		s.data, s.startOffset = s.data[excess:], s.startOffset+uint64(excess)
	}
	s.data = append(s.data, data...)
}

func (s *dataStream) decryptPacket() bool {
	if s.decrypter == nil || s.err != nil {
		return false
	}
	var payload []byte
	payload, s.err = s.decrypter.ReadPayload()
	s.appendData(ssh.ExtractChannelData(payload))
	return payload != nil
}

func (s *dataStream) readData(reference record.Reference) ([]byte, error) {
	end := reference.Offset + uint64(reference.Length)
	for s.startOffset+uint64(len(s.data)) < end {
		if !s.decryptPacket() {
			return nil, cmp.Or(s.err, fmt.Errorf("the wire records end before data offset %d", end))
		}
	}
	if reference.Offset < s.startOffset || reference.Offset > end {
		return nil, fmt.Errorf("data offset %d is outside %d to %d", reference.Offset, s.startOffset, end)
	}
	return s.data[reference.Offset-s.startOffset : end-s.startOffset], nil
}

func (s *dataStream) takeData(reference record.Reference) ([]byte, error) {
	data, err := s.readData(reference)
	if err == nil {
		end := reference.Offset + uint64(reference.Length)
		if s.data, s.startOffset = s.data[end-s.startOffset:], end; len(s.data) == 0 {
			s.data = nil
		}
	}
	return data, err
}
