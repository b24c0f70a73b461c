package index

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"decoysplice/internal/base/testenv"
)

// test/compatibility checks the results after an upgrade from a released index.
func TestOutdatedIndexIsRemovedOnlyWhenUnused(t *testing.T) {
	for _, name := range outdatedDatabaseNames {
		directory := t.TempDir()
		oldPath := filepath.Join(directory, name)
		lock, err := acquireLock(directory, "usage", unix.LOCK_SH)
		testenv.RequireNoError(t, errors.Join(err, os.WriteFile(oldPath, nil, 0o600)))
		testenv.RequireNoError(t, openIndex(t, directory, nil).Close())
		_, err = os.Stat(oldPath)
		testenv.RequireNoError(t, errors.Join(err, lock.Close()))
		openIndex(t, directory, nil)
		if _, err := os.Stat(oldPath); err == nil {
			t.Errorf("%s remains although it is unused", oldPath)
		}
	}
}
