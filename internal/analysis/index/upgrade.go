package index

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
)

// version2DatabaseName is the index of release 0.1.0. It has a table of each
// session's commands and their trigram terms, in place of command_groups.
const version2DatabaseName = "index-v2.sqlite"

// renameVersion2 makes a version 2 file the index, unless there is one. Converting it
// avoids reading the whole log again, and keeps each Position valid.
func renameVersion2(directory string) error {
	oldPath, newPath := filepath.Join(directory, version2DatabaseName), filepath.Join(directory, databaseName)
	_, oldErr := os.Stat(oldPath)
	if _, newErr := os.Stat(newPath); errors.Is(oldErr, fs.ErrNotExist) || newErr == nil {
		return nil
	}
	lock, err := lockExclusively(directory)
	if err != nil {
		return fmt.Errorf("convert %s: %w", version2DatabaseName, err)
	}
	defer lock.Close()
	// Closing the last connection merges and deletes the write-ahead log.
	database, err := openDatabase(oldPath)
	if err == nil {
		err = database.Close()
	}
	if err != nil {
		return err
	}
	slog.Info("converting the index to a new format", "path", oldPath)
	return os.Rename(oldPath, newPath)
}

func (t *transaction) hasVersion2Commands() bool {
	return t.scanRow(`SELECT 1 FROM sqlite_schema WHERE name = 'commands'`, nil, new(int))
}

// convertVersion2 converts one block in each transaction, so it resumes after a crash.
func (x *Index) convertVersion2(ctx context.Context) error {
	var isPending bool
	err := x.runRead(ctx, func(t *transaction) { isPending = t.hasVersion2Commands() })
	for isPending && err == nil {
		err = x.runWrite(ctx, func(t *transaction) {
			var number int64
			if isPending = t.scanRow(`SELECT number FROM commands LIMIT 1`, nil, &number); isPending {
				t.convertBlock(number / blockSize)
			} else {
				t.executeQuery(`DROP TABLE commands`)
			}
		})
	}
	return err
}

func (t *transaction) convertBlock(block int64) {
	var number int64
	var text string
	commands, bounds := commandBuffer{}, []any{block * blockSize, (block + 1) * blockSize}
	t.scanRows(`DELETE FROM commands WHERE number >= ? AND number < ? RETURNING number, text`, bounds, []any{&number, &text}, func() {
		for command := range strings.SplitSeq(text, "\x00") {
			commands.addCommand(number, command)
		}
	})
	commands.saveCommands(t)
	t.executeQuery(`DELETE FROM postings WHERE block = ? AND term >= ? AND term < ?`, block, []byte{byte(termTrigram)}, []byte{byte(termTrigram + 1)})
}

// addHandoffQuality fills the counters that an index of an earlier release lacks.
func (x *Index) addHandoffQuality(ctx context.Context) error {
	var version int
	err := x.runRead(ctx, func(t *transaction) { t.loadState(counterVersionKey, &version) })
	if err != nil || version > 0 {
		return err
	}
	return x.runWrite(ctx, func(t *transaction) {
		counters := counterBuffer{}
		escalated := condition{first: newTerm(termHandoff, HandoffAborted), last: newTerm(termHandoff, HandoffCommitted)}
		t.visitSessions(Filter{conditions: []condition{escalated}}, func(state sessionState) {
			if !state.HoldStart.IsZero() {
				counters.countHandoffQuality(&state, 1)
			}
		})
		counters.saveCounters(t)
		t.saveState(counterVersionKey, 1)
	})
}
