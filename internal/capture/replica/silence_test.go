package replica

import (
	"testing"
	"time"
)

// A proxy's readiness follows Available, and a cell that cannot log should lose its shards after 400 ms.
func TestKnownIssueOfSilentNodesThatCountAsAvailable(t *testing.T) {
	s := newLaneSimulation(t, Options{Machine: "a", IsInteractive: true}, "a", "b", "c")
	s.nodes[1].paused, s.nodes[2].paused = true, true
	s.runLoad(2*time.Second, 100*time.Millisecond)
	if s.submitCount == 0 || s.completeCount > 0 || !s.tracker.Available() {
		t.Errorf("%d of %d batches are durable and Available is %t, expected none and the known issue's true", s.completeCount, s.submitCount, s.tracker.Available())
	}
}
