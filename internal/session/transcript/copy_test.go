package transcript

import (
	"bytes"
	"reflect"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/protocol"
)

func TestEncodedEntriesCopyASpilledTranscript(t *testing.T) {
	for _, partSize := range []int64{minPooledSize, 100 << 10} {
		checkCopy(t, partSize)
	}
}

func checkCopy(t *testing.T, partSize int64) {
	original, copied := New(t.TempDir(), 1<<30), New(t.TempDir(), 1<<30)
	defer original.Close()
	defer copied.Close()
	for index := range 100 {
		message := protocol.Message{Kind: protocol.FirstKind, Command: "command", Data: bytes.Repeat([]byte{byte(index)}, 1+index*200)}
		testenv.RequireNoError(t, original.Append(Entry{Direction: protocol.Direction(index % 2), Time: time.Duration(index), Message: message}))
	}
	for copied.Size() < original.Size() {
		encoded, _, err := original.EncodeEntries(nil, copied.Size(), copied.Size()+partSize)
		testenv.RequireNoError(t, err)
		if New(t.TempDir(), 1<<30).AppendEncoded(encoded[:headerSize+1]) == nil {
			t.Fatal("a truncated entry was accepted")
		}
		testenv.RequireNoError(t, copied.AppendEncoded(encoded))
	}
	for offset := int64(0); offset < original.Size(); {
		expected, nextOffset, _ := original.Read(offset)
		if actual, _, err := copied.Read(offset); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Fatalf("the entry at offset %d differs, with the error %v", offset, err)
		}
		offset = nextOffset
	}
}
