package webhook

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"path/filepath"
	"strings"
	"testing"

	"decoysplice/internal/analysis/index"
	"decoysplice/internal/base/testenv"
	"decoysplice/internal/protocol/event"
)

func TestHeadersAreSentWithTheEventsOfTheNamedRules(t *testing.T) {
	var items []index.FeedItem
	for _, details := range []event.Event{
		event.HandoffBegin{Rule: "download"}, event.RuleMatch{Rule: "secret", Outcome: event.RuleAlerted}, event.RuleMatch{Rule: "survey", Outcome: event.RuleTagged},
		event.RuleMatch{Rule: "secret", Outcome: event.RuleLimited}, event.Program{Arguments: []string{"curl", "http://a/b"}},
	} {
		items = append(items, index.FeedItem{Session: &index.Summary{}, Activity: index.Activity{Event: details}})
	}
	requests := make(chan string, 1)
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		var body struct {
			Events []struct{ Type, Rule, URL string }
		}
		err := json.NewDecoder(request.Body).Decode(&body)
		requests <- fmt.Sprint(request.Header["Authorization"], request.Header["Content-Type"], body.Events, err)
	}))
	defer server.Close()
	for query, expected := range map[string]string{
		"":               "[{escalation download } {alert secret } {url  http://a/b}]",
		"rule=download":  "[{escalation download } {url  http://a/b}]",
		"rule-regex=^s.": "[{alert secret } {tag survey } {url  http://a/b}]",
	} {
		sender, err := Open(server.URL+"\r\n\r\nAuthorization: Splunk a:b\r\n", filepath.Join(t.TempDir(), "checkpoint"), findLogStart)
		testenv.RequireNoError(t, err)
		values, _ := url.ParseQuery(query)
		sender.Filter, err = index.ParseFilter(values)
		testenv.RequireNoError(t, err)
		testenv.RequireNoError(t, sender.SendPage(t.Context(), index.FeedPage{Items: items}))
		if actual := <-requests; actual != "[Splunk a:b] [application/json] "+expected+" <nil>" {
			t.Errorf("%q sent %s, expected %s", query, actual, expected)
		}
	}
}

func TestInvalidHeaderIsRefusedWithoutItsText(t *testing.T) {
	for _, line := range []string{"secret", "a secret: b", "https://secret", "A: secret\x00"} {
		if _, err := parseEndpoint("https://a\n" + line); err == nil || strings.Contains(err.Error(), "secret") {
			t.Errorf("%q gives the error %v", line, err)
		}
	}
}
