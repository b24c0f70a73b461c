package intercept

import (
	"errors"
	"fmt"
	"sync"

	"golang.org/x/sys/unix"
)

// maxMappedFileCount keeps their list within one request to the guest.
const maxMappedFileCount = 16 << 10

// mappedFiles lists the files that programs could have written through a shared mapping.
type mappedFiles struct {
	mutex        sync.Mutex
	inodes       []uint64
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
	if err == nil {
		err = unix.Stat(link, &status)
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	switch {
	case m.isListed[status.Ino] && err == nil:
	case err != nil || len(m.inodes) == maxMappedFileCount:
		m.isIncomplete = true
	default:
		if m.isListed == nil {
			m.isListed = map[uint64]bool{}
		}
		m.inodes, m.isListed[status.Ino] = append(m.inodes, status.Ino), true
	}
}

// ListMappedInodes returns a list that only grows: the files that programs have mapped with MAP_SHARED and a writable descriptor.
func (h *Handler) ListMappedInodes() (inodes []uint64, isComplete bool) {
	h.mappings.mutex.Lock()
	defer h.mappings.mutex.Unlock()
	return h.mappings.inodes, !h.mappings.isIncomplete && h.isListening.Load()
}
