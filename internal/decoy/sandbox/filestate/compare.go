package filestate

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"

	"golang.org/x/sys/unix"

	"decoysplice/internal/decoy/statedelta"
)

// restorePolicy says when a file gets its expected volatile content.
type restorePolicy int

const (
	// restoreIfComplete spares a file with another number of lines, which a program may still write.
	restoreIfComplete restorePolicy = iota
	restoreAlways
)

// checksummedPrefix describes the start of a file.
type checksummedPrefix struct {
	size     int64
	checksum uint32
}

func getInode(status *unix.Stat_t) [2]uint64 { return [2]uint64{status.Dev, status.Ino} }

// restoreAndCompare accepts the file if it matches.
func (c *Checker) restoreAndCompare(expected statedelta.ExpectedFile, policy restorePolicy) (difference string) {
	if expected.IsRemoved {
		return c.describeRemoval(expected.Path)
	}
	if expected.Content != nil {
		if err := c.restoreContent(expected, policy); err != nil {
			return describeFailure(expected.Path, err)
		}
	}
	file, status, err := c.tree.openFile(expected.Path, unix.O_RDONLY)
	if err != nil {
		return describeFailure(expected.Path, err)
	}
	defer file.Close()
	actual := statedelta.Attributes{Mode: status.Mode, UID: status.Uid, GID: status.Gid, Size: status.Size}
	if c.tree.HasSingleID {
		actual.UID, actual.GID = expected.UID, expected.GID
	}
	var checksum uint32
	if expected.Comparison == statedelta.CompareChecksum && isRegular(status.Mode) {
		checksum = c.computeChecksum(file, &status, expected.Attributes)
	}
	if difference = expected.Compare(actual, func() (uint32, bool) { return checksum, true }); difference != "" {
		return difference
	}
	if err := errors.Join(setTimes(file, expected.AccessTime, expected.ModTime), unix.Fstat(int(file.Fd()), &status)); err != nil {
		return describeFailure(expected.Path, err)
	}
	status.Size = actual.Size // a write since the comparison must not be accepted
	c.acceptFile(expected.Path, &status)
	return ""
}

func describeFailure(filePath string, err error) string {
	if errors.Is(err, unix.ENOENT) {
		return fmt.Sprintf("%q is missing", filePath)
	}
	return fmt.Sprintf("%q cannot be compared: %v", filePath, err)
}

func (c *Checker) describeRemoval(filePath string) (difference string) {
	err := c.tree.useEntry(filePath, func(parent int, name string) error {
		return unix.Fstatat(parent, name, new(unix.Stat_t), unix.AT_SYMLINK_NOFOLLOW)
	})
	switch {
	case err == nil:
		return fmt.Sprintf("%q exists, but was removed on the emulator", filePath)
	case errors.Is(err, unix.ENOENT) || errors.Is(err, unix.ENOTDIR):
		return ""
	default:
		return describeFailure(filePath, err)
	}
}

func (c *Checker) restoreContent(expected statedelta.ExpectedFile, policy restorePolicy) error {
	file, _, err := c.tree.openFile(expected.Path, unix.O_RDWR)
	if err != nil {
		return err
	}
	defer file.Close()
	replayed, err := io.ReadAll(io.LimitReader(file, 2*statedelta.InlineSizeLimit))
	switch {
	case err != nil || bytes.Equal(replayed, expected.Content):
		return err
	case policy == restoreIfComplete && bytes.Count(replayed, []byte("\n")) != bytes.Count(expected.Content, []byte("\n")):
		return errors.New("it has another number of lines")
	default:
		return replaceContent(file, expected.Content)
	}
}

// computeChecksum reads at most expected.Size bytes. Of a large file it reads only those that
// were appended since its last call, unless the result then differs from expected.Checksum.
func (c *Checker) computeChecksum(file *os.File, status *unix.Stat_t, expected statedelta.Attributes) uint32 {
	size, known := min(status.Size, expected.Size), c.prefixes[getInode(status)]
	if known.size > size {
		known = checksummedPrefix{}
	}
	current := c.extendPrefix(file, known, size)
	if known.size > 0 && size == expected.Size && current.checksum != expected.Checksum {
		current = c.extendPrefix(file, checksummedPrefix{}, size)
	}
	if current.size > statedelta.InlineSizeLimit {
		c.prefixes[getInode(status)] = current
	}
	return current.checksum
}

// extendPrefix stops before size if the file has shrunk.
func (c *Checker) extendPrefix(file *os.File, prefix checksummedPrefix, size int64) checksummedPrefix {
	const bufferSize = 128 << 10
	if c.buffer == nil {
		c.buffer = make([]byte, bufferSize)
	}
	for prefix.size < size {
		count, err := file.ReadAt(c.buffer[:min(bufferSize, size-prefix.size)], prefix.size)
		if prefix = (checksummedPrefix{prefix.size + int64(count), statedelta.UpdateChecksum(prefix.checksum, c.buffer[:count])}); err != nil {
			break
		}
	}
	return prefix
}
