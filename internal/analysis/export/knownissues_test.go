package export

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"

	"decoysplice/internal/base/testenv"
)

// The truncation is expected to fail, and this test reports when it no longer does.
func TestKnownIssueOfARotationToAnotherDirectoryAfterACrash(t *testing.T) {
	path, rotatedPath := filepath.Join(t.TempDir(), "events.json"), filepath.Join(t.TempDir(), "events.json")
	file, err := OpenEventFile(path)
	testenv.RequireNoError(t, err)
	_, err = io.WriteString(file, `{"eventid":"cowrie.session.connect"}`)
	testenv.RequireNoError(t, errors.Join(err, file.Close(), os.Rename(path, rotatedPath)))
	file, err = OpenEventFile(path)
	testenv.RequireNoError(t, err)
	unsaved, err := os.ReadFile(rotatedPath)
	testenv.RequireNoError(t, errors.Join(err, file.Close()))
	if len(unsaved) == 0 {
		t.Error("the unsaved event is removed now; delete the known issue")
	}
}
