package commit

import (
	"errors"
	"testing"
)

func TestOversizedPayloadIsRefusedAtItsFirstChunk(t *testing.T) {
	store := NewPayloadStore()
	if err := store.HandleChunk(append(appendNumbers(nil, 1, maxPayloadSize+1), "data"...)); !errors.Is(err, errMalformed) || store.takePayload(1) != nil {
		t.Errorf("the error is %v, expected %v and no payload", err, errMalformed)
	}
}

func TestDifferenceStopsGrowingAtTheLimitOfAState(t *testing.T) {
	base, buffer := []byte("b"), make([]byte, maxStateSize, maxStateSize+2) // Its pages stay untouched.
	copyOfBase := appendNumbers(appendBytes(nil, nil), 0, 1)
	if _, err := applyDifference(buffer[:maxStateSize-1], base, copyOfBase); err != nil {
		t.Errorf("a state of maxStateSize has the error %v", err)
	}
	if _, err := applyDifference(buffer, base, append(copyOfBase, copyOfBase...)); !errors.Is(err, errMalformed) {
		t.Errorf("a larger state has the error %v, expected %v", err, errMalformed)
	}
}
