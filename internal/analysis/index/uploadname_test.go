package index

import (
	"strings"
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

func TestFollowerGetsAnUploadAgainWhenAReportCorrectsItsName(t *testing.T) {
	t.Parallel()
	x, newOrigin, appendEvents := startContestedLog(t)
	id := searchIndex(t, x, "", Page{Limit: 1})[0].ID
	saveUploads(t, x, upload.File{Session: id, Time: time.Now(), Method: upload.MethodStdin, Name: "/dev/null", SHA256: "a", Size: 1},
		upload.File{Session: id, Number: 1, Time: time.Now(), Method: upload.MethodStdin, Name: "right", SHA256: "b", Size: 2})
	var position Position
	requireFeed(t, x, "", &position, "connect", "file of 1, partial false", "file of 2, partial false")
	appendEvents(event.FileChange{Origin: newOrigin(0, 1), Path: "/tmp/right", SHA256: "b", Size: 2})
	requireFeed(t, x, "", &position, "file_change")
	appendEvents(event.FileChange{Origin: newOrigin(0, 1), Path: "/tmp/payload", SHA256: "a", Size: 1})
	requireFeed(t, x, "", &position, "retraction", "file of 1, partial false", "file_change")
	appendEvents(event.FileChange{Origin: newOrigin(0, 1), Path: "/tmp/other", SHA256: "c", Size: 1})
	requireFeed(t, x, "", &position, "file_change")
}

func TestUploadThatIsHashedAgainTakesItsNewName(t *testing.T) {
	t.Parallel()
	x, _, _ := startContestedLog(t)
	file := upload.File{Session: searchIndex(t, x, "", Page{Limit: 1})[0].ID, Time: time.Now(), SHA256: strings.Repeat("1", 64), Name: "a"}
	saveUploads(t, x, file)
	file.Name = "b"
	saveUploads(t, x, file)
	files, filesErr := x.ListFiles(t.Context(), file.Session)
	payloads, _, err := x.ListPayloads(t.Context(), Filter{}, Listing{})
	if err != nil || filesErr != nil || files[0].Name != file.Name || payloads[0].Name != file.Name {
		t.Errorf("the files are %+v and the payloads %+v, expected the name %q; errors %v, %v", files, payloads, file.Name, filesErr, err)
	}
}
