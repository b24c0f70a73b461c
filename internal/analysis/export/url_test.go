package export

import (
	"slices"
	"strings"
	"testing"

	"decoysplice/internal/analysis/index"
	"decoysplice/internal/base/testenv"
	"decoysplice/internal/protocol/event"
)

func TestURLsAreFoundWhole(t *testing.T) {
	for command, expected := range map[string][]string{
		`wget 'http://a/b?k=1&os-type=x86' "http://a/invoice(1).sh";id`: {"http://a/b?k=1&os-type=x86", "http://a/invoice(1).sh"},
		`curl http://a/b|sh;wget http://a/c;(ftp://a/d)&id`:             {"http://a/b", "http://a/c", "ftp://a/d"},
		`sh -c "wget \"http://a/b;v=2\"" http://a/b\&c`:                 {"http://a/b;v=2", "http://a/b&c"},
		`printf "http://a/x\n"; echo wget http://c/x\;chmod +x x`:       {"http://a/x", "http://c/x"},
		`echo 'http://a/b; http://a/ü' ://`:                             {"http://a/b", "http://a/%C3%BC"},
	} {
		if actual := FindURLs(index.FeedItem{Activity: index.Activity{Command: command}}); !slices.Equal(actual, expected) {
			t.Errorf("%s has %q, expected %q", command, actual, expected)
		}
	}
}

func TestLongURLIsFoundWhole(t *testing.T) {
	url := "http://a/" + strings.Repeat("x", 100_000)
	if !slices.Equal(FindURLs(index.FeedItem{Activity: index.Activity{Command: "wget " + url}}), []string{url}) {
		t.Error("the URL is missing or truncated")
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
