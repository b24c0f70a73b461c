package decoyhost

import (
	"bufio"
	"errors"
	"io"
	"io/fs"

	"decoysplice/internal/decoy/full"
)

// isArchiveLost reports whether readErr, the failure of a use of the archive at path, will recur: the file is missing,
// incomplete or damaged, or its layer is gone. A failure of the disk or a shortage may end, and the file may be the only copy.
func isArchiveLost(path string, readErr error) bool {
	if readErr == nil || errors.Is(readErr, full.ErrLayerReplaced) {
		return readErr != nil
	}
	// A damaged file can fail its reader before the checksum is reached.
	err := readArchive(path, func(_ archiveHeader, archive *bufio.Reader) error {
		_, err := io.Copy(io.Discard, archive)
		return err
	})
	_, isFromDisk := errors.AsType[*fs.PathError](err)
	return errors.Is(err, fs.ErrNotExist) || err != nil && !isFromDisk
}

// noteConversionResult marks the slot as lost if it still has no other copy than the archive at path.
func (s *suspendableSlot) noteConversionResult(path string, err error) {
	if !isArchiveLost(path, err) {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.resident == nil && s.archivePath == path {
		s.isLost.Store(true)
	}
}
