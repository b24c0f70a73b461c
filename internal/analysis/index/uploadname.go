package index

import (
	"cmp"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"decoysplice/internal/analysis/upload"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/protocol/event"
)

// maxStoredPathCount bounds legHistory.StoredPaths.
const maxStoredPathCount = 64

// storedPath says where a decoy has stored a content.
type storedPath struct {
	// Time is that of the report, in Unix nanoseconds.
	Time int64  `json:"time"`
	Path string `json:"path"`
	// SHA256 is empty for a large file, which only Size identifies.
	SHA256 string `json:"sha256,omitempty"`
	Size   int64  `json:"size"`
}

// addStoredPath keeps the earliest reports.
func (h *legHistory) addStoredPath(change event.FileChange, unixNanoseconds int64) {
	if change.Size > 0 && len(change.Path) <= maxSummaryTextSize {
		h.StoredPaths = append(h.StoredPaths, storedPath{Time: unixNanoseconds, Path: change.Path, SHA256: change.SHA256, Size: change.Size})
		slices.SortFunc(h.StoredPaths, func(a, b storedPath) int { return cmp.Or(cmp.Compare(a.Time, b.Time), cmp.Compare(a.Path, b.Path)) })
		h.StoredPaths = h.StoredPaths[:min(len(h.StoredPaths), maxStoredPathCount)]
	}
}

// CorrectName returns file with the path at which a decoy has stored its content, unless that agrees
// with its name. Neither a command's text nor the scp protocol says reliably where the data goes.
func (s Summary) CorrectName(file upload.File) upload.File {
	if s.Reports == nil || !hasGuessedName(file) {
		return file
	}
	var best *storedPath
	suffix := path.Join("/", strings.TrimPrefix(file.Name, "~/"))
	for _, stored := range s.Reports.StoredPaths {
		switch {
		case stored.Size != file.Size || stored.SHA256 != "" && stored.SHA256 != file.SHA256:
		case strings.HasSuffix(stored.Path, suffix):
			return file
		// A report that precedes the end of the upload may be of an earlier one with the same content.
		case best == nil || best.Time < file.Time.UnixNano():
			best = &stored
		}
	}
	if best != nil {
		file.Name = best.Path
	}
	return file
}

// renameFiles follows listActivities, whose results are among activities. It returns a retraction and a
// replacement for each upload that the consumer has read under a name which the reports in activities correct.
func (h *fileHistory) renameFiles(t *transaction, activities []Activity) (added []Activity) {
	findState, reportingIDs := t.newStateCache(), map[record.SessionID]bool{}
	hashName := func(file upload.File) uint32 {
		return uint32(xxhash.Sum64String(findState(file.Session).CorrectName(file).Name)) | 1
	}
	for _, activity := range activities {
		_, isPromotion := event.FindPromotedLeg(activity.Event)
		if _, isReport := activity.Event.(event.FileChange); (isReport || isPromotion) && len(h.Versions) > 0 {
			reportingIDs[activity.SessionID] = true
		} else if file := activity.File; file != nil && hasGuessedName(*file) {
			if version, isKnown := h.Versions[getVersionKey(*file)]; isKnown {
				version.NameHash = hashName(*file)
				h.Versions[getVersionKey(*file)] = version
			}
		}
	}
	for _, id := range slices.SortedFunc(maps.Keys(reportingIDs), record.SessionID.Compare) {
		for _, file := range t.listFiles(id) {
			version := h.Versions[getVersionKey(file)]
			if version.NameHash == 0 || version.Time != file.Time.UnixNano() || version.NameHash == hashName(file) {
				continue
			}
			retraction := event.Retraction{Time: version.getEventTime(), IsUpload: true}
			version.NameHash, version.Delay = hashName(file), version.Delay+2*eventTimeResolution
			h.Versions[getVersionKey(file)] = version
			added = append(added, Activity{SessionID: id, Time: version.getEventTime(), Event: retraction}, Activity{SessionID: id, Time: version.getEventTime(), File: &file})
		}
	}
	return added
}

func hasGuessedName(file upload.File) bool {
	return file.Method == upload.MethodStdin || file.Method == upload.MethodSCP
}
