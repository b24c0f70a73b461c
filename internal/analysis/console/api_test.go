package console

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"decoysplice/internal/analysis/index"
	"decoysplice/internal/base/testenv"
	"decoysplice/internal/capture/capturetest"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/protocol/event"
)

func TestMistakesInARequestAreNamed(t *testing.T) {
	cluster := capturetest.StartCluster(t, capturetest.Options{Machines: []string{"a", "b"}})
	w := cluster.NewWriter("proxy-1")
	for number := range byte(2) {
		w.OpenStream(record.SessionID{1, number}).AppendEvent(event.Connect{Protocol: "removed"})
	}
	opened, err := index.Open(t.TempDir(), cluster.NewReader())
	testenv.RequireNoError(t, err)
	defer opened.Close()
	opened.Protocols = []string{"postgres"}
	testenv.RequireNoError(t, errors.Join(w.Flush(t.Context()), opened.Update(t.Context())))
	api := (&server{Options: Options{Index: opened.Catalog}}).newAPI()
	for path, expected := range map[string]string{
		"sessions?protocol=postgres": "", "sessions?protocol=removed": "",
		"sessions?protocol=postgresql": "expected one of postgres", "top/user?src=198.18.6.1": `"src"`, "sessions/01": "ambiguous",
	} {
		response := httptest.NewRecorder()
		api.ServeHTTP(response, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/api/v1/"+path, nil))
		if (response.Code == http.StatusBadRequest) != (expected != "") || !strings.Contains(response.Body.String(), expected) {
			t.Errorf("%s: the response is %d %q, expected %q", path, response.Code, response.Body, expected)
		}
	}
}
