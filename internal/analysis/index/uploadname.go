package index

import (
	"cmp"
	"path"
	"slices"
	"strings"

	"decoysplice/internal/analysis/upload"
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
	if s.Reports == nil || file.Method != upload.MethodStdin && file.Method != upload.MethodSCP {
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
