package index

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"slices"
	"testing"
	"time"

	"decoysplice/internal/analysis/upload"
	"decoysplice/internal/base/testenv"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/capture/writer"
	"decoysplice/internal/protocol/event"
)

// requireFeed reads one page, and advances position through its encoding.
func requireFeed(t *testing.T, x *Index, query string, position *Position, expected ...string) {
	t.Helper()
	filter, filterErr := parseQuery(query)
	page, err := x.ReadFeed(t.Context(), filter, *position)
	encoded, encodeErr := json.Marshal(page.Next)
	*position = Position{}
	testenv.RequireNoError(t, errors.Join(filterErr, err, encodeErr, json.Unmarshal(encoded, position)))
	var actual []string
	for _, item := range page.Items {
		switch {
		case item.File != nil:
			actual = append(actual, fmt.Sprintf("file of %d, partial %t", item.File.Size, item.File.Partial))
		case item.Event != nil:
			actual = append(actual, item.Event.EventName())
		default:
			actual = append(actual, item.Command)
		}
	}
	if !slices.Equal(actual, expected) {
		t.Errorf("the feed of %q has %q, expected %q", query, actual, expected)
	}
}

func (s *mailSession) sendMail(body string) {
	appendBody(s.Stream, []byte(body))
	s.sendCommand("BDAT 0 LAST")
}

func TestFilteredFeedHasTheWholeSessionOnce(t *testing.T) {
	t.Parallel()
	session := startMailSession(t)
	x := openIndex(t, t.TempDir(), session.cluster.NewReader())
	var byCommand, byState Position
	session.sendMail("text")
	requireFeed(t, x, "command=vrfy", &byCommand)
	requireFeed(t, x, "state=closed", &byState)
	session.sendCommand("VRFY")
	earlier := []string{"connect", "BDAT 0 LAST", "file of 4, partial false", "VRFY"}
	requireFeed(t, x, "command=vrfy", &byCommand, earlier...)
	testenv.RequireNoError(t, session.WaitDurable(t.Context(), session.AppendEvent(event.Close{})))
	rebuilt := openIndex(t, t.TempDir(), session.cluster.NewReader())
	requireFeed(t, rebuilt, "command=vrfy", &byCommand, "close")
	requireFeed(t, rebuilt, "state=closed", &byState, append(earlier, "close")...)
	requireFeed(t, rebuilt, "state=closed", &byState)
}

func TestSessionOfALostProxyEndsItsUploadAndClosesOnce(t *testing.T) {
	t.Parallel()
	session := startMailSession(t)
	x := openIndex(t, t.TempDir(), session.cluster.NewReader())
	var position Position
	appendBody(session.Stream, []byte("text"))
	testenv.RequireNoError(t, session.writer.Flush(t.Context()))
	requireFeed(t, x, "", &position, "connect")
	recordLoss := func() {
		session.writer.OpenStream(record.NewSessionID()).AppendEvent(event.ProxyLoss{Before: time.Now()})
		testenv.RequireNoError(t, session.writer.Flush(t.Context()))
	}
	recordLoss()
	requireFeed(t, x, "", &position, "file of 4, partial true", "close")
	rebuilt := openIndex(t, t.TempDir(), session.cluster.NewReader())
	requireFeed(t, rebuilt, "", &Position{}, "connect", "file of 4, partial true", "close")
	recordLoss()
	requireFeed(t, rebuilt, "", &position)
	testenv.RequireNoError(t, session.WaitDurable(t.Context(), session.AppendEvent(event.Close{Reason: "proxy lost"})))
	requireFeed(t, rebuilt, "", &position)
}

func TestFeedOmitsNoFileAfterTheIndexIsRolledBack(t *testing.T) {
	t.Parallel()
	session, directory, backup := startMailSession(t), t.TempDir(), t.TempDir()
	testenv.RequireNoError(t, openIndex(t, directory, nil).Close())
	testenv.RequireNoError(t, os.CopyFS(backup, os.DirFS(directory)))
	// The rolled back index saves these files in the order of their shards.
	sendMail := func(shardIndex byte, body string) {
		id := record.NewSessionID()
		id[len(id)-1] = shardIndex
		session.Stream = session.writer.OpenStream(id)
		session.AppendEvent(event.Connect{Protocol: "smtp"})
		session.sendMail(body)
	}
	var position Position
	sendMail(1, "a")
	requireFeed(t, openIndex(t, directory, session.cluster.NewReader()), "", &position, "connect", "connect", "BDAT 0 LAST", "file of 1, partial false")
	sendMail(0, "bb")
	requireFeed(t, openIndex(t, backup, session.cluster.NewReader()), "", &position, "connect", "BDAT 0 LAST", "file of 2, partial false")
}

func TestSessionWhoseStartHasExpiredIsFoundWithItsMail(t *testing.T) {
	t.Parallel()
	session := startMailSession(t)
	stream, _, err := session.writer.PrepareStream(record.GetFirstSessionID(time.Now().Add(-time.Hour)), netip.Addr{}, writer.Position{LastSequence: 9})
	testenv.RequireNoError(t, err)
	session.Stream = stream
	session.sendCommand("BDAT 4")
	session.sendMail("text")
	x := openIndex(t, t.TempDir(), session.cluster.NewReader())
	requireFeed(t, x, "command=bdat", &Position{}, "BDAT 4", "BDAT 0 LAST", "file of 4, partial false")
}

func TestNarrowedFeedReadsNoFileOfAnotherSession(t *testing.T) {
	t.Parallel()
	session := startMailSession(t)
	session.sendCommand("VRFY")
	x, files := openIndex(t, t.TempDir(), session.cluster.NewReader()), make([]upload.File, maxFilePageSize)
	otherID := record.GetFirstSessionID(time.Now().Add(time.Minute))
	for number := range files {
		files[number] = upload.File{Session: otherID, Number: number, Time: time.Now(), SHA256: commonFileHash}
	}
	testenv.RequireNoError(t, x.runWrite(t.Context(), func(tx *transaction) { tx.saveFiles(files) }))
	filter, _ := parseQuery("command=vrfy")
	filter, err := x.NarrowFilter(t.Context(), filter)
	testenv.RequireNoError(t, err)
	if page, err := x.ReadFeed(t.Context(), filter, Position{}); err != nil || !page.IsLast || len(page.Items) != 2 {
		t.Errorf("the page has %d items, IsLast %t and the error %v, expected the last page with 2 items", len(page.Items), page.IsLast, err)
	}
}
