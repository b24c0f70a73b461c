package atomicfile

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"decoysplice/internal/base/testenv"
)

func TestCreateKeepsAnExistingFile(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "a", "b")
	path := filepath.Join(directory, "file")
	testenv.RequireNoError(t, errors.Join(CreateDirectories(directory, 0o700), Create(path, []byte("first"), 0o600)))
	err := Create(path, []byte("second"), 0o600)
	content, _ := os.ReadFile(path)
	if entries, _ := os.ReadDir(directory); !errors.Is(err, fs.ErrExist) || string(content) != "first" || len(entries) != 1 {
		t.Errorf("error = %v, content = %q, directory = %v", err, content, entries)
	}
}
