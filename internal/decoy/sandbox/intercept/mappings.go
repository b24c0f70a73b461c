package intercept

import (
	"errors"
	"fmt"
	"sync"

	"golang.org/x/sys/unix"

	"decoysplice/internal/decoy/sandbox/control"
)

// maxMappingKeyCount keeps both lists within one request to the guest.
const maxMappingKeyCount = 8 << 10

// fileList has the files that programs could have written in a way that a scan would miss.
type fileList struct {
	mutex        sync.Mutex
	keys         []uint64
	isListed     map[uint64]bool
	isIncomplete bool
}

// addFile precedes a call with descriptor. It ignores the protection of a mapping, which mprotect can change.
func (m *fileList) addFile(pid uint32, descriptor int32) {
	link := fmt.Sprint("/proc/", pid, "/fd/", descriptor)
	var status unix.Stat_t
	err := unix.Lstat(link, &status) // Its mode shows that of the descriptor.
	if errors.Is(err, unix.ENOENT) || err == nil && status.Mode&unix.S_IWUSR == 0 {
		return
	}
	var file unix.Statx_t
	if err == nil {
		err = unix.Statx(unix.AT_FDCWD, link, unix.AT_STATX_DONT_SYNC, unix.STATX_TYPE|unix.STATX_INO|unix.STATX_BTIME, &file)
	}
	if err == nil && file.Mode&unix.S_IFMT != unix.S_IFREG {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, key := range []uint64{file.Ino, control.GetBirthKey(&file)} {
		switch {
		case m.isListed[key] && err == nil:
		case err != nil || len(m.keys) == maxMappingKeyCount:
			m.isIncomplete = true
		default:
			if m.isListed == nil {
				m.isListed = map[uint64]bool{}
			}
			m.keys, m.isListed[key] = append(m.keys, key), true
		}
	}
}

func (m *fileList) listKeys() (keys []uint64, isComplete bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.keys, !m.isIncomplete
}

// ListMappedFiles returns a list that only grows: control.ScanOptions.MappedFiles since the start.
func (h *Handler) ListMappedFiles() (keys []uint64, isComplete bool) {
	keys, isComplete = h.mappings.listKeys()
	return keys, isComplete && h.isListening.Load()
}

// ListSplicedFiles is ListMappedFiles for control.ScanOptions.SplicedFiles.
func (h *Handler) ListSplicedFiles() (keys []uint64, isComplete bool) { return h.splices.listKeys() }
