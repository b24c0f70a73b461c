package export

import (
	"errors"
	"os"
	"testing"

	"decoysplice/internal/analysis/index"
	"decoysplice/internal/base/testenv"
)

// The line is expected in both files, and this test reports when it no longer is.
func TestKnownIssueOfARotationToAnotherDirectoryAfterAPowerLoss(t *testing.T) {
	const path = "events.json"
	t.Chdir(t.TempDir())
	file, err := OpenEventFile(path)
	testenv.RequireNoError(t, err)
	testenv.RequireNoError(t, errors.Join(file.writeLines([]byte("1\n"), index.Position{}), file.Close(), os.Rename(path, t.TempDir()+"/moved")))
	pending, err := os.ReadFile(file.getPendingPath())
	testenv.RequireNoError(t, err)
	clear(pending[:offsetSize]) // The line has reached the disk, and the offset has not.
	testenv.RequireNoError(t, os.WriteFile(file.getPendingPath(), pending, 0o600))
	file, err = OpenEventFile(path)
	testenv.RequireNoError(t, err)
	if repeated, err := os.ReadFile(path); errors.Join(err, file.Close()) != nil || len(repeated) == 0 {
		t.Errorf("the line is no longer repeated, so delete the known issue; error %v", err)
	}
}
