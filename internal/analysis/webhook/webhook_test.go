package webhook

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"decoysplice/internal/analysis/index"
	"decoysplice/internal/base/testenv"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/protocol/event"
)

// sendItems returns the events that a sender with checkpointPath posts for items.
func sendItems(t *testing.T, checkpointPath string, items []index.FeedItem) []notification {
	requests := make(chan []notification, 1)
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		var body struct{ Events []notification }
		if err := json.NewDecoder(request.Body).Decode(&body); err != nil {
			t.Error(err)
		}
		requests <- body.Events
	}))
	defer server.Close()
	sender, err := Open(server.URL, checkpointPath, findLogStart)
	testenv.RequireNoError(t, err)
	testenv.RequireNoError(t, sender.SendPage(t.Context(), index.FeedPage{Items: items}))
	return <-requests
}

func TestVoidEscalationIsRetractedAndItsSuccessorHasAnotherID(t *testing.T) {
	events := sendItems(t, filepath.Join(t.TempDir(), "checkpoint"), []index.FeedItem{
		{Session: &index.Summary{}, Activity: index.Activity{Sequence: 7, Event: event.HandoffBegin{}}},
		{Session: &index.Summary{}, Activity: index.Activity{Event: event.Retraction{Sequence: 7, Event: event.HandoffBegin{}}}},
		{Session: &index.Summary{}, Activity: index.Activity{Sequence: 7, Epoch: 1, Event: event.HandoffBegin{}}},
	})
	if len(events) != 3 || events[1].RetractedID != events[0].ID || events[1].ID == events[0].ID || events[2].ID == events[0].ID {
		t.Errorf("the events are %+v, expected an escalation, its retraction and another escalation", events)
	}
}

func TestEscalationIsRetractedByTheIDThatAnEarlierReleaseSent(t *testing.T) {
	legacyID := record.SessionID{}.String() + "-7"
	checkRetractedIDs := func(checkpointPath string, escalationTime time.Time, expected ...string) {
		t.Helper()
		retraction := event.Retraction{Time: escalationTime, Sequence: 7, Epoch: 1, Event: event.HandoffBegin{}}
		var actual []string
		for _, sent := range sendItems(t, checkpointPath, []index.FeedItem{{Session: &index.Summary{}, Activity: index.Activity{Event: retraction}}}) {
			actual = append(actual, sent.RetractedID)
		}
		if !slices.Equal(actual, expected) {
			t.Errorf("the retracted IDs are %v, expected %v", actual, expected)
		}
	}
	legacyPath, newPath := filepath.Join(t.TempDir(), "checkpoint"), filepath.Join(t.TempDir(), "checkpoint")
	testenv.RequireNoError(t, os.WriteFile(legacyPath, []byte(`{"version":1}`), 0o600))
	earlierTime := time.Now().Add(-time.Minute)
	for range 2 { // The second sender resumes from the first one's checkpoint.
		checkRetractedIDs(legacyPath, earlierTime, legacyID+"-1", legacyID)
		checkRetractedIDs(legacyPath, time.Now().Add(time.Minute), legacyID+"-1")
		checkRetractedIDs(newPath, earlierTime, legacyID+"-1")
	}
}

func findLogStart() (index.Position, error) { return index.Position{}, nil }

func TestCutCommandsAreMarked(t *testing.T) {
	var items []index.FeedItem
	for _, details := range []event.Event{
		event.HandoffBegin{Command: strings.Repeat("a", maxTextSize)}, event.HandoffBegin{Command: strings.Repeat("a", maxTextSize+1)},
		event.RuleMatch{Outcome: event.RuleAlerted, Command: strings.Repeat("a", maxTextSize), IsTruncated: true},
	} {
		items = append(items, index.FeedItem{Session: &index.Summary{}, Activity: index.Activity{Event: details}})
	}
	for position, sent := range sendItems(t, filepath.Join(t.TempDir(), "checkpoint"), items) {
		if len(sent.Command) != 8192 || sent.IsTruncated != (position > 0) {
			t.Errorf("event %d has %d bytes and truncated=%t", position, len(sent.Command), sent.IsTruncated)
		}
	}
}

func TestTextIsEscapedOnce(t *testing.T) {
	bodies := make(chan []byte, 1)
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body) // A truncated body fails the test.
		bodies <- body
	}))
	defer server.Close()
	sender, err := Open(server.URL, filepath.Join(t.TempDir(), "checkpoint"), findLogStart)
	testenv.RequireNoError(t, err)
	item := index.FeedItem{Session: &index.Summary{}, Activity: index.Activity{Event: event.HandoffBegin{Command: "a\x1b\xff"}}}
	testenv.RequireNoError(t, sender.SendPage(t.Context(), index.FeedPage{Items: []index.FeedItem{item}}))
	var body struct {
		Text   string
		Events []notification
	}
	testenv.RequireNoError(t, json.Unmarshal(<-bodies, &body))
	if !strings.HasSuffix(body.Text, "`a‹\\x1b›‹\\xff›`") || body.Events[0].Command != "a\x1b‹\\xff›" {
		t.Errorf("the request is %+v", body)
	}
}
