package decoyhost

import (
	"io"
	"os"
	"testing"

	"golang.org/x/sync/semaphore"

	"decoysplice/internal/base/testenv"
)

func TestSnapshotStaysInMemoryIfTheDiskHasNoSpace(t *testing.T) {
	const memorySize = 6
	for name, limitDisk := range map[string]func(*slotStore) *snapshotBuffer{
		"small limit": func(store *slotStore) *snapshotBuffer {
			buffer := store.newSnapshotBuffer()
			buffer.fileLimit = 3
			return buffer
		},
		"failed write": func(store *slotStore) *snapshotBuffer {
			buffer := store.newSnapshotBuffer()
			testenv.RequireNoError(t, buffer.file.Close())
			return buffer
		},
		"no directory": func(store *slotStore) *snapshotBuffer {
			testenv.RequireNoError(t, os.Remove(store.directory))
			return store.newSnapshotBuffer()
		},
	} {
		store := &slotStore{directory: t.TempDir(), snapshotMemory: semaphore.NewWeighted(memorySize)}
		buffer := limitDisk(store)
		for _, part := range []string{"ab", "cde", "f"} {
			_, err := io.WriteString(buffer, part)
			testenv.RequireNoError(t, err)
		}
		if _, err := io.WriteString(buffer, "ghi"); err == nil {
			t.Errorf("%s: the buffer has taken over %d bytes of memory", name, memorySize)
		}
		content, err := io.ReadAll(buffer.newReader())
		if buffer.Close(); err != nil || string(content) != "abcdef" || !store.snapshotMemory.TryAcquire(memorySize) {
			t.Errorf("%s: content = %q, error = %v, expected abcdef and the release of its memory", name, content, err)
		}
	}
}
