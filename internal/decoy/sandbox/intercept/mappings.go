package intercept

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"decoysplice/internal/decoy/sandbox/control"
)

// maxMappingKeyCount keeps both lists within one request to the guest.
const maxMappingKeyCount, maxTotalKeyCount = 8 << 10, 1 << 20

// fileList has the files that programs could have written in a way that a scan would miss.
type fileList struct {
	mutex        sync.Mutex
	keys         []uint64
	isListed     map[uint64]bool
	isIncomplete bool
	// totalCount bounds the guest's memory for the keys.
	totalCount int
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
		case err != nil || len(m.keys) == maxMappingKeyCount || m.totalCount == maxTotalKeyCount:
			m.isIncomplete = true
		default:
			if m.isListed == nil {
				m.isListed = map[uint64]bool{}
			}
			m.keys, m.isListed[key], m.totalCount = append(m.keys, key), true, m.totalCount+1
		}
	}
}

func (m *fileList) takeKeys(earlierKeys []uint64) (keys []uint64, isComplete bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	keys, m.keys, m.isListed = slices.Concat(earlierKeys, m.keys), nil, nil
	m.isIncomplete = m.isIncomplete || len(keys) > maxMappingKeyCount
	return keys[:min(len(keys), maxMappingKeyCount)], !m.isIncomplete
}

// TakeFileLists adds the files of the calls since its previous one to options.
func (h *Handler) TakeFileLists(options *control.ScanOptions) {
	mappedKeys, hasAllMapped := h.mappings.takeKeys(options.MappedFiles)
	splicedKeys, hasAllSpliced := h.splices.takeKeys(options.SplicedFiles)
	options.MappedFiles, options.ReadsAllFiles = mappedKeys, !hasAllMapped || !h.isListening.Load()
	options.SplicedFiles, options.VisitsAllFiles = splicedKeys, !hasAllSpliced
}

// HasNewMappings reports whether TakeFileLists would add a mapped file.
func (h *Handler) HasNewMappings() bool {
	h.mappings.mutex.Lock()
	defer h.mappings.mutex.Unlock()
	return len(h.mappings.keys) > 0
}
