package egress

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"decoysplice/internal/protocol/event"
)

func TestFloodIsCountedAndDoesNotHideARequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var events []event.Egress
		limiter := NewLimiter(1, 2, func(attempt event.Egress) { events = append(events, attempt) })
		for range 1000 {
			limiter.Report(event.Egress{Action: Blocked})
		}
		limiter.Report(event.Egress{Action: Sinkholed, Detail: strings.Repeat("x", 1<<20)})
		time.Sleep(time.Second)
		limiter.Report(event.Egress{Action: Blocked})
		if len(events) != 4 || events[2].SuppressedCount != 998 || len(events[2].Detail) != detailLengthLimit || events[3].SuppressedCount != 0 {
			t.Errorf("events are %.40v", events)
		}
	})
}
