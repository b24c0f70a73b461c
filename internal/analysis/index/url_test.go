package index

import (
	"slices"
	"strings"
	"testing"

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
		if actual := (Activity{Command: command}).FindURLs(); !slices.Equal(actual, expected) {
			t.Errorf("%s has %q, expected %q", command, actual, expected)
		}
	}
}

func TestLongURLIsFoundWhole(t *testing.T) {
	url := "http://a/" + strings.Repeat("x", 100_000)
	if !slices.Equal(Activity{Command: "wget " + url}.FindURLs(), []string{url}) {
		t.Error("the URL is missing or truncated")
	}
}

func TestURLsAreFoundInAProgramsArguments(t *testing.T) {
	program := event.Program{Arguments: []string{"http://name/", "-q", "http://a/b;c(1)", "--proxy=http://d:8080", "cd /tmp;curl http://e/f|sh"}}
	if actual, expected := (Activity{Event: program}).FindURLs(), []string{"http://a/b;c(1)", "http://d:8080", "http://e/f"}; !slices.Equal(actual, expected) {
		t.Errorf("the URLs are %q, expected %q", actual, expected)
	}
}
