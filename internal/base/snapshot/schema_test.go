package snapshot

import (
	"bytes"
	"encoding/json"
	"errors"
	"os"
	"reflect"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
)

type earlierItem struct {
	count   int16
	removed *node
	name    string
}

type earlierState struct {
	items   []*earlierItem
	first   *earlierItem
	sizes   map[string]uint8
	oldName bool
}

type laterItem struct {
	_     struct{} `snapshot:"removed,removed"`
	name  string
	added []byte
	count int64
}

type laterState struct {
	newName bool `snapshot:"oldName"`
	sizes   map[string]int
	items   []*laterItem
	first   *laterItem
}

// convertState passes the schema through its wire format.
func convertState(t *testing.T, written, read any) error {
	encoded, err := Encode(written)
	testenv.RequireNoError(t, err)
	description, err := json.Marshal(DeriveSchema(written))
	testenv.RequireNoError(t, err)
	var codec Codec
	testenv.RequireNoError(t, json.Unmarshal(description, &codec.WriterSchema))
	return codec.Decode(encoded, read)
}

func buildEarlierState() *earlierState {
	Register(time.Second)
	removed := &node{data: []byte("data"), start: time.Unix(1, 2).UTC(), value: time.Hour, err: errors.New("cause")}
	removed.next = removed
	items := []*earlierItem{{count: -2, name: "a", removed: removed}, {count: 3, name: "b"}}
	return &earlierState{items: items, first: items[1], sizes: map[string]uint8{"c": 200}, oldName: true}
}

func checkLaterState(t *testing.T, later laterState) {
	expected := laterState{newName: true, sizes: map[string]int{"c": 200}, items: []*laterItem{{name: "a", count: -2}, {name: "b", count: 3}}, first: &laterItem{name: "b", count: 3}}
	if !reflect.DeepEqual(later, expected) || later.first != later.items[1] {
		t.Fatalf("decoded %+v, expected %+v", later, expected)
	}
}

// The file has buildEarlierState in the first version of the encoding, and must not change.
func TestStoredEncodingIsReadable(t *testing.T) {
	var stored struct {
		Schema   Schema
		Encoding []byte
	}
	content, err := os.ReadFile("testdata/earlier-state.json")
	testenv.RequireNoError(t, errors.Join(err, json.Unmarshal(content, &stored)))
	Register(time.Second)
	codec := Codec{WriterSchema: stored.Schema}
	var same earlierState
	var later laterState
	testenv.RequireNoError(t, errors.Join(codec.Decode(stored.Encoding, &same), codec.Decode(stored.Encoding, &later)))
	checkLaterState(t, later)
	decoded, decodedErr := Encode(&same)
	expected, expectedErr := Encode(buildEarlierState())
	if err := errors.Join(decodedErr, expectedErr); err != nil || !bytes.Equal(decoded, expected) {
		t.Errorf("the decoded state is %x, expected %x (error: %v)", decoded, expected, err)
	}
}

// checkDescription gives the type of read the name of that of written.
func checkDescription(written, read any) error {
	description, name := Describe([]any{written}, nil), reflect.TypeOf(read).Elem().String()
	description.Entries, description.Types[name] = []string{name}, description.Types[reflect.TypeOf(written).Elem().String()]
	return description.CheckReadable(read)
}

func TestBuildsWithOtherStructsExchangeState(t *testing.T) {
	var later laterState
	testenv.RequireNoError(t, errors.Join(convertState(t, buildEarlierState(), &later), checkDescription(&earlierState{}, &later)))
	checkLaterState(t, later)
	var earlier struct{ items []*struct{ count int16 } }
	later.items[0].added = []byte("added")
	testenv.RequireNoError(t, convertState(t, &later, &earlier))
	if len(earlier.items) != 2 || earlier.items[0].count != -2 || earlier.items[1].count != 3 {
		t.Errorf("a build with fewer fields decoded %+v", earlier)
	}
}

func TestIncompatibleFieldsAreRefused(t *testing.T) {
	cases := [][2]any{
		{&struct{ size int }{1}, &struct{ length int }{}},
		{&struct{ size int }{1 << 20}, &struct{ size int16 }{}},
		{&struct{ size int }{-1}, &struct{ size uint64 }{}},
		{&struct{ size int }{1}, &struct{ size string }{}},
		{&struct{ sizes []int }{[]int{1}}, &struct{ sizes []struct{ size int } }{}},
	}
	for _, pair := range cases {
		if convertState(t, pair[0], pair[1]) == nil {
			t.Errorf("%#v was decoded as %#v", pair[0], pair[1])
		}
		if checkDescription(pair[0], pair[1]) == nil {
			t.Errorf("%T is said to be readable as %T", pair[0], pair[1])
		}
	}
}

type attachmentList [][]byte

func (l *attachmentList) Attach(data []byte) uint64 {
	*l = append(*l, data)
	return uint64(len(*l) - 1)
}

func (l *attachmentList) FindAttachment(id uint64) []byte { return (*l)[id] }

func TestOnlyLargeImmutableSlicesAreAttached(t *testing.T) {
	type state struct {
		large, small []byte `snapshot:",immutable"`
		mutable      []byte
	}
	data, attachments := bytes.Repeat([]byte{7}, MinAttachmentSize), attachmentList{}
	original, codec := state{large: data, small: data[:9], mutable: data}, Codec{Attachments: &attachments}
	encoded, err := codec.Append(nil, &original)
	var decoded state
	testenv.RequireNoError(t, errors.Join(err, codec.Decode(encoded, &decoded)))
	if len(attachments) != 1 || len(encoded) >= 2*len(data) || !reflect.DeepEqual(decoded, original) {
		t.Errorf("the state has %d attachments and %d bytes, expected 1 and fewer than %d", len(attachments), len(encoded), 2*len(data))
	}
}

func TestEqualMapsHaveEqualEncodings(t *testing.T) {
	encodeMap := func() []byte {
		sizes := map[string]int{}
		for index := range 100 {
			sizes[string(rune('0'+index))] = index
		}
		encoded, err := Encode(&sizes)
		testenv.RequireNoError(t, err)
		return encoded
	}
	if first, second := encodeMap(), encodeMap(); !bytes.Equal(first, second) {
		t.Errorf("the encodings are %x and %x", first, second)
	}
}
