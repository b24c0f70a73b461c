package decoyhost

import (
	"bufio"
	"crypto/rand"
	"io"
	"os"
	"sync"
	"sync/atomic"
	"testing"

	"golang.org/x/sys/unix"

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
	path, err := store.writeArchive(archiveHeader{}, false, write)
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
	_, err = store.writeArchive(archiveHeader{}, false, write)
	if entries, _ := os.ReadDir(store.directory); err == nil || len(entries) != 1 {
		t.Errorf("a full store gave the error %v and has the files %v, expected only its lock", err, entries)
	}
}

func TestConcurrentLastResortsStayWithinTheStore(t *testing.T) {
	const remainingSize, archiveSize = 8 << 20, 3 << 20
	store, err := openSlotStore(t.TempDir())
	testenv.RequireNoError(t, err)
	defer filelock.Release(store.lock)
	var disk unix.Statfs_t
	testenv.RequireNoError(t, unix.Statfs(store.directory, &disk))
	store.usedSize.Store(min(maxStoreSize, int64(disk.Blocks)*disk.Bsize/fileSystemDivisor) - remainingSize)
	var savedCount atomic.Int32
	var writers sync.WaitGroup
	for range writerLimit {
		writers.Go(func() {
			_, err := store.writeArchive(archiveHeader{}, true, func(archive io.Writer) error {
				_, err := io.CopyN(archive, rand.Reader, archiveSize)
				return err
			})
			if err == nil {
				savedCount.Add(1)
			}
		})
	}
	if writers.Wait(); savedCount.Load() != 1 {
		t.Errorf("%d archives of 3 MiB were saved in 8 MiB, expected 1, after which half of the rest is too small", savedCount.Load())
	}
}
