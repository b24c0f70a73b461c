package index

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
	"decoysplice/internal/protocol/smtp"
)

// uploadFollower holds the uploads and closes of a feed that have not been retracted.
type uploadFollower struct {
	query    string
	position Position
	events   []string
}

func (f *uploadFollower) readEvents(t *testing.T, x *Index) []string {
	t.Helper()
	filter, filterErr := parseQuery(f.query)
	page, err := x.ReadFeed(t.Context(), filter, f.position)
	encoded, encodeErr := json.Marshal(page.Next)
	f.position = Position{}
	testenv.RequireNoError(t, errors.Join(filterErr, err, encodeErr, json.Unmarshal(encoded, &f.position)))
	for _, item := range page.Items {
		if item.File != nil {
			f.events = append(f.events, fmt.Sprintf("upload at %d of %d bytes, partial %t", item.Time.UnixNano(), item.File.Size, item.File.Partial))
		}
		switch details := item.Event.(type) {
		case event.Close:
			f.events = append(f.events, fmt.Sprint("close at ", item.Time.UnixNano()))
		case event.Retraction:
			prefix := fmt.Sprint("close at ", details.Time.UnixNano())
			if details.Event == nil {
				prefix = fmt.Sprint("upload at ", details.Time.UnixNano())
			}
			index := slices.IndexFunc(f.events, func(text string) bool { return strings.HasPrefix(text, prefix) })
			if index < 0 {
				t.Fatalf("the feed of %q retracts the %s, expected one of %q", f.query, prefix, f.events)
			}
			f.events = slices.Delete(f.events, index, index+1)
		}
	}
	slices.Sort(f.events)
	return f.events
}

func TestFollowerHasTheUploadsAndCloseOfANewIndexAfterLateRecords(t *testing.T) {
	t.Parallel()
	type logEntry struct {
		epoch    uint16
		sequence uint64
		content  any
	}
	body := protocol.Message{Kind: smtp.KindBody, Flags: protocol.Opaque, Data: []byte("text")}
	loss := logEntry{0, 0, event.ProxyLoss{Proxy: "proxy-1", Before: time.Now().Add(time.Hour)}}
	lateClose, migration := event.Close{Reason: ReasonProxyLost}, logEntry{1, 4, event.Migration{From: "proxy-1", To: "proxy-2"}}
	for name, entries := range map[string][]logEntry{
		"late close":     {loss, {0, 4, lateClose}},
		"late event":     {loss, {0, 4, event.HandoffBegin{}}, {0, 5, lateClose}},
		"late data":      {loss, {0, 4, body}, {0, 5, "BDAT 0 LAST"}, {0, 6, lateClose}},
		"another reason": {loss, {0, 4, event.Close{Reason: "client reset"}}},
		"void close":     {{0, 4, event.Close{}}, migration, {1, 5, "BDAT 0 LAST"}, {1, 6, event.Close{}}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			x, appendAndIndex := startRawLog(t)
			followers := []*uploadFollower{{}, {query: "command=BDAT"}, {query: "command=LAST"}}
			var rebuilding uploadFollower
			for _, entry := range append([]logEntry{{0, 1, event.Connect{Protocol: smtp.Name, Proxy: "proxy-1"}}, {0, 2, "BDAT 8"}, {0, 3, body}}, entries...) {
				appendAndIndex(entry.epoch, entry.sequence, entry.content)
				for _, follower := range followers {
					follower.readEvents(t, x)
				}
				if len(rebuilding.events) == 0 {
					rebuilding.readEvents(t, x)
				}
			}
			rebuilt := openIndex(t, t.TempDir(), x.log)
			isComplete := slices.ContainsFunc(entries, func(entry logEntry) bool { return entry.content == "BDAT 0 LAST" })
			if events := rebuilding.readEvents(t, rebuilt); len(events) != 2 || !strings.HasSuffix(events[1], fmt.Sprint("partial ", !isComplete)) {
				t.Errorf("after a rebuild, the follower has %q, expected a close and one upload with partial %t", events, !isComplete)
			}
			for _, follower := range append(followers, &rebuilding) {
				expected := (&uploadFollower{query: follower.query}).readEvents(t, rebuilt)
				if !slices.Equal(follower.events, expected) {
					t.Errorf("the follower of %q has %q, expected %q", follower.query, follower.events, expected)
				}
				if actual := (&uploadFollower{query: follower.query}).readEvents(t, x); !slices.Equal(actual, expected) {
					t.Errorf("an export of %q from the follower's index has %q, expected %q", follower.query, actual, expected)
				}
			}
		})
	}
}
