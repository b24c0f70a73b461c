package segment

import (
	"bytes"
	"encoding/binary"
	"io"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/fstest"
	"time"

	"decoysplice/internal/capture/record"
)

var testID = ID{Number: 7, Marker: 0x1122334455667788}

func buildBatch(number uint64, payload []byte) record.Batch {
	batch := record.Batch(record.Append(record.NewBatch(nil), record.Record{Session: record.SessionID{byte(number)}, Type: record.Wire, Payload: payload}))
	batch.Seal(record.BatchID{Number: number})
	return batch
}

// buildSegment returns groups of one batch each, and the offsets of each batch
// frame. Group n is written at second 2n and synced at second 2n+1.
func buildSegment(groupCount int64, payload []byte) (data []byte, frames [][2]int) {
	data = testID.AppendDescription(nil, Description{Node: "capture-0"}, time.Unix(0, 0))
	for number := range groupCount {
		start := len(data)
		data = testID.AppendBatch(data, buildBatch(uint64(number), payload), time.Unix(2*number, 0))
		frames = append(frames, [2]int{start, len(data)})
		data = testID.AppendSync(data, time.Unix(2*number+1, 0))
	}
	return data, frames
}

func scanNumbers(t *testing.T, data []byte, index *Index, query Query) (numbers []int, intact bool) {
	t.Helper()
	intact, err := Scan(t.Context(), NewMemorySource(data), testID, index, query, Visitor{VisitEntry: func(entry Entry) error {
		number := int(entry.Batch.ID().Number)
		expected := int64(2*number + 1)
		if entry.Estimated {
			expected--
		}
		if entry.SyncTime.Unix() != expected {
			t.Errorf("batch %d has sync time %d, expected %d", number, entry.SyncTime.Unix(), expected)
		}
		numbers = append(numbers, number)
		return nil
	}})
	if err != nil {
		t.Fatal(err)
	}
	return numbers, intact
}

func TestDamageLosesOnlyTheFrameThatItTouches(t *testing.T) {
	// Each payload is a valid frame of another segment, as an attacker could upload.
	data, frames := buildSegment(4, ID{Marker: 1}.AppendBatch(nil, buildBatch(99, nil), time.Now()))
	for offset := range data {
		var untouched, complete []int
		for number, bounds := range frames {
			if offset < bounds[0] || offset >= bounds[1] {
				untouched = append(untouched, number)
			}
			if offset >= bounds[1] {
				complete = append(complete, number)
			}
		}
		damaged := bytes.Clone(data)
		damaged[offset] ^= 0x40
		if actual, _ := scanNumbers(t, damaged, nil, Query{}); !slices.Equal(actual, untouched) {
			t.Fatalf("corruption at offset %d left batches %v, expected %v", offset, actual, untouched)
		}
		if actual, _ := scanNumbers(t, data[:offset], nil, Query{}); !slices.Equal(actual, complete) {
			t.Fatalf("truncation at offset %d left batches %v, expected %v", offset, actual, complete)
		}
	}
}

func TestMarkerIsFoundAcrossReadBoundaries(t *testing.T) {
	for zeroCount := readSize - 2*FrameHeaderSize; zeroCount <= readSize; zeroCount++ {
		data := testID.AppendBatch(make([]byte, zeroCount), buildBatch(0, nil), time.Unix(0, 0))
		if actual, _ := scanNumbers(t, data, nil, Query{}); len(actual) != 1 {
			t.Fatalf("found batches %v after %d zeros, expected one", actual, zeroCount)
		}
	}
}

// badBlockFile fails to read its second block.
type badBlockFile struct {
	data []byte
}

func (f badBlockFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if offset < 2*blockSize {
		return copy(buffer, f.data[min(offset, blockSize):blockSize]), syscall.EIO
	}
	return copy(buffer, f.data[offset:]), nil
}

func TestUnreadableBlockIsSkipped(t *testing.T) {
	data, _ := buildSegment(5, bytes.Repeat([]byte("x"), 3000))
	source := decoder{id: testID, file: io.NewSectionReader(badBlockFile{data: data}, 0, int64(len(data)))}
	var numbers []uint64
	err := source.readEntries(0, source.file.Size(), func(entry Entry, _, _ int64) error {
		numbers = append(numbers, entry.Batch.ID().Number)
		return nil
	})
	if expected := []uint64{0, 3, 4}; err != nil || !slices.Equal(numbers, expected) {
		t.Fatalf("read batches %v, expected %v; error %v", numbers, expected, err)
	}
}

func TestIndexLimitsAScanToMatchingExtents(t *testing.T) {
	data, frames := buildSegment(8, make([]byte, extentSize/2))
	directory := fstest.MapFS{testID.FileName(): {Data: data}}
	built, err := BuildIndex(NewDirectorySource(directory), testID, func(int) error { return nil })
	if err != nil {
		t.Fatal(err)
	}
	directory[testID.IndexFileName()] = &fstest.MapFile{Data: built.Encode()}
	index, err := LoadIndex(directory, testID)
	if err != nil {
		t.Fatal(err)
	}
	data[frames[0][0]]++
	for number, expectedIntact := range map[int]bool{1: false, 5: true} {
		query := Query{Filter: record.Filter{Sessions: []record.SessionID{{byte(number)}}}}
		if actual, intact := scanNumbers(t, data, index, query); !slices.Equal(actual, []int{number}) || intact != expectedIntact {
			t.Errorf("session %d: batches %v, intact %t", number, actual, intact)
		}
	}
}

func TestUnknownVersionIsAnError(t *testing.T) {
	data, _ := buildSegment(1, nil)
	data[8]++
	binary.LittleEndian.PutUint32(data[22:], record.ComputeChecksum(data[:22]))
	if _, err := BuildIndex(NewMemorySource(data), testID, func(int) error { return nil }); err == nil || !strings.Contains(err.Error(), "version is 2") {
		t.Fatalf("error is %v, expected one that names version 2", err)
	}
}

func FuzzScanAfterGarbage(f *testing.F) {
	data, frames := buildSegment(2, []byte("payload"))
	f.Add(data[:frames[1][1]-3])
	f.Fuzz(func(t *testing.T, garbage []byte) {
		last := buildBatch(1000, []byte("last"))
		index, err := BuildIndex(NewMemorySource(testID.AppendBatch(bytes.Clone(garbage), last, time.Now())), testID, func(int) error { return nil })
		if err != nil || !index.CollectBatches().Contains(last.ID()) {
			t.Fatalf("the frame after %x was lost; error %v", garbage, err)
		}
	})
}
