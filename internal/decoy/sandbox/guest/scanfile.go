package guest

import (
	"cmp"
	"errors"
	"fmt"
	"hash/maphash"
	"math"
	"slices"

	"golang.org/x/sys/unix"

	"decoysplice/internal/decoy/sandbox/control"
)

const blockSize = control.BlockSize

// originAttribute marks a file of the upper layer that was copied up.
const originAttribute = "user.overlay.origin"

type blockHash struct {
	offset int64
	hash   uint64
}

// readBuffer is static, so that a guest which never scans does not touch its pages.
var readBuffer [128 << 10]byte

// scanFile reads up to the size in status. A write that extends the file later has another change time.
func (s *scanner) scanFile(parent *openDirectory, name string, status *unix.Stat_t, known *node) error {
	descriptor, err := s.openEntry(parent.descriptor, name, getInodeKey(status))
	if err != nil {
		return err
	}
	defer unix.Close(descriptor)
	// A write sets the change time first, and then copies its data. It holds a lock meanwhile, for which this call waits.
	_, _ = unix.Seek(descriptor, 0, unix.SEEK_DATA)
	if err := unix.Fstat(descriptor, status); err != nil {
		return fmt.Errorf("stat %.200q: %w", name, err)
	}
	entry, err := describeOpenFile(descriptor, status)
	if err != nil {
		return s.convertError(err, "describe", name)
	}
	if known.mappingKey = status.Ino; slices.Contains(entry.Attributes, originAttribute) {
		var extended unix.Statx_t
		if err := unix.Statx(descriptor, "", unix.AT_EMPTY_PATH, unix.STATX_BTIME, &extended); err != nil {
			return fmt.Errorf("stat %.200q: %w", name, err)
		}
		known.mappingKey = control.GetBirthKey(&extended)
	}
	if s.mayBeMapped(known) && status.Size >= minProbedSize && hasNoWriter(descriptor) {
		known.endedMapping = s.mappedFiles[known.mappingKey] // This read is the last for that mapping.
	}
	s.emitEntry(known, entry)
	if delete(s.volatileTables, known); isVolatileTable(descriptor, parent.name, name) {
		s.volatileTables[known] = true
	}
	prefixSize, uploaderPID := s.findUnchangedPrefix(known)
	known.size, known.uploaderPID = status.Size, uploaderPID
	if err := s.compareBlocks(descriptor, min(prefixSize, status.Size-status.Size%blockSize), known); err != nil {
		err = fmt.Errorf("read %.200q: %w", name, err)
		s.pending.dropChanges(err) // It has a part of the file.
		return err
	}
	return nil
}

// minProbedSize spares most files hasNoWriter, during which a program's open with O_NONBLOCK would fail.
const minProbedSize = 1 << 20

func (s *scanner) mayBeMapped(known *node) bool {
	return s.mappedFiles[known.mappingKey] > known.endedMapping
}

// hasNoWriter reports whether no descriptor or mapping can write to the file. It is false for that of another user than root.
func hasNoWriter(descriptor int) bool {
	_, err := unix.FcntlInt(uintptr(descriptor), unix.F_SETLEASE, unix.F_RDLCK)
	_, _ = unix.FcntlInt(uintptr(descriptor), unix.F_SETLEASE, unix.F_UNLCK)
	return err == nil
}

// compareBlocks treats a block of zeros as a hole. It skips prefixSize bytes, a multiple of blockSize.
func (s *scanner) compareBlocks(descriptor int, prefixSize int64, known *node) error {
	keptCount, _ := slices.BinarySearchFunc(known.blocks, prefixSize, func(block blockHash, offset int64) int { return cmp.Compare(block.offset, offset) })
	size, blocks, previous := known.size, known.blocks[:keptCount], slices.Clone(known.blocks[keptCount:])
	clearBlocksBefore := func(offset int64) {
		for len(previous) > 0 && previous[0].offset < offset {
			start, end := previous[0].offset, previous[0].offset
			for len(previous) > 0 && previous[0].offset == end && end < offset {
				previous, end = previous[1:], end+blockSize
			}
			if start < size {
				s.emitChange(control.FileChange{Kind: control.ClearData, Node: known.id, Offset: int(start), Size: int(end - start)}, true, known)
			}
		}
	}
	for offset := prefixSize; offset < size; {
		start, err := unix.Seek(descriptor, offset, unix.SEEK_DATA)
		if errors.Is(err, unix.ENXIO) || err == nil && start >= size {
			break
		} else if err != nil {
			return err
		}
		offset = start - start%blockSize
		data := readBuffer[:min(int64(len(readBuffer)), size-offset)]
		readSize, err := unix.Pread(descriptor, data, offset)
		if err != nil {
			return err
		}
		clear(data[readSize:]) // A program has truncated the file.
		if s.readBytes += int64(len(data)); s.snapshot == nil && s.getScanError() != nil {
			return s.pending.err
		}
		for ; len(data) > 0; data, offset = data[min(blockSize, len(data)):], offset+int64(min(blockSize, len(data))) {
			block := data[:min(blockSize, len(data))]
			if control.IsZeroBlock(block) {
				continue
			}
			clearBlocksBefore(offset)
			current := blockHash{offset, maphash.Bytes(s.seed, block)}
			isDifferent := len(previous) == 0 || previous[0] != current
			if blocks = append(blocks, current); len(previous) > 0 && previous[0].offset == offset {
				previous = previous[1:]
			}
			if isDifferent || s.snapshot != nil {
				s.emitChange(control.FileChange{Kind: control.WriteData, Node: known.id, Offset: int(offset), Data: block}, isDifferent, known)
			}
		}
	}
	clearBlocksBefore(math.MaxInt64)
	known.blocks = blocks
	return nil
}
