package index

import (
	"cmp"
	"path"
	"strconv"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"decoysplice/internal/protocol/event"
)

// A program has only a path. It runs the content that was last stored there on its machine,
// possibly by an earlier session of the visit. Both are rows of the table path_uses.

const (
	// maxReportDelay bounds the time from a write until a slot reports the file.
	maxReportDelay = 2 * time.Second
	// maxRunDelay bounds the time from a write to a run that is attributed to it.
	maxRunDelay = 24 * time.Hour
)

// listRunPaths returns the path of program, and that of the script which it interprets.
func listRunPaths(program event.Program) []string {
	paths := []string{program.Path}
	if !program.IsInterpreter() {
		return paths
	}
	for _, argument := range program.Arguments[min(1, len(program.Arguments)):] {
		switch {
		case argument == "-n" || argument == "-s", program.IsInlineOption(argument):
			return paths
		case strings.HasPrefix(argument, "-") || argument == "sh":
		case path.IsAbs(argument):
			return append(paths, path.Clean(argument))
		default:
			return append(paths, path.Join(program.Directory, argument))
		}
	}
	return paths
}

// identifyBySize stands for the hash of a large file, which a decoy does not report.
func identifyBySize(size int64) string { return "size " + strconv.FormatInt(size, 10) }

// savePathUse records that the session has stored content at filePath, or has run that path if content is empty.
func (t *transaction) savePathUse(state *sessionState, filePath, content string, useTime time.Time) {
	t.executeQuery(`INSERT OR IGNORE INTO path_uses VALUES (?, ?, ?, ?, ?)`,
		state.number, int64(xxhash.Sum64String(filePath)), useTime.UnixNano(), content, int64(state.getMachine()))
}

func (t *transaction) saveStoredPath(state *sessionState, change event.FileChange, reportTime time.Time) {
	t.savePathUse(state, change.Path, cmp.Or(change.SHA256, identifyBySize(change.Size)), reportTime)
}

// assignMachine completes the uses that have arrived before the session's event.Connect.
func (t *transaction) assignMachine(state *sessionState) {
	t.executeQuery(`UPDATE path_uses SET machine = ? WHERE number = ?`, int64(state.getMachine()), state.number)
}

// hasRun accepts a report that follows the run only if no version of the file precedes the run.
func (t *transaction) hasRun(content Content) bool {
	return t.scanRow(`SELECT 1 FROM path_uses AS stored CROSS JOIN path_uses AS run
		WHERE stored.content IN (?1, ?2) AND stored.content != '' AND stored.machine != 0
		AND (run.machine, run.path, run.content) = (stored.machine, stored.path, '') AND run.time BETWEEN stored.time - ?3 AND stored.time + ?4
		AND NOT EXISTS (SELECT 1 FROM path_uses AS other WHERE (other.machine, other.path) = (stored.machine, stored.path) AND other.content > ''
			AND other.content NOT IN (?1, ?2) AND other.time <= run.time AND other.time > iif(stored.time <= run.time, stored.time, run.time - ?4)) LIMIT 1`,
		[]any{content.SHA256, identifyBySize(content.Size), int64(maxReportDelay), int64(maxRunDelay)}, new(int))
}
