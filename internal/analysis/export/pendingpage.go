package export

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"

	"decoysplice/internal/analysis/index"
	"decoysplice/internal/base/atomicfile"
)

// An EventFile stores each page in a pending file before it appends it. After a crash it
// completes that page, so it takes back no line that a reader or a rotation may have copied:
//
//	offset of the first byte that was not appended, u64 | pendingHeader | newline | lines
const offsetSize = 8

type pendingHeader struct {
	// Token is that of the checkpoint that the lines follow.
	Token string `json:"token"`
	// Start locates the first of them.
	Start fileEnd        `json:"start"`
	Next  index.Position `json:"next"`
	// BootID is that of the kernel that has kept the offset.
	BootID string `json:"boot_id,omitempty"`
}

// readBootID returns "" if /proc is not mounted.
func readBootID() string {
	id, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return string(bytes.TrimSpace(id))
}

// getPendingPath returns a hidden name, which the patterns of log shippers do not match.
func (f *EventFile) getPendingPath() string {
	return filepath.Join(filepath.Dir(f.path), "."+filepath.Base(f.path)+".pending")
}

// AppendPage durably appends lines, after which the file has all events before next.
func (f *EventFile) AppendPage(lines []byte, next index.Position) error {
	if err := f.writeLines(lines, next); err != nil {
		return err
	}
	if err := f.saveCheckpoint(next); err != nil {
		return err
	}
	return os.Remove(f.getPendingPath())
}

func (f *EventFile) writeLines(lines []byte, next index.Position) error {
	location, locationErr := describeFile(int(f.file.Fd()), "")
	header, err := json.Marshal(pendingHeader{Token: f.last.Token, Start: location, Next: next, BootID: readBootID()})
	if err := errors.Join(locationErr, err); err != nil {
		return err
	}
	start := int64(offsetSize + len(header) + 1)
	content := slices.Concat(binary.NativeEndian.AppendUint64(nil, uint64(start)), header, []byte("\n"), lines)
	if err := atomicfile.Write(f.getPendingPath(), content, 0o600); err != nil {
		return err
	}
	pending, err := os.OpenFile(f.getPendingPath(), os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer pending.Close()
	mapped, err := unix.Mmap(int(pending.Fd()), 0, offsetSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return fmt.Errorf("map %s: %w", pending.Name(), err)
	}
	// sendfile stores its progress in the mapping, so no signal can separate a write from its record.
	offset := (*int64)(unsafe.Pointer(&mapped[0]))
	*offset = start // This takes the page fault, which a fatal signal would abort.
	for end := int64(len(content)); err == nil && *offset < end; {
		if _, err = f.file.Seek(0, io.SeekEnd); err == nil {
			_, err = unix.Sendfile(int(f.file.Fd()), int(pending.Fd()), offset, int(end-*offset))
		}
		if errors.Is(err, unix.EINTR) {
			err = nil
		}
	}
	if err := errors.Join(err, unix.Munmap(mapped)); err != nil {
		return fmt.Errorf("append to %s: %w", f.path, err)
	}
	return nil
}

// pendingPage is the page that a crash has interrupted.
type pendingPage struct {
	pendingHeader
	lines []byte
	// writtenSize is 0 after a reboot, since the offset can reach the disk before the lines do.
	writtenSize int
}

// readPendingPage returns an empty page if none follows the last checkpoint.
func (f *EventFile) readPendingPage() (page pendingPage, _ error) {
	empty := pendingPage{pendingHeader: pendingHeader{Start: f.last.fileEnd, Next: f.last.Position}}
	content, err := os.ReadFile(f.getPendingPath())
	if errors.Is(err, fs.ErrNotExist) || f.last.Token == "" {
		return empty, nil
	}
	header, lines, _ := bytes.Cut(content[min(offsetSize, len(content)):], []byte("\n"))
	if err := errors.Join(err, json.Unmarshal(header, &page)); err != nil || page.Token != f.last.Token {
		return empty, err
	}
	remainingSize := len(content) - int(binary.NativeEndian.Uint64(content))
	page.lines, page.writtenSize = lines, min(max(len(lines)-remainingSize, 0), len(lines))
	if page.BootID != "" && page.BootID != readBootID() {
		page.writtenSize = 0
	}
	return page, nil
}

// countEqualBytes returns the length of the prefix of expected that the file at path has at offset.
func countEqualBytes(path string, offset int64, expected []byte) (count int, _ error) {
	file, err := os.Open(path)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	content, err := openContentAt(file, offset)
	if err != nil {
		return 0, err
	}
	actual, err := io.ReadAll(io.LimitReader(content, int64(len(expected))))
	for count < len(actual) && actual[count] == expected[count] {
		count++
	}
	return count, err
}
