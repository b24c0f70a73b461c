package decoyhost

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"os"
	"sync"
)

// snapshotMemorySize bounds the memory of all snapshotBuffers of a store.
const snapshotMemorySize = 256 << 20

// snapshotBuffer holds one snapshot until it has been sent. What the store's disk does not take stays in memory,
// since a slot that cannot be suspended has no other way to survive its eviction.
type snapshotBuffer struct {
	store *slotStore
	// file is nil if it could not be created. It has the first fileSize bytes, and may take up to fileLimit.
	file                *os.File
	fileSize, fileLimit int64
	chunks              net.Buffers
	memorySize          int64
	release             sync.Once
}

func (s *slotStore) newSnapshotBuffer() *snapshotBuffer {
	buffer := &snapshotBuffer{store: s}
	if file, limit, err := s.createPartialFile("snapshot"); err == nil {
		_ = os.Remove(file.Name()) // Otherwise the next process does.
		buffer.file, buffer.fileLimit = file, limit
	}
	return buffer
}

func (b *snapshotBuffer) Write(data []byte) (int, error) {
	size := int64(len(data))
	if b.file != nil && b.chunks == nil && b.fileSize+size <= b.fileLimit {
		if _, err := b.file.Write(data); err == nil {
			b.fileSize += size
			return len(data), nil
		}
	}
	if !b.store.snapshotMemory.TryAcquire(size) {
		return 0, fmt.Errorf("the snapshot exceeds the %d bytes that the disk and the memory have for it", b.fileSize+b.memorySize)
	}
	b.chunks, b.memorySize = append(b.chunks, bytes.Clone(data)), b.memorySize+size
	return len(data), nil
}

// newReader may be called once, after the last Write.
func (b *snapshotBuffer) newReader() io.Reader {
	return io.MultiReader(io.NewSectionReader(b.file, 0, b.fileSize), &b.chunks)
}

func (b *snapshotBuffer) Close() (err error) {
	b.release.Do(func() {
		if b.store.snapshotMemory.Release(b.memorySize); b.file != nil {
			err = b.file.Close()
		}
	})
	return err
}
