package history

import (
	"math"
	"os"
	"path/filepath"
	"reflect"
	"testing"
	"time"
)

func writeRecord[T any](t *testing.T, record *T) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "records")
	writer, err := NewWriter[T](path)
	if err != nil {
		t.Fatal(err)
	}
	writer.Append(record)
	if err := writer.Close(); err != nil {
		t.Fatal(err)
	}
	return path
}

func requireRoundTrip[T any](t *testing.T, expected *T) {
	t.Helper()
	var actual *T
	if err := ReadFile(writeRecord(t, expected), func(record *T) { actual = record }); err != nil || !reflect.DeepEqual(expected, actual) {
		t.Errorf("read %+v with error %v, expected %+v", actual, err, expected)
	}
}

func TestRecordsSurviveTheirFile(t *testing.T) {
	requireRoundTrip(t, &Leg{Decoy: "ssh-1", Commands: Commands{
		{Text: "id", Output: "\xff\x00", InputTime: time.Second, ServiceTime: TimeResolution},
		{Text: "w", InputTime: -time.Millisecond, InjectedDelay: time.Second},
	}})
	requireRoundTrip(t, &LogStream{Wire: WireRecords{{Sequence: 9, Size: 1, Checksum: math.MaxUint32, SyncTime: time.Hour}, {Sequence: 2, Size: 65536}}})
}

func TestReadFileRejectsOtherAndTruncatedFiles(t *testing.T) {
	path := writeRecord(t, &Leg{Decoy: "ssh-1"})
	if err := ReadFile(path, func(*Session) {}); err == nil {
		t.Error("a file of legs was read as sessions")
	}
	info, err := os.Stat(path)
	if err != nil {
		t.Fatal(err)
	}
	if err := os.Truncate(path, info.Size()-8); err != nil {
		t.Fatal(err)
	}
	if err := ReadFile(path, func(*Leg) {}); err == nil {
		t.Error("a truncated file was read without an error")
	}
}

func TestWireRecordsWithoutAppendTimesAreRead(t *testing.T) {
	var actual WireRecords
	expected := WireRecords{{Sequence: 1, Size: 2, SyncTime: 3 * TimeResolution, Checksum: 4}}
	if err := actual.UnmarshalBinary([]byte{1, 2, 4, 6, 8}); err != nil || !reflect.DeepEqual(actual, expected) {
		t.Errorf("read %+v with error %v, expected %+v", actual, err, expected)
	}
}
