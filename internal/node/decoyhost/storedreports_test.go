package decoyhost

import (
	"fmt"
	"slices"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/link"
	"decoysplice/internal/protocol/event"
)

// newAcknowledgedQueue returns a queue whose first agent has stored count reports of frameType.
func newAcknowledgedQueue(t *testing.T, frameType link.FrameType, count int) *reportQueue {
	q := newReportQueue()
	q.beginIncarnation(0)
	for index := range count {
		encoded, err := record.EncodeEvent(event.Program{Path: fmt.Sprint(index)})
		testenv.RequireNoError(t, err)
		q.addFrame(link.Frame{Type: frameType, Payload: encoded})
	}
	q.acknowledgeReports(q.initialID + uint64(count) - 1)
	return q
}

func TestAgentGetsTheStoredReportsThatItLacks(t *testing.T) {
	q := newAcknowledgedQueue(t, link.FrameActivity, 3)
	for _, test := range []struct {
		lastID   uint64
		expected []string
	}{
		{q.initialID + 2, nil}, {q.initialID, []string{"1 2", "2 2"}}, {0, []string{"0 3", "1 3", "2 3"}},
	} {
		var actual []string
		lacking, sentEnds := q.beginIncarnation(test.lastID)
		for _, report := range lacking {
			details, err := record.Record{Payload: identifyReport(report, sentEnds).Payload}.DecodeEvent()
			testenv.RequireNoError(t, err)
			id := details.(event.Program).Report
			actual = append(actual, fmt.Sprint(id.Number-q.initialID, id.RepeatCount))
		}
		if !slices.Equal(actual, test.expected) {
			t.Errorf("after report %d, the numbers and repeat counts are %q, expected %q", test.lastID, actual, test.expected)
		}
	}
}

func TestKnownIssueOfEgressThatEndsWithItsSpool(t *testing.T) {
	if lacking, _ := newAcknowledgedQueue(t, link.FrameEgress, 1).beginIncarnation(0); len(lacking) > 0 {
		t.Error("an agent with a new disk gets the host's egress events again, so the known issue is gone")
	}
}
