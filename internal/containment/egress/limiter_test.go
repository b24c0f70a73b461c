package egress

import (
	"maps"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"decoysplice/internal/protocol/event"
)

func TestEverySuppressedAttemptIsCountedInItsSession(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := make(chan event.Egress, 1)
		limiter := NewLimiter(1, 20, func(attempt event.Egress) bool {
			select {
			case queue <- attempt:
				return true
			default:
				return false
			}
		})
		limiter.Report(event.Egress{SessionID: "download", Action: Sinkholed, Detail: strings.Repeat("x", 1<<20)})
		for range 1000 {
			limiter.Report(event.Egress{SessionID: "scan", Action: Blocked})
		}
		limiter.Report(event.Egress{SessionID: "other", Action: Blocked, SuppressedCount: 4})
		counts := map[string]int{}
		for range 3 {
			attempt := <-queue
			counts[attempt.SessionID] += 1 + attempt.SuppressedCount
			if len(attempt.Detail) > detailLengthLimit {
				t.Errorf("a detail has %d bytes, expected at most %d", len(attempt.Detail), detailLengthLimit)
			}
		}
		time.Sleep(time.Minute)
		if expected := map[string]int{"download": 1, "scan": 1000, "other": 5}; !maps.Equal(counts, expected) || len(queue) > 0 {
			t.Errorf("the events count %v with %d more queued, expected %v", counts, len(queue), expected)
		}
	})
}
