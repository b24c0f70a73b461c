package index

import (
	"slices"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/protocol/event"
	"decoysplice/internal/protocol/smtp"
)

func TestCloseOfAReturningProxyEqualsTheDerivedOne(t *testing.T) {
	t.Parallel()
	session := startMailSession(t)
	session.sendCommand("NOOP")
	testenv.RequireNoError(t, session.WaitDurable(t.Context(), session.AppendEvent(event.Close{Reason: "proxy lost"})))
	page, err := openIndex(t, t.TempDir(), session.cluster.NewReader()).ReadFeed(t.Context(), Filter{}, Position{})
	testenv.RequireNoError(t, err)
	index := slices.IndexFunc(page.Items, FeedItem.isLateClose)
	if len(page.Items) != 3 || index < 1 || !page.Items[2].Time.Equal(page.Items[1].Time) {
		t.Errorf("the items are %+v, expected a close with the reason %s at the time of the command", page.Items, ReasonProxyLost)
	}
}

func TestFeedReplacesADerivedCloseByOneWithAnotherReason(t *testing.T) {
	t.Parallel()
	x, appendAndIndex := startRawLog(t)
	var position Position
	appendAndIndex(0, 1, event.Connect{Protocol: smtp.Name, Proxy: "proxy-1"})
	appendAndIndex(0, 0, event.ProxyLoss{Proxy: "proxy-1", Before: time.Now()})
	requireFeed(t, x, "", &position, "connect", "close")
	appendAndIndex(0, 2, event.Close{Reason: "client reset"})
	requireFeed(t, x, "", &position, "close", "retraction")
	requireFeed(t, x, "", &position)
	requireFeed(t, x, "", &Position{}, "connect", "close")
}

func TestFeedReplacesADerivedCloseAfterLateRecords(t *testing.T) {
	t.Parallel()
	x, appendAndIndex := startRawLog(t)
	var position, selected, excluded Position
	appendAndIndex(0, 1, event.Connect{Protocol: smtp.Name, Proxy: "proxy-1"})
	appendAndIndex(0, 2, "NOOP")
	appendAndIndex(0, 0, event.ProxyLoss{Proxy: "proxy-1", Before: time.Now()})
	requireFeed(t, x, "", &position, "connect", "NOOP", "close")
	requireFeed(t, x, "command=NOOP", &selected, "connect", "NOOP", "close")
	requireFeed(t, x, "command=QUIT", &excluded)
	earlierFormat := position
	earlierFormat.Losses = lossHistory{Times: position.Losses.Times, Closed: position.Losses.Closed}
	appendAndIndex(0, 3, event.HandoffBegin{})
	appendAndIndex(0, 4, event.Close{Reason: "proxy lost"})
	repeated := position
	requireFeed(t, x, "", &position, "handoff_begin", "retraction", "close")
	requireFeed(t, x, "", &repeated, "handoff_begin", "retraction", "close")
	requireFeed(t, x, "", &position)
	requireFeed(t, x, "command=NOOP", &selected, "handoff_begin", "retraction", "close")
	requireFeed(t, x, "command=QUIT", &excluded)
	requireFeed(t, x, "", &earlierFormat, "handoff_begin")
	requireFeed(t, x, "", &Position{}, "connect", "NOOP", "handoff_begin", "close")
}

// applyCloses adds the times of the next page's closes to closeTimes, and removes the retracted ones.
func applyCloses(t *testing.T, x *Index, position *Position, closeTimes []time.Time) []time.Time {
	t.Helper()
	page, err := x.ReadFeed(t.Context(), Filter{}, *position)
	testenv.RequireNoError(t, err)
	*position = page.Next
	for _, item := range page.Items {
		switch details := item.Event.(type) {
		case event.Close:
			closeTimes = append(closeTimes, item.Time)
		case event.Retraction:
			index := slices.IndexFunc(closeTimes, details.Time.Equal)
			if index < 0 {
				t.Fatalf("a retraction names %v, expected one of %v", details.Time, closeTimes)
			}
			closeTimes = slices.Delete(closeTimes, index, index+1)
		}
	}
	return closeTimes
}

func TestFollowerHasTheCloseTimeOfAnExportAfterEachLateRecord(t *testing.T) {
	t.Parallel()
	x, appendAndIndex := startRawLog(t)
	var position Position
	appendAndIndex(0, 1, event.Connect{Protocol: smtp.Name, Proxy: "proxy-1"})
	appendAndIndex(0, 0, event.ProxyLoss{Proxy: "proxy-1", Before: time.Now()})
	actual := applyCloses(t, x, &position, nil)
	for index, content := range []any{"NOOP", event.HandoffBegin{}, event.Discard{Decoy: "full-1"}, event.Close{Reason: "client reset"}} {
		appendAndIndex(0, uint64(index+2), content)
		actual = applyCloses(t, x, &position, actual)
		if expected := applyCloses(t, x, &Position{}, nil); len(expected) != 1 || !slices.EqualFunc(actual, expected, time.Time.Equal) {
			t.Errorf("after %#v, the follower's close times are %v, expected %v", content, actual, expected)
		}
	}
}
