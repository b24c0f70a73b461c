package audit

import (
	"net/netip"
	"testing"
	"time"

	"decoysplice/internal/protocol/event"
)

func TestOneSourceCannotSpendTheHostsBudget(t *testing.T) {
	budget, now := newContentBudget(), time.Now()
	for range 600 {
		now = now.Add(time.Second)
		for budget.reserveBytes(now, netip.MustParseAddr("198.18.0.1"), 1<<20) {
			continue
		}
	}
	for index := range contentLimit / event.MaxFileSize {
		if !budget.reserveBytes(now, netip.MustParseAddr("198.18.0.2"), event.MaxFileSize) {
			t.Errorf("file %d of another source is not recorded", index)
		}
	}
}
