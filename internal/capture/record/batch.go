package record

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"iter"
	"slices"
)

const (
	// BatchHeaderSize is the length of a batch with no records.
	BatchHeaderSize = 20
	// MaxBatchSize is the limit on the length of a batch.
	MaxBatchSize = MaxPayloadSize + 1<<20
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// ComputeChecksum returns the CRC-32C of data.
func ComputeChecksum(data []byte) uint32 { return crc32.Checksum(data, castagnoli) }

// Lane is a traffic class. Lanes share no queue, socket or file.
type Lane uint8

const (
	// Interactive carries small records, on which replies wait.
	Interactive Lane = iota
	// Bulk carries uploads, downloads and repair traffic.
	Bulk
	// LaneCount is the number of lanes.
	LaneCount
)

// String returns the name of the lane.
func (l Lane) String() string {
	if l == Interactive {
		return "interactive"
	}
	return "bulk"
}

// BatchID identifies a batch, and is the same on all of its copies.
type BatchID struct {
	// Series is random. A writer uses one for each lane and pair of nodes, so
	// the numbers that a node holds form few ranges.
	Series uint64
	// Number counts the batches of a series from 0.
	Number uint64
}

// Batch is an encoded group of records. The writer computes its checksum, and
// it is sent, stored and repaired unchanged.
//
//	CRC-32C of the rest u32 | series u64 | number u64 | records
type Batch []byte

// NewBatch returns an unsealed batch with no records that reuses the capacity
// of buffer. Append adds records to it.
func NewBatch(buffer []byte) Batch {
	return append(buffer[:0], make([]byte, BatchHeaderSize)...)
}

// Seal sets the identifier and the checksum. The batch is immutable afterwards.
func (b Batch) Seal(id BatchID) {
	binary.LittleEndian.PutUint64(b[4:], id.Series)
	binary.LittleEndian.PutUint64(b[12:], id.Number)
	binary.LittleEndian.PutUint32(b, ComputeChecksum(b[4:]))
}

// ParseBatch verifies the checksum and the record framing of encoded.
func ParseBatch(encoded []byte) (Batch, error) {
	if len(encoded) < BatchHeaderSize || len(encoded) > MaxBatchSize {
		return nil, fmt.Errorf("%w: batch length %d is outside %d to %d", ErrMalformed, len(encoded), BatchHeaderSize, MaxBatchSize)
	}
	if expected, actual := binary.LittleEndian.Uint32(encoded), ComputeChecksum(encoded[4:]); expected != actual {
		return nil, fmt.Errorf("%w: batch checksum is %08x, expected %08x", ErrMalformed, actual, expected)
	}
	for rest := encoded[BatchHeaderSize:]; len(rest) > 0; {
		var err error
		if _, rest, err = Decode(rest); err != nil {
			return nil, err
		}
	}
	return encoded, nil
}

// ID returns the identifier of a sealed batch.
func (b Batch) ID() BatchID {
	return BatchID{Series: binary.LittleEndian.Uint64(b[4:]), Number: binary.LittleEndian.Uint64(b[12:])}
}

// Records iterates over the records, whose payloads alias the batch.
func (b Batch) Records() iter.Seq[Record] {
	return func(yield func(Record) bool) {
		for rest := b[BatchHeaderSize:]; len(rest) > 0; {
			entry, next, err := Decode(rest)
			if err != nil || !yield(entry) {
				return
			}
			rest = next
		}
	}
}

// Filter selects records. Its zero value selects all of them.
type Filter struct {
	// Sessions, unless empty, lists the selected sessions.
	Sessions []SessionID `json:"sessions,omitempty"`
	// BySubject makes Sessions match Record.FindSubject, and not Record.Session.
	BySubject bool `json:"by_subject,omitempty"`
	// Scope selects records by their subject if they have one, and else by their session.
	Scope Scope `json:"scope,omitzero"`
	// Types, unless empty, lists the selected types.
	Types []Type `json:"types,omitempty"`
	// Projection, unless empty, reduces the selected records.
	Projection Projection `json:"projection,omitempty"`
}

// KeepsAllRecords reports whether a selector omits no record, though it may shorten some.
func (f Filter) KeepsAllRecords() bool {
	return len(f.Sessions) == 0 && len(f.Types) == 0 && f.Scope.IsZero() && f.Projection != ProjectActivity
}

// NewSelector returns a function that returns a batch with the identifier of its argument and
// the selected records, or nil if there are none. A result is valid until the next call.
func (f Filter) NewSelector() func(Batch) Batch {
	sessions := make(map[SessionID]bool, len(f.Sessions))
	for _, id := range f.Sessions {
		sessions[id] = true
	}
	var selected Batch
	return func(batch Batch) Batch {
		if len(batch) > BatchHeaderSize && f.KeepsAllRecords() && f.Projection.keepsBatch(batch) {
			return batch
		}
		selected = NewBatch(selected)
		for entry := range batch.Records() {
			if f.matchesRecord(entry, sessions) {
				selected = f.Projection.appendRecord(selected, entry)
			}
		}
		if len(selected) == BatchHeaderSize {
			return nil
		}
		selected.Seal(batch.ID())
		return selected
	}
}

func (f *Filter) matchesRecord(entry Record, sessions map[SessionID]bool) bool {
	if len(f.Types) > 0 && !slices.Contains(f.Types, entry.Type) {
		return false
	}
	if !f.Scope.IsZero() {
		if subject, _ := entry.FindSubject(); !f.Scope.Contains(cmp.Or(subject, entry.Session)) {
			return false
		}
	}
	if f.BySubject {
		entry.Session, _ = entry.FindSubject()
	}
	return len(sessions) == 0 || sessions[entry.Session]
}
