package segment

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io/fs"
	"maps"
	"slices"

	"decoysplice/internal/capture/record"
)

// extentSize is the granularity at which a query skips data.
const extentSize = 2 << 20

// Index summarizes a segment, so that queries and restarts need not read it.
// It is derived data: a missing or damaged index is rebuilt. Its file holds a
// CRC-32C (u32, little-endian) and the JSON encoding.
type Index struct {
	Version int      `json:"version"`
	Extents []Extent `json:"extents"`
}

// Extent summarizes the whole group commits between two offsets.
type Extent struct {
	Start   int64           `json:"start"`
	End     int64           `json:"end"`
	Batches record.BatchSet `json:"batches"`
	// Sessions maps each session to a mask with bit t set for each record.Type t.
	Sessions map[record.SessionID]uint32 `json:"sessions"`
}

// Add records a batch whose frame begins at start and whose group commit ends at end.
func (x *Index) Add(batch record.Batch, start, end int64) {
	last := len(x.Extents) - 1
	if last < 0 || (start >= x.Extents[last].End && start-x.Extents[last].Start >= extentSize) {
		x.Extents = append(x.Extents, Extent{Start: start, Sessions: make(map[record.SessionID]uint32)})
		last++
	}
	extent := &x.Extents[last]
	extent.End = end
	extent.Batches.Add(batch.ID())
	for entry := range batch.Records() {
		extent.Sessions[entry.Session] |= 1 << entry.Type
		if subject, ok := entry.FindSubject(); ok {
			extent.Sessions[subject] |= 1 << entry.Type
		}
	}
}

// Clone returns a copy that later calls of Add on x do not affect.
func (x *Index) Clone() *Index {
	extents := slices.Clone(x.Extents)
	if last := len(extents) - 1; last >= 0 {
		extents[last].Batches = extents[last].Batches.Clone()
		extents[last].Sessions = maps.Clone(extents[last].Sessions)
	}
	return &Index{Extents: extents}
}

// CollectBatches returns a new set of the segment's batches.
func (x *Index) CollectBatches() record.BatchSet {
	var batches record.BatchSet
	for _, extent := range x.Extents {
		batches.AddSet(extent.Batches)
	}
	return batches
}

// Size returns the offset at which the indexed data ends.
func (x *Index) Size() int64 {
	if len(x.Extents) == 0 {
		return 0
	}
	return x.Extents[len(x.Extents)-1].End
}

// Encode returns the contents of the index file.
func (x *Index) Encode() []byte {
	body, _ := json.Marshal(Index{Version: Version, Extents: x.Extents}) // All fields always encode.
	return append(binary.LittleEndian.AppendUint32(nil, record.ComputeChecksum(body)), body...)
}

// LoadIndex reads the index file of segment id.
func LoadIndex(directory fs.FS, id ID) (*Index, error) {
	encoded, err := fs.ReadFile(directory, id.IndexFileName())
	if err != nil {
		return nil, err
	}
	if len(encoded) < 4 || binary.LittleEndian.Uint32(encoded) != record.ComputeChecksum(encoded[4:]) {
		return nil, fmt.Errorf("index %s has an invalid checksum", id.IndexFileName())
	}
	var index Index
	if err := json.Unmarshal(encoded[4:], &index); err != nil {
		return nil, fmt.Errorf("index %s: %w", id.IndexFileName(), err)
	}
	if index.Version != Version {
		return nil, fmt.Errorf("index %s has version %d, expected %d", id.IndexFileName(), index.Version, Version)
	}
	return &index, nil
}

// BuildIndex reads segment id and indexes its intact batches. It calls
// throttle with the length of each, and stops at throttle's first error.
func BuildIndex(directory fs.FS, id ID, throttle func(byteCount int) error) (*Index, error) {
	decoder, err := openDecoder(directory, id)
	if err != nil {
		return nil, err
	}
	defer decoder.file.Close()
	index := &Index{}
	err = decoder.readEntries(0, decoder.size, func(entry Entry, start, end int64) error {
		index.Add(entry.Batch, start, end)
		return throttle(len(entry.Batch))
	})
	return index, err
}
