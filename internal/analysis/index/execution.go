package index

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"path"
	"strconv"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"decoysplice/internal/protocol/event"
)

// A program has the hashes of the files that it runs. One of an earlier release, or past the recorder's limit,
// has only a path. It then runs the content that was last stored there on its machine, possibly by an
// earlier session of the visit. Both are rows of the table path_uses.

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

func (t *transaction) saveRuns(state *sessionState, program event.Program, runTime time.Time) {
	var paths []string
	if program.ExecutedFiles == nil {
		paths = listRunPaths(program)
	}
	for _, file := range program.ExecutedFiles {
		if len(file.SHA256) == hex.EncodedLen(sha256.Size) {
			t.executeQuery(`INSERT INTO runs VALUES (?1, ?2) ON CONFLICT DO UPDATE SET block = ?2 WHERE block < ?2`, file.SHA256, state.number/blockSize)
		} else {
			paths = append(paths, file.Path)
		}
	}
	for _, filePath := range paths {
		t.savePathUse(state, filePath, "", runTime)
	}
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

// removeFileReport undoes a report that a takeover has voided.
func (t *transaction) removeFileReport(state *sessionState, change event.FileChange, reportTime time.Time) {
	t.executeQuery(`DELETE FROM path_uses WHERE (number, path, time) = (?, ?, ?)`, state.number, int64(xxhash.Sum64String(change.Path)), reportTime.UnixNano())
	t.removeDigestUse(change.SHA256, reportTime, 0)
	t.removeTerm(state.number, newFileTerm(termHistoryFile, change.SHA256))
	if !t.hasUpload(state.ID, change.SHA256) {
		t.removeTerm(state.number, newFileTerm(termFile, change.SHA256))
	}
}

// assignMachine completes the uses that have arrived before the session's event.Connect.
func (t *transaction) assignMachine(state *sessionState) {
	t.executeQuery(`UPDATE path_uses SET machine = ? WHERE number = ?`, int64(state.getMachine()), state.number)
}

// hasRunByPath accepts a report that follows the run only if no version of the file precedes the run.
// A size stands for a content only in a session that has uploaded it.
func (t *transaction) hasRunByPath(content Content) bool {
	return t.scanRow(`SELECT 1 FROM path_uses AS stored CROSS JOIN path_uses AS run
		WHERE stored.content IN (?1, ?2) AND stored.content != '' AND stored.machine != 0 AND (stored.content = ?1 OR
			EXISTS (SELECT 1 FROM sessions CROSS JOIN files USING (id) WHERE number = stored.number AND +(file ->> 'sha256') = ?1))
		AND (run.machine, run.path, run.content) = (stored.machine, stored.path, '') AND run.time BETWEEN stored.time - ?3 AND stored.time + ?4
		AND NOT EXISTS (SELECT 1 FROM path_uses AS other WHERE (other.machine, other.path) = (stored.machine, stored.path) AND other.content > ''
			AND other.content NOT IN (?1, ?2) AND other.time <= run.time AND other.time > iif(stored.time <= run.time, stored.time, run.time - ?4)) LIMIT 1`,
		[]any{content.SHA256, identifyBySize(content.Size), int64(maxReportDelay), int64(maxRunDelay)}, new(int))
}
