package index

import (
	"slices"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/protocol/event"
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
