package intercept

import (
	"errors"
	"fmt"
	"sync"

	"golang.org/x/sys/unix"

	"decoysplice/internal/decoy/sandbox/control"
)

// maxMappingKeyCount keeps their list within one request to the guest.
const maxMappingKeyCount = 16 << 10

// mappedFiles lists the files that programs could have written through a shared mapping.
type mappedFiles struct {
	mutex        sync.Mutex
	keys         []uint64
	isListed     map[uint64]bool
	isIncomplete bool
}

// addFile precedes an mmap. It ignores the protection, which mprotect can change.
func (m *mappedFiles) addFile(pid uint32, descriptor int32) {
	link := fmt.Sprint("/proc/", pid, "/fd/", descriptor)
	var status unix.Stat_t
	err := unix.Lstat(link, &status) // Its mode shows that of the descriptor.
	if errors.Is(err, unix.ENOENT) || err == nil && status.Mode&unix.S_IWUSR == 0 {
		return
	}
	var file unix.Statx_t
	if err == nil {
		err = unix.Statx(unix.AT_FDCWD, link, unix.AT_STATX_DONT_SYNC, unix.STATX_INO|unix.STATX_BTIME, &file)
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

// ListMappedFiles returns a list that only grows: control.ScanOptions.MappedFiles for the files that programs have mapped with MAP_SHARED and a writable descriptor.
func (h *Handler) ListMappedFiles() (keys []uint64, isComplete bool) {
	h.mappings.mutex.Lock()
	defer h.mappings.mutex.Unlock()
	return h.mappings.keys, !h.mappings.isIncomplete && h.isListening.Load()
}
