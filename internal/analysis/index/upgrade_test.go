package index

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"decoysplice/internal/base/testenv"
)

// test/compatibility checks the conversion of a released index.
func TestVersion2IsNotConvertedWhileInUse(t *testing.T) {
	directory := t.TempDir()
	oldPath := filepath.Join(directory, version2DatabaseName)
	lock, err := acquireLock(directory, "usage", unix.LOCK_SH)
	testenv.RequireNoError(t, errors.Join(err, os.WriteFile(oldPath, nil, 0o600)))
	if _, err := Open(directory, nil); !errors.Is(err, errInUse) {
		t.Errorf("Open returned %v, expected %v", err, errInUse)
	}
	lock.Close()
	openIndex(t, directory, nil)
	if _, err := os.Stat(oldPath); err == nil {
		t.Errorf("%s remains after its conversion", oldPath)
	}
}
