package index

import (
	"fmt"
	"maps"
	"time"

	"github.com/cespare/xxhash/v2"

	"decoysplice/internal/analysis/upload"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/protocol/event"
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
	// Versions describes the files that later records can still change, by the digest of their session
	// and number. It is replaced, never modified.
	Versions map[uint64]fileVersion `json:"versions,omitempty"`
	// Former has the cells that have been merged, by the tag of their sessions. It is replaced, never modified.
	Former map[record.CellTag]formerFiles `json:"former,omitempty"`
	// IsRereading is set until the consumer has reached the end of a rebuilt index.
	IsRereading bool `json:"rereading,omitempty"`
	// PreviousGeneration and PreviousPosition are those of the Position before the last rebuild.
	PreviousGeneration string `json:"previous_generation,omitempty"`
	PreviousPosition   int64  `json:"previous_position,omitempty"`
}

// fileVersion is the state in which a consumer has read a file.
type fileVersion struct {
	// Time is upload.File.Time in Unix nanoseconds.
	Time      int64 `json:"time"`
	IsPartial bool  `json:"partial,omitempty"`
	// Delay separates the time of its event from that of the version that it has replaced.
	Delay time.Duration `json:"delay,omitempty"`
	// NameHash is that of the name in its event, or 0 in the position of an earlier release.
	NameHash uint32 `json:"name_hash,omitempty"`
}

// eventTimeResolution is that of the time by which a retraction identifies an event.
const eventTimeResolution = time.Microsecond

func (v fileVersion) getEventTime() time.Time { return time.Unix(0, v.Time).Add(v.Delay).UTC() }

func getVersionKey(file upload.File) uint64 {
	return xxhash.Sum64(fmt.Appendln(nil, file.Session, file.Number))
}

// listActivities returns an activity for each of files that is unread, preceded by the
// retraction of the version that it replaces.
func (h *fileHistory) listActivities(files []upload.File) (activities []Activity) {
	versions := make(map[uint64]fileVersion, len(h.Versions))
	for key, version := range h.Versions {
		if age := time.Unix(h.ReadTime, 0).Sub(time.Unix(0, version.Time)); age < maxHashDelay || version.IsPartial && age < maxLateCloseDelay {
			versions[key] = version
		}
	}
	for _, file := range h.selectUnread(files) {
		key := getVersionKey(file)
		previous, isKnown := h.Versions[key]
		version := fileVersion{Time: file.Time.UnixNano(), IsPartial: file.Partial}
		if isKnown {
			// A retraction identifies an event by its time, so that of the replacement must differ in each export.
			if previous.Time == version.Time || previous.getEventTime().Sub(file.Time).Abs() < eventTimeResolution {
				version.Delay = previous.Delay + 2*eventTimeResolution
			}
			details := event.Retraction{Time: previous.getEventTime(), IsUpload: true}
			activities = append(activities, Activity{SessionID: file.Session, Time: file.Time.Add(version.Delay), Event: details})
		}
		activities = append(activities, Activity{SessionID: file.Session, Time: file.Time.Add(version.Delay), File: &file})
		if isKnown || len(versions) < maxRecentFileCount {
			versions[key] = version
		}
	}
	h.Versions = versions
	return activities
}

// selectUnread adds files to Recent, without modifying a copy of the history.
func (h *fileHistory) selectUnread(files []upload.File) (unread []upload.File) {
	recent := make(map[uint64]int64, len(h.Recent))
	maps.Copy(recent, h.Recent)
	h.Recent = recent
	for _, file := range files {
		digest, dueTime := identifyFile(file)
		if (h.IsRereading || recent[digest] != 0 || h.hasReadInFormerCell(file)) && h.hasRead(file) {
			continue
		}
		unread = append(unread, file)
		if len(recent) < maxRecentFileCount {
			recent[digest] = dueTime
		}
	}
	return unread
}

func (h *fileHistory) hasRead(file upload.File) bool {
	if previous, isKnown := h.Versions[getVersionKey(file)]; isKnown && previous.Time != file.Time.UnixNano() {
		return false
	}
	digest, dueTime := identifyFile(file)
	return dueTime < h.ReadTime || h.Recent[digest] != 0 || h.hasReadInFormerCell(file)
}

func (h *fileHistory) hasReadInFormerCell(file upload.File) bool {
	former, isMerged := h.Former[file.Session.GetCellTag()]
	if !isMerged {
		return false
	}
	digest, dueTime := identifyFile(file)
	return dueTime < former.ReadTime || former.Recent[digest] != 0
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
		h.Former = maps.Clone(h.Former)
		for tag, former := range h.Former {
			if h.ReadTime-former.ReadTime > int64(maxLateCloseDelay/time.Second) { // The index has long had that cell's files.
				h.Former[tag] = formerFiles{ReadTime: former.ReadTime}
			}
		}
	}
}
