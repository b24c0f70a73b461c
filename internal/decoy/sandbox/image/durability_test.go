package image

import (
	"os"
	"path/filepath"
	"testing"

	"decoysplice/internal/base/testenv"
)

func TestCachedResultIsSyncedBeforeItGetsItsName(t *testing.T) {
	path, original, isSyncedFirst := filepath.Join(t.TempDir(), "vmlinuz"), syncFileSystem, false
	defer func() { syncFileSystem = original }()
	syncFileSystem = func(partialPath string) error {
		content, err := os.ReadFile(partialPath)
		_, statErr := os.Stat(path)
		isSyncedFirst = string(content) == "kernel" && os.IsNotExist(statErr)
		return err
	}
	testenv.RequireNoError(t, createOnce(path, func(partialPath string) error { return os.WriteFile(partialPath, []byte("kernel"), 0o644) }))
	if !isSyncedFirst {
		t.Error("the contents were not synced before the rename")
	}
}
