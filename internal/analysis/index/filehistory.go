package index

import (
	"fmt"
	"maps"
	"time"

	"github.com/cespare/xxhash/v2"

	"decoysplice/internal/analysis/upload"
)

const (
	// maxHashDelay bounds the time from a file's last record to a read of the log
	// that has it. A partial file can take idleTimeout longer.
	maxHashDelay = 10 * gapTimeout
	// maxRecentFileCount bounds the size of a Position.
	maxRecentFileCount = 50_000
)

// fileHistory identifies the files that a consumer has read, independently of an index.
type fileHistory struct {
	// ReadTime is a Unix time. The consumer has read every file that was due before it.
	ReadTime int64 `json:"read_time,omitempty"`
	// Recent maps a digest of each other file that it has read to its due time.
	Recent map[uint64]int64 `json:"recent,omitempty"`
	// IsRereading is set until the consumer has reached the end of a rebuilt index.
	IsRereading bool `json:"rereading,omitempty"`
	// PreviousGeneration and PreviousPosition are those of the Position before the last rebuild.
	PreviousGeneration string `json:"previous_generation,omitempty"`
	PreviousPosition   int64  `json:"previous_position,omitempty"`
}

// selectUnread adds files to the history, without modifying a copy of it.
func (h *fileHistory) selectUnread(files []upload.File) (unread []upload.File) {
	recent := make(map[uint64]int64, len(h.Recent))
	maps.Copy(recent, h.Recent)
	h.Recent = recent
	for _, file := range files {
		if h.IsRereading && h.hasRead(file) {
			continue
		}
		unread = append(unread, file)
		if digest, dueTime := identifyFile(file); len(recent) < maxRecentFileCount {
			recent[digest] = dueTime
		}
	}
	return unread
}

func (h *fileHistory) hasRead(file upload.File) bool {
	digest, dueTime := identifyFile(file)
	return dueTime < h.ReadTime || h.Recent[digest] != 0
}

// identifyFile returns the key and the value of file in fileHistory.Recent.
func identifyFile(file upload.File) (digest uint64, dueTime int64) {
	delay := maxHashDelay
	if file.Partial {
		delay += idleTimeout
	}
	return xxhash.Sum64(fmt.Appendln(nil, file.Session, file.Number, file.SHA256, file.Partial)), file.Time.Add(delay).Unix()
}

// markEnd follows selectUnread for the last files of an index that had read the log at hashTime.
func (h *fileHistory) markEnd(hashTime time.Time) {
	if hashTime.Unix() >= h.ReadTime {
		h.ReadTime, h.IsRereading = hashTime.Unix(), false
		maps.DeleteFunc(h.Recent, func(_ uint64, dueTime int64) bool { return dueTime < h.ReadTime })
	}
}
