package index

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"decoysplice/internal/analysis/upload"
	"decoysplice/internal/base/testenv"
	"decoysplice/internal/protocol/event"
)

func TestPayloadHasRunOnlyIfItWasAtThePathOnThatMachine(t *testing.T) {
	t.Parallel()
	writeFile := func(digit, path string) event.FileChange {
		return event.FileChange{Path: path, SHA256: strings.Repeat(digit, 64), Size: 1}
	}
	activities := slices.Concat(
		buildSession(0, "198.18.0.1", writeFile("1", "/tmp/overwritten"), writeFile("2", "/tmp/overwritten"), writeFile("3", "/tmp/script"), writeFile("4", "/tmp/read"),
			writeFile("8", "/root/.bash_history")),
		buildSession(time.Minute, "198.18.0.1", event.Program{Path: "/tmp/overwritten"}, writeFile("5", "/tmp/overwritten"),
			event.Program{Path: "/usr/bin/python3.11", Directory: "/tmp", Arguments: []string{"python3", "-u", "script", "read"}},
			event.Program{Path: "/usr/bin/cat", Arguments: []string{"cat", "/tmp/read"}}, event.Program{Path: "/tmp/late"}, writeFile("6", "/tmp/late")),
		buildSession(2*time.Minute, "198.18.0.2", event.Program{Path: "/tmp/read"}, writeFile("7", "/tmp/script"), writeFile("4", "/tmp/copy")))
	for range 2 {
		x := indexActivities(t, slices.Clone(activities))
		describePayloads := func(listing Listing) (described []string) {
			payloads, _, err := x.ListPayloads(t.Context(), Filter{}, listing)
			testenv.RequireNoError(t, err)
			for _, payload := range payloads {
				described = append(described, fmt.Sprintf("%.1s %s %d %t", payload.SHA256, payload.Name, payload.SessionCount, payload.HasRun))
			}
			return described
		}
		expected := []string{
			"7 /tmp/script 1 false", "6 /tmp/late 1 true", "5 /tmp/overwritten 1 false", "4 /tmp/read 2 false",
			"3 /tmp/script 1 true", "2 /tmp/overwritten 1 true", "1 /tmp/overwritten 1 false",
		}
		if actual := describePayloads(Listing{Order: OrderNewest}); !slices.Equal(actual, expected) {
			t.Errorf("the payloads are %q, expected %q", actual, expected)
		}
		if actual := describePayloads(Listing{NewSince: trafficStart.Add(2 * time.Minute)}); !slices.Equal(actual, expected[:1]) {
			t.Errorf("the new payloads are %q, expected %q", actual, expected[:1])
		}
		slices.Reverse(activities)
	}
}

// describeFlags returns the first digit of each payload that has run or is partial.
func describeFlags(t *testing.T, x *Index) (described []string) {
	payloads, _, err := x.ListPayloads(t.Context(), Filter{}, Listing{})
	testenv.RequireNoError(t, err)
	for _, payload := range payloads {
		if payload.HasRun || payload.IsPartial {
			described = append(described, fmt.Sprintf("%.1s ran %t, partial %t", payload.SHA256, payload.HasRun, payload.IsPartial))
		}
	}
	return slices.Sorted(slices.Values(described))
}

func saveUploads(t *testing.T, x *Index, files ...upload.File) {
	testenv.RequireNoError(t, x.runWrite(t.Context(), func(tx *transaction) { tx.saveFiles(files) }))
}

func newUpload(activity Activity, number int, digit string) upload.File {
	return upload.File{Session: activity.SessionID, Number: number, Time: activity.Time, SHA256: strings.Repeat(digit, 64), Size: 1 << 20}
}

func TestPayloadHasRunIfAProgramHasItsHash(t *testing.T) {
	t.Parallel()
	writeFile := func(digit, path string) event.FileChange {
		return event.FileChange{Path: path, SHA256: strings.Repeat(digit, 64), Size: 1}
	}
	x := indexActivities(t, buildSession(0, "198.18.0.1", writeFile("1", "/tmp/a"), writeFile("3", "/tmp/b"), writeFile("4", "/tmp/c"),
		event.Program{Path: "/tmp/a", ExecutedFiles: []event.ExecutedFile{{Path: "/tmp/a", SHA256: strings.Repeat("2", 64)}}}, writeFile("2", "/tmp/a"),
		event.Program{Path: "/usr/bin/sh", Arguments: []string{"sh", "/tmp/b"}, ExecutedFiles: []event.ExecutedFile{}},
		event.Program{Path: "/usr/bin/sh", ExecutedFiles: []event.ExecutedFile{{Path: "/tmp/c"}}}))
	if actual, expected := describeFlags(t, x), []string{"2 ran true, partial false", "4 ran true, partial false"}; !slices.Equal(actual, expected) {
		t.Errorf("the payloads are %q, expected %q", actual, expected)
	}
}

func TestSizeIdentifiesOnlyAnUploadOfItsSession(t *testing.T) {
	t.Parallel()
	first := buildSession(0, "198.18.0.1", event.FileChange{Path: "/tmp/a", Size: 1 << 20}, event.Program{Path: "/tmp/a"})
	second := buildSession(time.Minute, "198.18.0.2")
	x := indexActivities(t, slices.Concat(first, second))
	saveUploads(t, x, newUpload(first[0], 0, "1"), newUpload(second[0], 0, "2"))
	if actual, expected := describeFlags(t, x), []string{"1 ran true, partial false"}; !slices.Equal(actual, expected) {
		t.Errorf("the payloads are %q, expected %q", actual, expected)
	}
}

func TestPayloadIsPartialUntilOneUploadIsWhole(t *testing.T) {
	t.Parallel()
	session := buildSession(0, "198.18.0.1", event.FileChange{Path: "/tmp/a", SHA256: strings.Repeat("1", 64), Size: 1})
	x, files := indexActivities(t, session), []upload.File{newUpload(session[0], 0, "1"), newUpload(session[0], 1, "2"), newUpload(session[0], 2, "2")}
	files[0].Partial, files[1].Partial = true, true
	saveUploads(t, x, files...)
	if actual, expected := describeFlags(t, x), []string{"1 ran false, partial true"}; !slices.Equal(actual, expected) {
		t.Errorf("the payloads are %q, expected %q", actual, expected)
	}
}

func TestReplacedUploadIsNoDuplicateOfItself(t *testing.T) {
	t.Parallel()
	session := buildSession(0, "198.18.0.1", "a", "b", "c")
	x, replacement, other := indexActivities(t, session), newUpload(session[2], 0, "1"), newUpload(session[3], 1, "1")
	saveUploads(t, x, newUpload(session[1], 0, "1"), other)
	saveUploads(t, x, replacement)
	testenv.RequireNoError(t, x.runRead(t.Context(), func(tx *transaction) {
		for file, expected := range map[upload.File]bool{replacement: false, other: true} {
			if actual := tx.hasEarlierFile(Activity{Time: file.Time.Add(time.Microsecond), File: &file}); actual != expected {
				t.Errorf("upload %d is a duplicate: %t, expected %t", file.Number, actual, expected)
			}
		}
	}))
}

func TestVoidReportLeavesNoPayloadAndNoEarlierUse(t *testing.T) {
	t.Parallel()
	x, appendAndIndex := startRawLog(t)
	appendAndIndex(0, 1, event.Connect{Protocol: "ssh"})
	origin := event.Origin{SessionID: searchIndex(t, x, "", Page{Limit: 1})[0].ID.String()}
	writeFile := func(digit string) event.FileChange {
		return event.FileChange{Origin: origin, Path: "/tmp/" + digit, SHA256: strings.Repeat(digit, 64), Size: 1, IsEmulated: true}
	}
	appendAndIndex(0, 2, "command")
	appendAndIndex(0, 3, writeFile("1"))
	appendAndIndex(0, 4, writeFile("2"))
	appendAndIndex(1, 3, event.Migration{To: "proxy-2"})
	appendAndIndex(1, 4, writeFile("1"))
	requireMatchCount(t, x, 1, "file-hash="+strings.Repeat("1", 64))
	requireMatchCount(t, x, 0, "file-hash="+strings.Repeat("2", 64))
	page, err := x.ReadFeed(t.Context(), Filter{}, Position{})
	testenv.RequireNoError(t, err)
	if last := page.Items[len(page.Items)-1]; last.Event != writeFile("1") || last.IsDuplicate {
		t.Errorf("the last item is %+v, expected the report as no duplicate", last)
	}
}

func TestParametersOfADatabaseClientAreNoFingerprints(t *testing.T) {
	t.Parallel()
	x := indexActivities(t, buildSession(0, "198.18.0.1", event.Client{Properties: map[string]string{"hassh": "a"}, HasClientNames: true},
		event.Client{Properties: map[string]string{"ja4": "a"}, HasClientNames: true}, event.Client{Properties: map[string]string{"ja4": "b"}}))
	requireMatchCount(t, x, 0, "hassh=a", "ja4=a")
	requireMatchCount(t, x, 1, "ja4=b")
}
