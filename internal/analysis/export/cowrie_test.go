package export

import (
	"net/netip"
	"strings"
	"testing"
	"time"

	"decoysplice/internal/analysis/index"
	"decoysplice/internal/base/testenv"
	"decoysplice/internal/protocol/event"
)

func TestSensorIsTheProxyAtTheTimeOfTheEvent(t *testing.T) {
	address := netip.MustParseAddrPort("192.0.2.1:22")
	item := index.FeedItem{Activity: index.Activity{Command: "id"}, Proxy: "former", Session: &index.Summary{Proxy: "latest", Source: address, Target: address}}
	var output strings.Builder
	testenv.RequireNoError(t, WriteCowrieEvent(&output, item))
	if expected := `"sensor":"former"`; !strings.Contains(output.String(), expected) {
		t.Errorf("the event lacks %s: %s", expected, &output)
	}
}

func TestRetractionOfAnUploadNamesItsEvent(t *testing.T) {
	item := index.FeedItem{Activity: index.Activity{Event: event.Retraction{Time: time.Unix(1, 0), IsUpload: true}}, Session: &index.Summary{}}
	var output strings.Builder
	testenv.RequireNoError(t, WriteCowrieEvent(&output, item))
	if expected := `"retracted_eventid":"cowrie.session.file_upload","retracted_timestamp":"1970-01-01T00:00:01.000000Z"`; !strings.Contains(output.String(), expected) {
		t.Errorf("the event lacks %s: %s", expected, &output)
	}
}
