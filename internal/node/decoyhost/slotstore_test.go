package decoyhost

import (
	"bufio"
	"crypto/rand"
	"io"
	"os"
	"testing"

	"decoysplice/internal/base/filelock"
	"decoysplice/internal/base/testenv"
)

func TestSlotStoreIsBoundedAndDetectsDamage(t *testing.T) {
	store, err := openSlotStore(t.TempDir())
	testenv.RequireNoError(t, err)
	defer filelock.Release(store.lock)
	write := func(archive io.Writer) error {
		_, err := io.CopyN(archive, rand.Reader, 200_000)
		return err
	}
	path, err := store.writeArchive(archiveHeader{}, write)
	testenv.RequireNoError(t, err)
	content, err := os.ReadFile(path)
	testenv.RequireNoError(t, err)
	content[len(content)/2]++
	testenv.RequireNoError(t, os.WriteFile(path, content, 0o600))
	readErr := readArchive(path, func(_ archiveHeader, archive *bufio.Reader) error {
		_, err := io.Copy(io.Discard, archive)
		return err
	})
	if testenv.RequireNoError(t, store.removeArchive(path)); readErr == nil || store.usedSize.Load() != 0 {
		t.Errorf("a damaged archive gave the error %v, and %d bytes are in use after its removal", readErr, store.usedSize.Load())
	}

	store.usedSize.Store(maxStoreSize - 1<<20)
	_, err = store.writeArchive(archiveHeader{}, write)
	if entries, _ := os.ReadDir(store.directory); err == nil || len(entries) != 1 {
		t.Errorf("a full store gave the error %v and has the files %v, expected only its lock", err, entries)
	}
}
