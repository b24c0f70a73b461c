package protocol

import (
	"bytes"
	"testing"

	"github.com/google/go-cmp/cmp"
)

var sampleMessage = Message{
	Channel: 1, Kind: FirstKind, Flags: End | Stream, Data: []byte("42"), Command: "id",
	Fields: []Field{{Offset: 0, Length: 2, Type: "pid"}},
}

// The capture log stores this encoding, so these bytes must always decode.
const sampleEncoding = "\x01\x00\x00\x00\x08\x21\x00\x01\x00\x02\x00\x00\x00" + "\x00\x00\x00\x00\x02\x00\x00\x00\x03pid" + "id42"

func TestStoredEncodingIsStable(t *testing.T) {
	if actual := AppendMessage(nil, sampleMessage); string(actual) != sampleEncoding {
		t.Errorf("encoding is %q, expected %q", actual, sampleEncoding)
	}
	if actual, err := DecodeMessage([]byte(sampleEncoding)); err != nil || !cmp.Equal(actual, sampleMessage) {
		t.Errorf("decoded %+v with error %v", actual, err)
	}
}

func FuzzDecodeMessage(f *testing.F) {
	f.Add([]byte(sampleEncoding))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		message, err := DecodeMessage(encoded)
		if err == nil && !bytes.Equal(AppendMessage(nil, message), encoded) {
			t.Errorf("%q does not survive a round trip", encoded)
		}
	})
}
