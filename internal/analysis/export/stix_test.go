package export

import (
	"bytes"
	"encoding/json"
	"strings"
	"testing"
	"time"

	"decoysplice/internal/analysis/index"
	"decoysplice/internal/base/testenv"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/protocol/event"
)

// exportDays exports one URL that was seen on each of days.
func exportDays(t *testing.T, days ...int) (indicator, sighting jsonObject) {
	var bundle Bundle
	for _, day := range days {
		activity := index.Activity{Time: time.Date(2026, 1, day, 0, 0, 0, 0, time.UTC), Command: "wget http://a/b"}
		testenv.RequireNoError(t, bundle.AddItem(index.FeedItem{Activity: activity}))
	}
	var output bytes.Buffer
	var decoded struct{ Objects []jsonObject }
	testenv.RequireNoError(t, bundle.WriteJSON(&output))
	testenv.RequireNoError(t, json.Unmarshal(output.Bytes(), &decoded))
	return decoded.Objects[0], decoded.Objects[1]
}

func TestIndicatorKeepsItsIdentityInEveryTimeRange(t *testing.T) {
	first, firstSighting := exportDays(t, 1)
	later, laterSighting := exportDays(t, 2)
	if first["id"] != later["id"] || first["created"] != later["created"] || first["modified"] == later["modified"] {
		t.Errorf("the indicators are %v and %v, expected two versions of one object", first, later)
	}
	if laterSighting["id"] == firstSighting["id"] || laterSighting["sighting_of_ref"] != first["id"] {
		t.Errorf("the sightings are %v and %v, expected two of one indicator", firstSighting, laterSighting)
	}
	if _, extended := exportDays(t, 1, 2); extended["id"] != firstSighting["id"] {
		t.Errorf("the sighting is %v, expected a version of %v", extended, firstSighting)
	}
}

func TestLaterExportHasTheNewerIndicator(t *testing.T) {
	previous, _ := exportDays(t, 2)
	for _, days := range [][]int{{1, 2}, {3}, {1}} {
		current, _ := exportDays(t, days...)
		if current["modified"].(string) <= previous["modified"].(string) {
			t.Errorf("the indicator for days %v is %v, expected a newer version than %v", days, current, previous)
		}
		previous = current
	}
}

func TestSightingWithMoreEventsIsTheNewerVersion(t *testing.T) {
	_, filtered := exportDays(t, 1, 3)
	_, complete := exportDays(t, 1, 2, 3)
	if complete["id"] != filtered["id"] || complete["modified"].(string) <= filtered["modified"].(string) {
		t.Errorf("the sighting is %v, expected a newer version of %v", complete, filtered)
	}
}

func TestSinkholedURLIsOneSTIXLiteral(t *testing.T) {
	var bundle Bundle
	var output strings.Builder
	testenv.RequireNoError(t, bundle.AddItem(index.FeedItem{Activity: index.Activity{Event: event.Egress{Protocol: "http", Detail: `GET http://a/b;c('\)`}}}))
	testenv.RequireNoError(t, bundle.WriteJSON(&output))
	if expected := `"[url:value = 'http://a/b;c(\\'\\\\)']"`; !strings.Contains(output.String(), expected) {
		t.Errorf("the bundle lacks %s:\n%s", expected, &output)
	}
}

func TestDownloadIsOneSightingOfItsURL(t *testing.T) {
	const url = "http://a/b"
	var bundle Bundle
	var output strings.Builder
	for _, id := range []record.SessionID{record.NewSessionID(), record.NewSessionID()} {
		for _, activity := range []index.Activity{
			{Command: "wget " + url}, {Event: event.Program{Arguments: []string{"bash", "-c", "wget " + url}}},
			{Event: event.Program{Arguments: []string{"wget", url}}}, {Event: event.Egress{Protocol: "http", Detail: "GET " + url}},
		} {
			activity.SessionID = id
			testenv.RequireNoError(t, bundle.AddItem(index.FeedItem{Activity: activity}))
		}
	}
	testenv.RequireNoError(t, bundle.WriteJSON(&output))
	if expected := `"count":2,`; !strings.Contains(output.String(), expected) {
		t.Errorf("the bundle lacks %s:\n%s", expected, &output)
	}
}
