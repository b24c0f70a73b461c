package segment

import (
	"testing"
	"testing/fstest"

	"github.com/google/go-cmp/cmp"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/capture/record"
)

func TestIndexFileKeepsTheSelectedSessions(t *testing.T) {
	type masks = map[record.SessionID]uint32
	first, second, third := record.SessionID{1}, record.SessionID{2, 15: 0xff}, record.SessionID{3}
	index := Index{ArchiveDirectory: `a"sessions":{b`, Extents: []Extent{{Sessions: masks{first: 2, second: 1<<32 - 1}}, {}, {Sessions: masks{}}, {Sessions: masks{third: 16}}}}
	directory := fstest.MapFS{testID.IndexFileName(): {Data: index.Encode()}}
	for _, test := range []struct {
		filter   record.Filter
		expected []masks
	}{
		{record.Filter{}, []masks{{first: 2, second: 1<<32 - 1}, nil, {}, {third: 16}}},
		{record.Filter{Sessions: []record.SessionID{third, first}}, []masks{{first: 2}, nil, {}, {third: 16}}},
		{record.Filter{Scope: record.Scope{Start: second, End: third}}, []masks{{second: 1<<32 - 1}, nil, {}, {}}},
	} {
		loaded, err := LoadPartialIndex(directory, testID, test.filter)
		testenv.RequireNoError(t, err)
		var actual []masks
		for _, extent := range loaded.Extents {
			actual = append(actual, extent.Sessions)
		}
		if difference := cmp.Diff(test.expected, actual); difference != "" || loaded.ArchiveDirectory != index.ArchiveDirectory {
			t.Errorf("filter %+v: archive directory %q; sessions differ:\n%s", test.filter, loaded.ArchiveDirectory, difference)
		}
	}
}
