package decoyhost

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"

	"decoysplice/internal/base/atomicfile"
	"decoysplice/internal/base/exactjson"
	"decoysplice/internal/base/failpoint"
	"decoysplice/internal/base/filelock"
	"decoysplice/internal/decoy/full"
	"decoysplice/internal/link"
	"decoysplice/internal/protocol"
)

const (
	archiveVersion               = 1
	archiveSuffix, partialSuffix = ".slot", ".partial"
	// A store takes at most maxStoreSize, and a quarter of its file system.
	maxStoreSize, fileSystemDivisor = 16 << 30, 4
	// An archive takes at most an eighth of the remaining space, so that large ones leave room
	// for small ones, and concurrent writers stay within it.
	archiveDivisor, writerLimit = 8, 4
	// An archive whose slot would otherwise be destroyed takes up to half, one at a time.
	lastResortDivisor = 2
	// windowSize bounds the memory of an encoder and of a decoder.
	windowSize = 1 << 20
)

// archiveHeader is the first line of an archive.
type archiveHeader struct {
	Version     int               `json:"version"`
	Description link.RetainedSlot `json:"slot"`
	Binding     protocol.Binding  `json:"binding"`
	ReturnTTL   time.Duration     `json:"return_ttl"`
}

// slotStore is a directory with one zstd stream, which has a checksum, for each suspended slot.
// It is safe for concurrent use.
type slotStore struct {
	directory string
	lock      *os.File
	usedSize  atomic.Int64
	// lastResortMutex is held by the writer that exceeds the limit of archiveDivisor, until usedSize has its archive.
	lastResortMutex sync.Mutex
	// A suspension takes an encoder while it holds its slot, and a snapshot before it does.
	encoders, snapshotEncoders chan *zstd.Encoder
	snapshotTurns              sourceTurns
	snapshotMemory             *semaphore.Weighted
}

func openSlotStore(directory string) (*slotStore, error) {
	if err := atomicfile.CreateDirectories(directory, 0o700); err != nil {
		return nil, err
	}
	lock, err := filelock.Acquire(filepath.Join(directory, "lock"), unix.LOCK_EX|unix.LOCK_NB)
	if err != nil {
		return nil, fmt.Errorf("another process may be running this host: %w", err)
	}
	return &slotStore{
		directory: directory, lock: lock, encoders: newEncoderPool(), snapshotEncoders: newEncoderPool(),
		snapshotMemory: semaphore.NewWeighted(failpoint.Override("snapshot-memory-size", int64(snapshotMemorySize))),
	}, nil
}

func newEncoderPool() chan *zstd.Encoder {
	encoders := make(chan *zstd.Encoder, writerLimit)
	for range writerLimit {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(windowSize)) // the options are valid
		encoders <- encoder
	}
	return encoders
}

// loadHeaders returns the archives of earlier processes by path, and removes incomplete ones.
func (s *slotStore) loadHeaders() (map[string]archiveHeader, error) {
	entries, err := os.ReadDir(s.directory)
	headers := map[string]archiveHeader{}
	for _, entry := range entries {
		switch path := filepath.Join(s.directory, entry.Name()); filepath.Ext(path) {
		case partialSuffix:
			err = errors.Join(err, os.Remove(path))
		case archiveSuffix:
			s.usedSize.Add(measureFile(path))
			readErr := readArchive(path, func(header archiveHeader, _ *bufio.Reader) error {
				headers[path] = header
				return nil
			})
			if readErr != nil {
				slog.Warn("a saved slot is unreadable", "path", path, "error", readErr)
			}
		}
	}
	return headers, err
}

// measureFile returns the disk space of path, or 0 after an error.
func measureFile(path string) int64 {
	const blockSize = 4096
	var status unix.Stat_t
	_ = unix.Stat(path, &status)
	return (status.Size + blockSize - 1) / blockSize * blockSize
}

// writeArchive does not sync: a power loss ends the slots in memory too.
func (s *slotStore) writeArchive(header archiveHeader, isLastResort bool, write func(io.Writer) error) (path string, err error) {
	encoder := <-s.encoders
	defer func() { s.encoders <- encoder }()
	file, limit, err := s.createPartialFile(fmt.Sprint(header.Description.ID))
	if err != nil {
		return "", err
	}
	defer os.Remove(file.Name())
	output := &limitedWriter{output: file, limit: limit, store: s, mayRaiseLimit: isLastResort}
	defer output.finishWriting()
	if err := errors.Join(encodeArchive(output, encoder, header, write), file.Close()); err != nil {
		return "", err
	}
	path = strings.TrimSuffix(file.Name(), partialSuffix) + archiveSuffix
	if err := os.Rename(file.Name(), path); err != nil {
		return "", err
	}
	s.usedSize.Add(measureFile(path))
	return path, nil
}

// createPartialFile returns a file with partialSuffix, which the caller closes and removes, and the size that it may reach.
func (s *slotStore) createPartialFile(prefix string) (_ *os.File, limit int64, _ error) {
	remainingSize, err := s.measureRemainingSize()
	if err != nil {
		return nil, 0, err
	}
	file, err := os.CreateTemp(s.directory, prefix+"-*"+partialSuffix)
	return file, remainingSize / archiveDivisor, err
}

func (s *slotStore) measureRemainingSize() (int64, error) {
	var disk unix.Statfs_t
	if err := unix.Statfs(s.directory, &disk); err != nil {
		return 0, os.NewSyscallError("statfs", err)
	}
	capacity := min(failpoint.Override("slot-store-size", int64(maxStoreSize)), int64(disk.Blocks)*disk.Bsize/fileSystemDivisor)
	return min(capacity-s.usedSize.Load(), int64(disk.Bavail)*disk.Bsize), nil
}

func encodeArchive(output io.Writer, encoder *zstd.Encoder, header archiveHeader, write func(io.Writer) error) error {
	encoder.Reset(output)
	return cmp.Or(writeArchiveContent(encoder, header, write), encoder.Close())
}

func writeArchiveContent(output io.Writer, header archiveHeader, write func(io.Writer) error) error {
	header.Version = archiveVersion
	line, err := exactjson.Marshal(header)
	if err == nil {
		_, err = output.Write(append(line, '\n'))
	}
	if err == nil {
		err = write(output)
	}
	return err
}

// limitedWriter must end with finishWriting.
type limitedWriter struct {
	output      io.Writer
	size, limit int64
	store       *slotStore
	// With mayRaiseLimit, the limit of lastResortDivisor follows the first one. hasRaisedLimit is set from then on.
	mayRaiseLimit, hasRaisedLimit bool
}

func (w *limitedWriter) finishWriting() {
	if w.hasRaisedLimit {
		w.store.lastResortMutex.Unlock()
	}
}

func (w *limitedWriter) Write(data []byte) (int, error) {
	if w.size += int64(len(data)); w.size > w.limit && w.mayRaiseLimit && !w.hasRaisedLimit {
		w.store.lastResortMutex.Lock()
		w.hasRaisedLimit = true
		remainingSize, err := w.store.measureRemainingSize()
		if err != nil {
			return 0, err
		}
		w.limit = remainingSize / lastResortDivisor
	}
	if w.size > w.limit {
		return 0, fmt.Errorf("the archive exceeds the %d bytes that the disk has for it", w.limit)
	}
	return w.output.Write(data)
}

func readArchive(path string, read func(archiveHeader, *bufio.Reader) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	return decodeArchive(file, read)
}

// decodeArchive verifies the checksum when read reaches the end.
func decodeArchive(input io.Reader, read func(archiveHeader, *bufio.Reader) error) error {
	decoder, err := zstd.NewReader(input, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(windowSize))
	if err != nil {
		return err
	}
	defer decoder.Close()
	var header archiveHeader
	archive := bufio.NewReader(decoder)
	if err := full.ReadHeader(archive, &header); err != nil {
		return err
	}
	if header.Version != archiveVersion {
		return fmt.Errorf("the archive has version %d, expected %d", header.Version, archiveVersion)
	}
	return read(header, archive)
}

func (s *slotStore) removeArchive(path string) error {
	size := measureFile(path)
	err := os.Remove(path)
	if err == nil {
		s.usedSize.Add(-size)
	}
	return err
}
