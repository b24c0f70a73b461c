package index

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/protocol/event"
	"decoysplice/internal/protocol/smtp"
)

// smallChunkSize holds fewer than maxSmallChunkCount activities.
const smallChunkSize, maxSmallChunkCount = 8 * activityOverhead, 9

func TestEncodedFeedHasEachSummaryOnce(t *testing.T) {
	const itemCount, maxItemSize = 1000, 200
	first, second := &Summary{User: strings.Repeat("a", 256), Reports: &legHistory{EmulatedFiles: make([]uint64, 2000)}}, &Summary{}
	var items, decoded feedItems
	for index := range itemCount {
		items = append(items, FeedItem{Activity: Activity{Command: "true", Time: trafficStart}, Session: []*Summary{first, second}[index%2]})
	}
	encoded, err := encodeValue(items)
	testenv.RequireNoError(t, err)
	if len(encoded) > itemCount*maxItemSize {
		t.Errorf("%d items have %d bytes, expected at most %d each", itemCount, len(encoded), maxItemSize)
	}
	testenv.RequireNoError(t, decodeValue(encoded, &decoded))
	for index, item := range decoded {
		if item.Session != decoded[index%2].Session || item.Session.User != items[index].Session.User {
			t.Fatalf("item %d has the session %+v, expected that of item %d", index, item.Session, index%2)
		}
	}
}

func listCommands(items []FeedItem) (commands []string) {
	for _, item := range items {
		if item.Command != "" {
			commands = append(commands, item.Command)
		}
	}
	return commands
}

func TestEarlierActivityOfALongSessionIsPaged(t *testing.T) {
	t.Parallel()
	x, appendAndIndex := startRawLog(t)
	filter, _ := parseQuery("command=last")
	var position Position
	var expected, actual []string
	readFeed := func() {
		for page := (FeedPage{}); !page.IsLast; position = page.Next {
			var err error
			page, err = x.ReadFeed(t.Context(), filter, position)
			testenv.RequireNoError(t, err)
			if actual = append(actual, listCommands(page.Items)...); len(page.Items) > 2*maxSmallChunkCount {
				t.Errorf("a page has %d items, expected at most %d", len(page.Items), 2*maxSmallChunkCount)
			}
		}
	}
	x.chunkSize = smallChunkSize
	appendAndIndex(0, 1, event.Connect{Protocol: smtp.Name})
	for _, command := range append(strings.Split(strings.Repeat("abcdefghij", 6), ""), "last", "next") {
		expected = append(expected, command)
		appendAndIndex(0, uint64(1+len(expected)), command)
		readFeed()
	}
	if !slices.Equal(actual, expected) || len(position.Selection.Cutoffs) > 0 {
		t.Errorf("the feed has %q and the cutoffs %v, expected %q and none", actual, position.Selection.Cutoffs, expected)
	}
}

func TestHistoriesExceedAChunkOnlyForOneSession(t *testing.T) {
	t.Parallel()
	session := startMailSession(t)
	var expected, actual []string
	for index, commandCount := range []int{2, 40, 1, 2, 6, 6} {
		session.Stream = session.writer.OpenStream(record.GetFirstSessionID(time.Now().Add(time.Duration(index) * time.Second)))
		session.AppendEvent(event.Connect{Protocol: smtp.Name})
		for number := range commandCount {
			expected = append(expected, fmt.Sprint("NOOP ", index, number))
			session.sendCommand(expected[len(expected)-1])
		}
	}
	x := openIndex(t, t.TempDir(), session.cluster.NewReader())
	x.chunkSize = smallChunkSize
	testenv.RequireNoError(t, x.Update(t.Context()))
	testenv.RequireNoError(t, x.ReadHistories(t.Context(), Filter{}, func(items []FeedItem, sessionCount int) error {
		if actual = append(actual, listCommands(items)...); sessionCount > 1 && len(items) > maxSmallChunkCount {
			t.Errorf("%d sessions have %d items, expected at most %d", sessionCount, len(items), maxSmallChunkCount)
		}
		return nil
	}))
	if !slices.Equal(actual, expected) {
		t.Errorf("the histories have %q, expected %q", actual, expected)
	}
}

func TestLongSessionIsAppliedAgainInChunks(t *testing.T) {
	t.Parallel()
	const validCount, voidCount = 30, 10
	x, appendAndIndex := startRawLog(t)
	x.chunkSize = smallChunkSize
	appendAndIndex(0, 1, event.Connect{Protocol: smtp.Name})
	for index := range validCount + voidCount {
		appendAndIndex(0, uint64(2+index), fmt.Sprintf("number %d.", index%(validCount+voidCount/2)))
	}
	appendAndIndex(1, 2+validCount, event.Migration{To: "proxy-2"})
	requireMatchCount(t, x, 1, "command=number 0.", "command=number 29.", "protocol=smtp")
	requireMatchCount(t, x, 0, "command=number 30.", "command=number 34.")
	if actual := searchIndex(t, x, "", Page{Limit: 1})[0].CommandCount; actual != validCount {
		t.Errorf("the session has %d commands, expected %d", actual, validCount)
	}
}
