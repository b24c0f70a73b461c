package checker

import (
	"testing"
	"time"

	"decoysplice/internal/bench/history"
)

func TestAcknowledgedInputWithoutReplyNeedsTwoCopies(t *testing.T) {
	acknowledgeInput := func(copyCount int) func(*fixture) {
		return func(f *fixture) {
			const size = 100
			f.session.Connections[0].AcknowledgedSize = f.exchanges[triggerIndex].WireSize + size
			for _, stream := range f.captureHost.Streams[:copyCount] {
				stream.Wire = append(stream.Wire, history.WireRecord{Sequence: 40, Size: size, SyncTime: 3500 * time.Millisecond})
			}
		}
	}
	const cause = "acknowledged input never reached two machines"
	runVerdictTests(t, []verdictTest{
		{name: "two copies", edit: acknowledgeInput(2), expectedRate: 1},
		{name: "one copy", edit: acknowledgeInput(1), expectedRate: 1, expectedCause: cause, expectedViolationCount: 1},
		{name: "no copy", edit: acknowledgeInput(0), expectedRate: 1, expectedCause: cause, expectedViolationCount: 1},
	})
}
