package statedelta

import (
	"errors"
	"reflect"
	"strings"
	"testing"
	"time"
)

var (
	fileAttributes = Attributes{Mode: TypeRegular | 0o644, UID: 1000, GID: 4, ModTime: time.Unix(0, 0), Comparison: CompareChecksum, Size: 2, Checksum: 7}

	sampleOperations = []Operation{
		{Kind: Create, Path: "/tmp/d", Attributes: Attributes{Mode: TypeDirectory | 0o755, UID: 1, GID: 2}},
		{Kind: Write, Path: "/tmp/d/\xff\n", Offset: 3, Data: []byte("\x00a")},
		{Kind: WritePayload, Path: "/tmp/a", Offset: InlineSizeLimit, Length: 3},
		{Kind: CopyRange, Path: "/tmp/b", Source: "/tmp/a", Length: 1 << 30},
		{Kind: Truncate, Path: "/tmp/b", Length: 1},
		{Kind: Replace, Path: "/tmp/b", Data: []byte("1\n")},
		{Kind: SetAttributes, Path: "/tmp/b", Attributes: fileAttributes},
		{Kind: Rename, Path: "/tmp/c", Source: "/tmp/b"},
		{Kind: Remove, Path: "/tmp/a"},
		{Kind: Summarize, Path: "/tmp/c", LineCount: 9, Data: []byte("sha")},
		{Kind: AddAccount, User: "admin", Attributes: Attributes{UID: 1000}, StartTime: time.Unix(1700000000, 5)},
		{Kind: AddLogin, User: "admin", StartTime: time.Unix(1700000000, 5), EndTime: time.Unix(1700000009, 0)},
		{Kind: ReportDirectory, Path: "/", Channel: 3},
	}
)

func encodeOperations(t testing.TB, operations []Operation) []byte {
	encoded := []byte{Version}
	for _, operation := range operations {
		var err error
		if encoded, err = Append(encoded, operation); err != nil {
			t.Fatalf("append %+v: %v", operation, err)
		}
	}
	return encoded
}

func TestDecodeReversesAppend(t *testing.T) {
	if decoded, err := Decode(encodeOperations(t, sampleOperations)); err != nil || !reflect.DeepEqual(decoded, sampleOperations) {
		t.Errorf("decoded %+v with error %v, expected %+v", decoded, err, sampleOperations)
	}
}

func TestAppendRejectsFieldsOutOfRange(t *testing.T) {
	for _, operation := range []Operation{
		{Path: "/tmp"},
		{Kind: Remove, Path: "tmp"},
		{Kind: Remove, Path: "/tmp/../etc"},
		{Kind: Remove, Path: "/tmp/\x00"},
		{Kind: Remove, Path: "/" + strings.Repeat("a", PathSizeLimit)},
		{Kind: Create, Path: "/tmp/device", Attributes: Attributes{Mode: 0o020666}},
		{Kind: Truncate, Path: "/tmp/a", Length: -1},
		{Kind: Replace, Path: "/tmp/a", Data: make([]byte, InlineSizeLimit+1)},
		{Kind: AddAccount, User: "a:0"},
	} {
		if _, err := Append(nil, operation); !errors.Is(err, ErrMalformed) {
			t.Errorf("the error for kind %d and path %.20q is %v, expected ErrMalformed", operation.Kind, operation.Path, err)
		}
	}
}

func TestAttachPayload(t *testing.T) {
	operations := []Operation{{Kind: WritePayload, Length: 1}, {Kind: Truncate, Length: 5}, {Kind: WritePayload, Length: 2}}
	if err := AttachPayload(operations, []byte("abc")); err != nil || string(operations[0].Data) != "a" || string(operations[2].Data) != "bc" {
		t.Errorf("the operations are %+v with error %v, expected the data a and bc", operations, err)
	}
	if err := AttachPayload(operations, []byte("ab")); !errors.Is(err, ErrMalformed) {
		t.Errorf("the error for a short payload is %v, expected ErrMalformed", err)
	}
}

func TestExpectationFollowsRenames(t *testing.T) {
	var expectation Expectation
	expectation.Add([]Operation{
		{Kind: Remove, Path: "/tmp/e/f"},
		{Kind: Replace, Path: "/tmp/d/f", Data: []byte("1\n")},
		{Kind: SetAttributes, Path: "/tmp/d/f", Attributes: fileAttributes},
		{Kind: Replace, Path: "/tmp/dd", Data: []byte("2\n")},
		{Kind: Truncate, Path: "/tmp/dd"},
		{Kind: Rename, Source: "/tmp/d", Path: "/tmp/e"},
	})
	expected := []ExpectedFile{{Path: "/tmp/d", IsRemoved: true}, {Path: "/tmp/dd"}, {Path: "/tmp/e"}, {Path: "/tmp/e/f", Attributes: fileAttributes, Content: []byte("1\n")}}
	if files := expectation.ListFiles(); !reflect.DeepEqual(files, expected) {
		t.Errorf("the files are %+v, expected %+v", files, expected)
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(encodeOperations(f, sampleOperations))
	for index := range sampleOperations {
		f.Add(encodeOperations(f, sampleOperations[index:index+1]))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		operations, err := Decode(encoded)
		if err != nil {
			return
		}
		if decoded, err := Decode(encodeOperations(t, operations)); err != nil || !reflect.DeepEqual(decoded, operations) {
			t.Errorf("decoded %+v with error %v, expected %+v", decoded, err, operations)
		}
		_ = AttachPayload(operations, encoded)
		new(Expectation).Add(operations)
	})
}
