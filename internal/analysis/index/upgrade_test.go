package index

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"decoysplice/internal/base/testenv"
)

// test/compatibility checks the results after an upgrade from a released index.
func TestOutdatedIndexIsRemovedOnlyWhenUnused(t *testing.T) {
	t.Parallel()
	for number := 2; fmt.Sprint("v", number) != version; number++ {
		directory := t.TempDir()
		oldPath := filepath.Join(directory, fmt.Sprintf("index-v%d.sqlite", number))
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

// A consumer that has not run since version 3 has a position in an index that version 4 deleted.
func TestFilePositionsSurviveTwoUpgrades(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	outdated, err := openDatabase(filepath.Join(directory, "index-v4.sqlite"))
	testenv.RequireNoError(t, err)
	_, err = outdated.Exec(`INSERT INTO outdated_files VALUES (x'01', 0, 'third', 7);
		INSERT INTO files (position, id, file_number, file) VALUES (9, x'01', 0, '{}')`)
	testenv.RequireNoError(t, errors.Join(err, outdated.Close()))
	var positions string
	err = openIndex(t, directory, nil).database.QueryRow(`SELECT group_concat(iif(generation = 'third', 'third', '') || position, ' ' ORDER BY position) FROM outdated_files`).Scan(&positions)
	if expected := "third7 9"; err != nil || positions != expected {
		t.Errorf("the generations and positions are %q, expected %q; error %v", positions, expected, err)
	}
}
