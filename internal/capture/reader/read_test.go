package reader

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/capture/segment"
	"decoysplice/internal/cluster/config"
)

// writeNode stores records in random order, each in a batch of its own.
func writeNode(t *testing.T, name string, random *rand.Rand, records []record.Record) config.Capture {
	t.Helper()
	id := segment.ID{Marker: random.Uint64()}
	var data []byte
	for _, index := range random.Perm(len(records)) {
		batch := record.Batch(record.Append(record.NewBatch(nil), records[index]))
		batch.Seal(record.BatchID{Series: random.Uint64()})
		data = id.AppendSync(id.AppendBatch(data, batch, time.Unix(1, 0)), time.Unix(2, 0))
	}
	node := config.Node{Name: name, Machine: name, Directory: t.TempDir()}
	if err := os.WriteFile(filepath.Join(node.Directory, id.FileName()), data, 0o600); err != nil {
		t.Fatal(err)
	}
	return config.Capture{Node: node}
}

func TestReadSortsDeduplicatesAndReportsGaps(t *testing.T) {
	var records []record.Record
	var expected []string
	missingCounts := map[uint64]int{2: 1, 7: 3}
	for session := range byte(100) {
		for _, sequence := range []uint64{2, 3, 7, 8} {
			payload := fmt.Appendf(nil, "%d/%d", session, sequence)
			records = append(records, record.Record{Session: record.SessionID{session}, Sequence: sequence, Type: record.Wire, Payload: payload})
			expected = append(expected, fmt.Sprintf("%s missing %d a@2 b@2", payload, missingCounts[sequence]))
		}
	}
	random := rand.New(rand.NewPCG(1, 1))
	log := NewOffline([]config.Capture{writeNode(t, "a", random, records), writeNode(t, "b", random, slices.Concat(records, records))})
	for _, log.sortBufferSize = range []int{1, 5000, defaultSortBufferSize} {
		var actual []string
		err := log.Read(t.Context(), record.Filter{}, func(entry Entry) error {
			line := fmt.Sprintf("%s missing %d", entry.Payload, entry.MissingCount)
			for _, stored := range entry.Copies {
				line += fmt.Sprintf(" %s@%d", stored.Node, stored.SyncTime.Unix())
			}
			actual = append(actual, line)
			return nil
		})
		if err != nil || !slices.Equal(actual, expected) {
			t.Fatalf("buffer size %d: entries are %q, error %v", log.sortBufferSize, actual, err)
		}
	}
}

func TestVoidRecordIsACopyOnlyOfItsRepetition(t *testing.T) {
	repetition := record.Record{Sequence: 1, Epoch: 1, Time: time.Unix(5, 0), Type: record.Wire, Payload: []byte("input")}
	for _, test := range []struct {
		void          record.Record
		expectedCount int
	}{
		{record.Record{Sequence: 1, Time: repetition.Time, Type: record.Wire, Payload: repetition.Payload}, 2},
		{record.Record{Sequence: 1, Time: time.Unix(4, 0), Type: record.Wire, Payload: []byte("other")}, 1},
		{record.Record{Sequence: 1, Time: repetition.Time, Type: record.Output, Payload: repetition.Payload}, 1},
		{record.Record{Sequence: 2, Time: repetition.Time, Type: record.Wire, Payload: repetition.Payload}, 1},
	} {
		random := rand.New(rand.NewPCG(1, 1))
		log := NewOffline([]config.Capture{writeNode(t, "a", random, []record.Record{test.void}), writeNode(t, "b", random, []record.Record{repetition})})
		var actual []string
		err := log.Read(t.Context(), record.Filter{}, func(entry Entry) error {
			actual = append(actual, fmt.Sprintf("%s of epoch %d on %d nodes", entry.Payload, entry.Epoch, len(entry.Copies)))
			return nil
		})
		if expected := []string{fmt.Sprintf("input of epoch 1 on %d nodes", test.expectedCount)}; err != nil || !slices.Equal(actual, expected) {
			t.Errorf("beside %+v, the entries are %q with the error %v, expected %q", test.void, actual, err, expected)
		}
	}
}

func TestReadIsIncompleteWithoutTwoMachines(t *testing.T) {
	present := writeNode(t, "a", rand.New(rand.NewPCG(1, 1)), []record.Record{{Sequence: 1, Type: record.Wire}})
	buildAbsentNode := func(machine string) config.Capture {
		return config.Capture{Node: config.Node{Machine: machine, Directory: filepath.Join(t.TempDir(), "absent")}}
	}
	for machine, expected := range map[string]error{"b": nil, "c": ErrIncomplete} {
		entryCount := 0
		log := NewOffline([]config.Capture{present, buildAbsentNode("b"), buildAbsentNode(machine)})
		err := log.Read(t.Context(), record.Filter{}, func(Entry) error { entryCount++; return nil })
		if !errors.Is(err, expected) || entryCount != 1 {
			t.Errorf("machines b and %s absent: %d entries, error %v, expected %v", machine, entryCount, err, expected)
		}
	}
}

// adoptSegment returns a node that has only the index of the segment of owner.
func adoptSegment(t *testing.T, name string, owner config.Capture) config.Capture {
	directory := os.DirFS(owner.Directory)
	ids, _, err := segment.List(directory)
	testenv.RequireNoError(t, err)
	index, err := segment.BuildIndex(segment.NewDirectorySource(directory), ids[0], func(int) error { return nil })
	testenv.RequireNoError(t, err)
	index.ArchiveDirectory = owner.Name
	node := config.Node{Name: name, Machine: name, Directory: t.TempDir()}
	testenv.RequireNoError(t, os.WriteFile(filepath.Join(node.Directory, ids[0].IndexFileName()), index.Encode(), 0o600))
	return config.Capture{Node: node}
}

func TestReadIsCompleteIfAnotherDirectoryHasAnArchivedSegment(t *testing.T) {
	owner := writeNode(t, "a", rand.New(rand.NewPCG(1, 1)), []record.Record{{Sequence: 1, Type: record.Wire}})
	nodes := []config.Capture{adoptSegment(t, "b", owner), adoptSegment(t, "c", owner), owner}
	for nodeCount, expected := range map[int]error{2: ErrIncomplete, 3: nil} {
		entryCount := 0
		err := NewOffline(nodes[:nodeCount]).Read(t.Context(), record.Filter{}, func(Entry) error { entryCount++; return nil })
		if !errors.Is(err, expected) || entryCount != nodeCount-2 {
			t.Errorf("%d nodes: %d entries, error %v, expected %v", nodeCount, entryCount, err, expected)
		}
	}
}
