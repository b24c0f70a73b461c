package transcript

import (
	"bytes"
	"os"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"decoysplice/internal/protocol"
)

func TestEntriesReadBackAcrossSpills(t *testing.T) {
	checkReadBack(t, 5000, func(int) int { return 1 })
	checkReadBack(t, 200, func(index int) int { return 1 + index*37 })
	checkReadBack(t, 100, func(index int) int { return 1 << (index * 7 % 20) })
}

func checkReadBack(t *testing.T, entryCount int, computeSize func(index int) int) {
	directory := t.TempDir()
	transcript := New(directory, 1<<30)
	defer transcript.Close()
	var entries []Entry
	for index := range entryCount {
		entries = append(entries, Entry{
			Direction: protocol.Direction(index % 2),
			Isolated:  index%3 == 0,
			Time:      time.Duration(index),
			Debt:      time.Duration(2 * index),
			Message:   protocol.Message{Command: "command", Data: bytes.Repeat([]byte{byte(index)}, computeSize(index))},
		})
		if err := transcript.Append(entries[index]); err != nil {
			t.Fatal(err)
		}
	}
	if len(transcript.tail) >= tailLimit || transcript.spilledSize == 0 {
		t.Errorf("tail has %d bytes with %d spilled", len(transcript.tail), transcript.spilledSize)
	}
	if files, _ := os.ReadDir(directory); len(files) != 0 {
		t.Errorf("spill file %s would survive a crash", files[0].Name())
	}
	var offset int64
	for index, expected := range entries {
		actual, nextOffset, err := transcript.Read(offset)
		if err != nil || !cmp.Equal(expected, actual) {
			t.Fatalf("entry %d: error %v, diff %s", index, err, cmp.Diff(expected, actual))
		}
		offset = nextOffset
	}
	if offset != transcript.Size() {
		t.Errorf("last offset is %d, expected %d", offset, transcript.Size())
	}
}

func TestAppendRefusesEntryPastLimit(t *testing.T) {
	if New(t.TempDir(), 1000).Append(Entry{Message: protocol.Message{Data: make([]byte, 1001)}}) == nil {
		t.Error("1001 bytes fit in a transcript of 1000")
	}
}

func TestEntriesStayInMemoryUpToALimitIfTheDiskFails(t *testing.T) {
	var budget Budget
	stored, data := New(t.TempDir()+"/missing", 1<<40), make([]byte, 1<<20)
	stored.SetBudget(&budget, 1<<40)
	for !stored.IsHalfFull() {
		if err := stored.Append(Entry{Message: protocol.Message{Data: data}}); err != nil {
			t.Fatal(err)
		}
	}
	if entry, _, err := stored.Read(0); len(entry.Message.Data) != len(data) || stored.Size() < 100<<20 {
		t.Errorf("the first entry of %d bytes has %d (%v)", stored.Size(), len(entry.Message.Data), err)
	}
	for err := error(nil); err == nil && stored.Size() <= unspilledLimit; {
		err = stored.Append(Entry{Message: protocol.Message{Data: data}})
	}
	if stored.Close(); stored.Size() > unspilledLimit/2 || budget.unspilledSize.Load() != 0 {
		t.Errorf("%d bytes were in memory, and %d still count", stored.Size(), budget.unspilledSize.Load())
	}
}

func TestSpilledMemoryCanBeOverwritten(t *testing.T) {
	const entryCount, dataSize = 40, 33_000
	stored, spillCount := New(t.TempDir(), 1<<30), 0
	defer stored.Close()
	stored.HandleSpill = func(entry Entry) {
		clear(entry.Message.Data)
		spillCount++
	}
	for index := range byte(entryCount) {
		staysInMemory := stored.StaysInMemory(0)
		if err := stored.Append(Entry{Message: protocol.Message{Data: bytes.Repeat([]byte{1 + index}, dataSize)}}); err != nil {
			t.Fatal(err)
		}
		if staysInMemory != (spillCount == 0) {
			t.Fatalf("StaysInMemory(0) was %t before entry %d, after which %d have spilled", staysInMemory, index, spillCount)
		}
	}
	var offset int64
	for index := range byte(entryCount) {
		entry, nextOffset, err := stored.Read(offset)
		if count := bytes.Count(entry.Message.Data, []byte{1 + index}); count != dataSize {
			t.Fatalf("entry %d has %d intact bytes (%v), expected %d", index, count, err, dataSize)
		}
		if allocationCount := testing.AllocsPerRun(1, func() { _, _, _ = stored.Read(offset) }); allocationCount != 0 {
			t.Errorf("a repeated read of entry %d allocates %v times, expected 0", index, allocationCount)
		}
		offset = nextOffset
	}
}
