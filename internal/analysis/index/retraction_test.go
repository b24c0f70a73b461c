package index

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
	"decoysplice/internal/protocol/smtp"
)

func TestFeedRetractsExactlyTheVoidActivityThatItHasReturned(t *testing.T) {
	t.Parallel()
	x, appendAndIndex := startRawLog(t)
	var all, filtered Position
	appendAndIndex(0, 1, event.Connect{Protocol: smtp.Name})
	appendAndIndex(0, 2, "void")
	requireFeed(t, x, "", &all, "connect", "void")
	requireFeed(t, x, "command=void", &filtered, "connect", "void")
	appendAndIndex(1, 2, event.Migration{To: "proxy-2"})
	requireFeed(t, x, "", &all, "migration", "retraction")
	requireFeed(t, x, "command=void", &filtered, "retraction")

	appendAndIndex(0, 3, "late")
	requireFeed(t, x, "", &all)
	requireFeed(t, x, "", &Position{}, "connect", "migration")
}

func TestFeedRetractsTheCloseOfASessionThatWasTakenOverLate(t *testing.T) {
	t.Parallel()
	x, appendAndIndex := startRawLog(t)
	var position Position
	appendAndIndex(0, 1, event.Connect{Protocol: smtp.Name, Proxy: "proxy-1"})
	appendAndIndex(0, 0, event.ProxyLoss{Proxy: "proxy-1", Before: time.Now()})
	requireFeed(t, x, "", &position, "connect", "close")
	appendAndIndex(1, 2, event.Migration{To: "proxy-2"})
	appendAndIndex(1, 3, event.Close{})
	requireFeed(t, x, "", &position, "migration", "retraction", "close")
}

func TestRetractionNamesTheSequenceAndEpochOfTheVoidRecord(t *testing.T) {
	t.Parallel()
	x, appendAndIndex := startRawLog(t)
	var position Position
	appendAndIndex(0, 1, event.Connect{Protocol: smtp.Name})
	appendAndIndex(1, 2, event.Migration{To: "proxy-2"})
	appendAndIndex(1, 4, event.HandoffBegin{})
	requireFeed(t, x, "", &position, "connect", "migration", "handoff_begin")
	appendAndIndex(2, 3, event.Migration{To: "proxy-3"})
	page, err := x.ReadFeed(t.Context(), Filter{}, position)
	if err != nil || !slices.ContainsFunc(page.Items, func(item FeedItem) bool {
		retraction, _ := item.Event.(event.Retraction)
		return retraction.Sequence == 4 && retraction.Epoch == 1
	}) {
		t.Errorf("the items are %+v, expected a retraction of sequence 4 in epoch 1; error %v", page.Items, err)
	}
}

func TestRecordThatANewOwnerRepeatsIsNeitherRetractedNorReturnedAgain(t *testing.T) {
	t.Parallel()
	session := startMailSession(t)
	x := openIndex(t, t.TempDir(), session.cluster.NewReader())
	session.KeepRecentRecords()
	for _, node := range session.cluster.Nodes { // The position has only the records that are not durable.
		node.Stop()
	}
	sequence := session.AppendMessage(protocol.Input, smtp.NewCommand([]byte("repeated")))
	moved := session.GetPosition()
	for _, node := range session.cluster.Nodes {
		node.Start()
	}
	for _, node := range session.cluster.Nodes {
		node.WaitForCatchUp()
	}
	testenv.RequireNoError(t, session.WaitDurable(t.Context(), sequence))
	var position Position
	requireFeed(t, x, "", &position, "connect", "repeated")

	moved.Epoch++
	successor := session.cluster.NewWriter("proxy-2")
	stream, resume, err := successor.PrepareStream(searchIndex(t, x, "", Page{Limit: 1})[0].ID, netip.Addr{}, moved)
	testenv.RequireNoError(t, err)
	resume()
	testenv.RequireNoError(t, successor.Flush(t.Context()))
	requireFeed(t, x, "", &position)
	testenv.RequireNoError(t, stream.WaitDurable(t.Context(), stream.AppendEvent(event.Migration{To: "proxy-2"})))
	requireFeed(t, x, "", &position, "migration")
	requireFeed(t, x, "", &Position{}, "connect", "repeated", "migration")
}
