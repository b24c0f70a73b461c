package protocol

import (
	"bytes"
	"errors"
	"reflect"
	"testing"
)

func TestRenderingPrecedesTheOperations(t *testing.T) {
	expected := Rendering{Setup: [][]byte{[]byte("connect"), {}}, Request: bytes.Repeat([]byte("w"), 300), Reply: []byte("ok"), Check: []byte("check")}
	encoded := expected.Prepend([]byte("operations"))
	if actual, rest, err := CutRendering(encoded); err != nil || string(rest) != "operations" || !reflect.DeepEqual(*actual, expected) {
		t.Errorf("CutRendering = %+v, %q, %v", actual, rest, err)
	}
	if actual, rest, err := CutRendering([]byte("operations")); err != nil || string(rest) != "operations" || actual != nil {
		t.Errorf("without a rendering, CutRendering = %+v, %q, %v", actual, rest, err)
	}
	for size := 1; size < len(encoded)-len("operations"); size++ {
		if _, _, err := CutRendering(encoded[:size]); !errors.Is(err, ErrMalformedRendering) {
			t.Errorf("the first %d bytes have the error %v", size, err)
		}
	}
}
