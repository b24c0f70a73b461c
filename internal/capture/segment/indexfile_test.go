package segment

import (
	"maps"
	"math/rand/v2"
	"slices"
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

func TestLongListOfSessionsIsSearched(t *testing.T) {
	random, all := rand.New(rand.NewPCG(1, 2)), map[record.SessionID]uint32{}
	for range 3000 {
		all[record.SessionID{byte(random.Uint32()), byte(random.Uint32()), 15: byte(random.Uint32())}] = random.Uint32() >> random.IntN(32)
	}
	ids, index := slices.SortedFunc(maps.Keys(all), record.SessionID.Compare), Index{Extents: []Extent{{Sessions: all}}}
	directory := fstest.MapFS{testID.IndexFileName(): {Data: index.Encode()}}
	scopes := []record.Scope{{Members: ids}, {Start: ids[700], End: ids[2900]}, {Members: []record.SessionID{{0x80, 7: 1}}}}
	for position := range ids[:len(ids)/2] {
		scopes = append(scopes, record.Scope{Members: []record.SessionID{ids[position], ids[len(ids)-1-position]}})
	}
	for _, scope := range scopes {
		expected := maps.Clone(all)
		maps.DeleteFunc(expected, func(id record.SessionID, _ uint32) bool { return !scope.Contains(id) })
		loaded, err := LoadPartialIndex(directory, testID, record.Filter{Scope: scope})
		testenv.RequireNoError(t, err)
		if actual := loaded.Extents[0].Sessions; !maps.Equal(actual, expected) {
			t.Fatalf("scope %+v gives the sessions %v, expected %v", scope, actual, expected)
		}
	}
}
