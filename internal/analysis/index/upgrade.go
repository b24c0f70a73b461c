package index

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
)

// outdatedDatabaseNames has those of earlier releases, newest first.
var outdatedDatabaseNames = []string{"index-v8.sqlite", "index-v7.sqlite", "index-v6.sqlite", "index-v5.sqlite", "index-v4.sqlite", "index-v3.sqlite", "index-v2.sqlite"}

// replaceOutdated deletes the files of earlier releases, unless a process still uses the index.
// It keeps what their consumers' positions refer to. All else is read from the log again.
func (x *Index) replaceOutdated() error {
	for _, name := range outdatedDatabaseNames {
		path := filepath.Join(x.directory, name)
		if _, err := os.Stat(path); err != nil {
			continue
		}
		if err := x.importFilePositions(path); err != nil {
			slog.Warn("an outdated index cannot be read", "path", path, "error", err)
		}
		if err := removeDatabases(x.directory, outdatedDatabaseNames); !errors.Is(err, errInUse) {
			return err
		}
	}
	return nil
}

func (x *Index) importFilePositions(path string) (err error) {
	outdated := &Index{directory: x.directory}
	if outdated.database, err = openDatabase(path); err != nil {
		return err
	}
	defer outdated.database.Close()
	return x.runWrite(context.Background(), func(t *transaction) {
		t.checkError(outdated.runRead(context.Background(), func(source *transaction) {
			var generation string
			var id []byte
			var position, number int64
			source.loadState(generationKey, &generation)
			source.scanRows(`SELECT id, file_number, ?, position FROM files UNION ALL SELECT id, file_number, generation, position FROM outdated_files`,
				[]any{generation}, []any{&id, &number, &generation, &position}, func() {
					t.executeQuery(`INSERT OR REPLACE INTO outdated_files VALUES (?, ?, ?, ?)`, id, number, generation, position)
				})
		}))
	})
}
