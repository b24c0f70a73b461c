package webhook

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"testing"

	"decoysplice/internal/analysis/index"
	"decoysplice/internal/base/testenv"
	"decoysplice/internal/protocol/event"
)

func TestVoidEscalationIsRetractedAndItsSuccessorHasAnotherID(t *testing.T) {
	requests := make(chan []notification, 1)
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		var body struct{ Events []notification }
		if err := json.NewDecoder(request.Body).Decode(&body); err != nil {
			t.Error(err)
		}
		requests <- body.Events
	}))
	defer server.Close()
	sender, err := Open(server.URL, filepath.Join(t.TempDir(), "checkpoint"), index.Position{})
	testenv.RequireNoError(t, err)
	testenv.RequireNoError(t, sender.SendPage(t.Context(), index.FeedPage{Items: []index.FeedItem{
		{Session: &index.Summary{}, Activity: index.Activity{Sequence: 7, Event: event.HandoffBegin{}}},
		{Session: &index.Summary{}, Activity: index.Activity{Event: event.Retraction{Sequence: 7, Event: event.HandoffBegin{}}}},
		{Session: &index.Summary{}, Activity: index.Activity{Sequence: 7, Epoch: 1, Event: event.HandoffBegin{}}},
	}}))
	if events := <-requests; len(events) != 3 || events[1].RetractedID != events[0].ID || events[1].ID == events[0].ID || events[2].ID == events[0].ID {
		t.Errorf("the events are %+v, expected an escalation, its retraction and another escalation", events)
	}
}
