package verify_test

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"decoysplice/internal/protocol/adapters"
	"decoysplice/internal/protocol/verify"
)

const corpusLag = 30 * time.Second

func readCorpus(t testing.TB, pattern string) []verify.Pair {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join("testdata/corpus", pattern))
	if err != nil || len(paths) == 0 {
		t.Fatalf("no corpus file matches %q: %v", pattern, err)
	}
	var pairs []verify.Pair
	for _, path := range paths {
		data, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		read, err := verify.ReadPairs(strings.NewReader(string(data)))
		if err != nil {
			t.Fatal(err)
		}
		pairs = append(pairs, read...)
	}
	return pairs
}

func TestCorpusVerdictsEqualLabels(t *testing.T) {
	for _, pair := range readCorpus(t, "*.jsonl") {
		divergence := getCatalog(t).ComparePair(pair, adapters.New(nil), corpusLag)
		if (divergence == nil) != (pair.Expected == "match") {
			t.Errorf("%s is labelled %s, but the result is %+v", pair.ID, pair.Expected, divergence)
		}
	}
}

// TestEditedCorpusReplyDiverges applies edits that no field can explain to
// every line of every matching shell reply.
func TestEditedCorpusReplyDiverges(t *testing.T) {
	word := regexp.MustCompile(`\b[a-z]{3,}\b`)
	editCount := 0
	for _, pair := range readCorpus(t, "ssh.jsonl") {
		if pair.Expected != "match" {
			continue
		}
		original, offset := pair.ReplyB, 0
		var edits []string
		for line := range strings.Lines(original) {
			edits = append(edits, original[:offset]+line+original[offset:], original[:offset]+original[offset+len(line):])
			offset += len(line)
		}
		for _, match := range word.FindAllStringIndex(original, -1) {
			edits = append(edits, original[:match[0]]+"Q"+original[match[0]+1:])
		}
		for _, pair.ReplyB = range edits {
			if editCount++; getCatalog(t).ComparePair(pair, nil, corpusLag) == nil {
				t.Errorf("%s accepts the edited reply %q", pair.ID, pair.ReplyB)
			}
		}
	}
	t.Logf("%d edits", editCount)
}

// FuzzCompare checks that a reply matches itself, and that a match keeps the
// line count.
func FuzzCompare(f *testing.F) {
	for _, pair := range readCorpus(f, "ssh*.jsonl") {
		f.Add(pair.Input, pair.ReplyA, pair.ReplyB)
	}
	f.Add("sleep 9 & echo $! >f; cat f; kill 41", "<pid:41> <temp_name:tmp.abcdef>\n", "500 tmp.ghijkl\n")
	f.Fuzz(func(t *testing.T, command, expected, actual string) {
		plain := string(newOutput(expected).Data)
		if divergence := newLeg(t).compare(command, expected, plain); divergence != nil {
			t.Fatalf("a reply differs from itself: %+v", divergence)
		}
		current := newLeg(t)
		if current.compare(command, expected, actual) == nil && strings.Count(plain, "\n") != strings.Count(actual, "\n") {
			t.Fatal("replies with different line counts match")
		}
		current.translateCommand(command)
		current.TranslateOutput(newOutput(expected))
		current.TranslateOutput(newOutput(actual))
	})
}
