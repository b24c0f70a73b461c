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

func TestKnownIssueOfADerivedCloseBeforeLateRecords(t *testing.T) {
	x, appendAndIndex := startRawLog(t)
	var position Position
	appendAndIndex(0, 1, event.Connect{Protocol: smtp.Name, Proxy: "proxy-1"})
	appendAndIndex(0, 0, event.ProxyLoss{Proxy: "proxy-1", Before: time.Now()})
	requireFeed(t, x, "", &position, "connect", "close")
	appendAndIndex(0, 2, event.HandoffBegin{})
	appendAndIndex(0, 3, event.Close{Reason: "proxy lost"})
	// Once the issue is fixed, the follower also gets a retraction and the later close.
	requireFeed(t, x, "", &position, "handoff_begin")
	requireFeed(t, x, "", &Position{}, "connect", "handoff_begin", "close")
}
