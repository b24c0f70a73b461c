package guest

import (
	"encoding/binary"
	"math"
	"slices"

	"golang.org/x/sys/unix"

	"decoysplice/internal/decoy/sandbox/control"
)

// A scan asks for a watch once the slot has this many files, or once it has read this much beside an upload.
const minWatchedNodeCount, minWatchedReadBytes = 300, 2 << 20

// severalWriters is no PID.
const severalWriters = -1

// fileWatch reads a fanotify group for the upper layer, with which a scan skips the files and directories that had no event.
type fileWatch struct {
	descriptor int
	// writers has the PID for each inode with an event, since the latest scan that ended with a stable pass.
	writers map[uint64]int
	// isIncomplete is set if another inode may have changed since then.
	isIncomplete bool
}

func newFileWatch(descriptor int) (*fileWatch, error) {
	duplicate, err := unix.FcntlInt(uintptr(descriptor), unix.F_DUPFD_CLOEXEC, 3)
	if err != nil {
		return nil, err
	}
	return &fileWatch{descriptor: duplicate, isIncomplete: true}, nil
}

func (w *fileWatch) close() {
	if w != nil {
		unix.Close(w.descriptor)
	}
}

// readEvents takes those of each call that has returned. It ends although programs cause more.
func (w *fileWatch) readEvents() {
	// Offsets in struct fanotify_event_metadata, and in the handle of tmpfs that follows it.
	const pidOffset, inodeOffset, eventSize, maxEventCount = 20, 48, 56, 64 << 10
	if w.writers == nil {
		w.writers = map[uint64]int{}
	}
	for range maxEventCount * eventSize / len(readBuffer) {
		size, err := unix.Read(w.descriptor, readBuffer[:])
		for events := readBuffer[:max(size, 0)]; len(events) > 0; events = events[eventSize:] {
			if binary.NativeEndian.Uint32(events) != eventSize { // The queue has overflowed.
				w.isIncomplete = true
				break
			}
			inode, pid := binary.LittleEndian.Uint64(events[inodeOffset:]), int(binary.NativeEndian.Uint32(events[pidOffset:]))
			if previous, isListed := w.writers[inode]; isListed && previous != pid {
				pid = severalWriters
			}
			w.writers[inode] = pid
		}
		if size < len(readBuffer)-eventSize {
			w.isIncomplete = w.isIncomplete || err != nil && err != unix.EAGAIN
			return
		}
	}
	w.isIncomplete = true
}

// canSkipFiles reports whether the watch covers the current tree.
func (s *scanner) canSkipFiles() bool {
	return s.watch != nil && !s.watch.isIncomplete && s.tree == control.UpperNode && s.snapshot == nil && !s.ReadsAllFiles && !s.VisitsAllFiles
}

// mayLackEvents reports whether a program can change known without an event.
func (s *scanner) mayLackEvents(known *node) bool {
	return s.mayBeMapped(known) || s.splicedFiles[known.mappingKey]
}

// mayHaveChanged reports whether a pass with canSkipFiles must visit known, for its own sake or that of a file below it.
func (s *scanner) mayHaveChanged(known *node) bool {
	if known.checkedPass == s.passNumber {
		return known.needsVisit
	}
	_, hasEvent := s.watch.writers[known.inode]
	known.checkedPass, known.needsVisit = s.passNumber, true // An earlier pass can have left a cycle.
	if hasEvent || known.changeTime == 0 || known.isRecent || known.uploaderPID != 0 || s.mayLackEvents(known) {
		return true
	}
	for _, child := range known.children {
		if s.mayHaveChanged(child) {
			return true
		}
	}
	known.needsVisit = false
	return false
}

// findUnchangedPrefix returns the size of the part of a file that is as in the baseline, because only the SFTP server
// uploaderPID has written to it, and only behind that. Both are 0 otherwise.
func (s *scanner) findUnchangedPrefix(known *node) (size int64, uploaderPID int) {
	if !s.canSkipFiles() || s.mayLackEvents(known) || known.scanNumber+1 < s.scanNumber { // The offsets cover one interval.
		return 0, 0
	}
	pid, hasEvent := s.watch.writers[known.inode]
	if !hasEvent {
		pid = known.uploaderPID
	}
	if known.uploaderPID != 0 && known.uploaderPID != pid {
		return 0, 0
	}
	if size = min(s.uploadOffsets[pid], known.size); size < blockSize {
		return 0, 0
	}
	return size - size%blockSize, pid
}

// findUploadOffsets converts control.TakeChanges.Uploads to a map by PID.
func (g *guest) findUploadOffsets(uploads []uint64) map[int]int64 {
	offsets := map[int]int64{}
	for upload := range slices.Chunk(uploads, 2) {
		for pid, running := range g.children {
			if running.processID == upload[0] {
				offsets[pid] = int64(min(upload[1], math.MaxInt64))
			}
		}
	}
	return offsets
}

func (s *scanner) needsWatch() bool {
	return s.watch == nil && (len(s.nodes) >= minWatchedNodeCount || len(s.uploadOffsets) > 0 && s.readBytes >= minWatchedReadBytes)
}
