package micro

import (
	"io"
	"testing"
)

func TestUnknownSelectionIsRejected(t *testing.T) {
	options := Options{Only: []string{"absent"}}
	if ComparePeers(t.Context(), options, io.Discard) == nil || MeasureSizes(t.Context(), options, 1, io.Discard) == nil {
		t.Errorf("a suite accepted --only %q", options.Only)
	}
}
