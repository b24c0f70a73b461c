package index

import (
	"testing"
	"time"

	"decoysplice/internal/analysis/upload"
	"decoysplice/internal/base/testenv"
	"decoysplice/internal/protocol/event"
)

func TestUploadIsNamedAfterTheReportOfItsContent(t *testing.T) {
	x, newOrigin, appendEvents := startContestedLog(t)
	origin := newOrigin(0, 1)
	appendEvents(event.FileChange{Origin: newOrigin(1, 1), Path: "/loser", SHA256: "a", Size: 1},
		event.FileChange{Origin: origin, Path: "/tmp/b.txt", SHA256: "a", Size: 1}, event.FileChange{Origin: origin, Path: "/root/copy", SHA256: "a", Size: 1},
		event.FileChange{Origin: origin, Path: "/tmp/large", Size: 1 << 30})
	summary := searchIndex(t, x, "", Page{Limit: 1})[0]
	for file, expected := range map[upload.File]string{
		{Method: upload.MethodSCP, Name: "/tmp/b.txt/a.txt", SHA256: "a", Size: 1}:                  "/tmp/b.txt",
		{Method: upload.MethodStdin, Name: "/dev/null", SHA256: "a", Size: 1}:                       "/tmp/b.txt",
		{Method: upload.MethodStdin, Name: "/dev/null", SHA256: "a", Size: 1, Time: time.Now()}:     "/root/copy",
		{Method: upload.MethodStdin, Name: "copy", SHA256: "a", Size: 1}:                            "copy",
		{Method: upload.MethodStdin, Name: "unreported", SHA256: "b", Size: 1}:                      "unreported",
		{Method: upload.MethodSFTP, Name: "explicit", SHA256: "a", Size: 1}:                         "explicit",
		{Method: upload.MethodSCP, Name: "/tmp/large/a.txt", SHA256: "c", Size: 1 << 30, Number: 1}: "/tmp/large",
	} {
		if file.Time.IsZero() {
			file.Time = time.Unix(0, 0)
		}
		if actual := summary.CorrectName(file).Name; actual != expected {
			t.Errorf("%+v has the name %q, expected %q", file, actual, expected)
		}
	}
}

func TestOnlyLaterFilesWithAContentAreDuplicates(t *testing.T) {
	x, newOrigin, appendEvents := startContestedLog(t)
	for _, hash := range []string{"a", "b", "a"} {
		appendEvents(event.FileChange{Origin: newOrigin(0, 1), SHA256: hash})
	}
	page, err := x.ReadFeed(t.Context(), Filter{}, Position{})
	testenv.RequireNoError(t, err)
	if items := page.Items; len(items) != 4 || items[1].IsDuplicate || items[2].IsDuplicate || !items[3].IsDuplicate {
		t.Errorf("the items are %+v, expected 4, of which only the last is a duplicate", items)
	}
}
