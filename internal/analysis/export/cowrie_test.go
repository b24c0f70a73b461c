package export

import (
	"net/netip"
	"strings"
	"testing"

	"decoysplice/internal/analysis/index"
	"decoysplice/internal/base/testenv"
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
