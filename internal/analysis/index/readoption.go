package index

import (
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	"slices"
	"time"

	"decoysplice/internal/capture/reader"
	"decoysplice/internal/capture/record"
)

// A longer retention brings expired records back from the archive. The cursors
// already cover them, so the index then starts again from the beginning of the log.

// readoptionCheckInterval is the time between two searches of one process for such a record.
const readoptionCheckInterval = 5 * time.Second

var errCleared = errors.New("the index has been cleared")

// expiredSession is the removed session with the latest activity, which any longer retention restores.
type expiredSession struct {
	ID       record.SessionID `json:"id"`
	LastTime time.Time        `json:"last_time"`
}

func (t *transaction) rememberExpired(ids []record.SessionID) {
	var latest expiredSession
	t.loadState(expiredSessionKey, &latest)
	for _, id := range ids {
		if state, _ := t.findSession(id); state.LastTime.After(latest.LastTime) {
			latest = expiredSession{ID: id, LastTime: state.LastTime}
		}
	}
	t.saveState(expiredSessionKey, latest)
}

// clearAfterReadoption empties the index if the log again has a record that had expired.
func (x *Index) clearAfterReadoption(ctx context.Context) error {
	var latest expiredSession
	if err := x.runRead(ctx, func(t *transaction) { t.loadState(expiredSessionKey, &latest) }); err != nil || latest.LastTime.IsZero() {
		return err
	}
	hasReturned := false
	// The read of the new records reports a failure.
	_ = x.log.ReadTail(ctx, &reader.Cursor{}, newActivityFilter(record.Scope{Members: []record.SessionID{latest.ID}}), func(records []record.Record) error {
		hasReturned = hasReturned || slices.ContainsFunc(records, func(entry record.Record) bool {
			return entry.Session == latest.ID && !entry.Time.After(latest.LastTime)
		})
		return nil
	})
	if !hasReturned {
		return nil
	}
	x.freshness.Store(&Freshness{})
	return x.runWrite(ctx, func(t *transaction) {
		if !t.scanRow(`SELECT 1 FROM state WHERE key = ?`, []any{expiredSessionKey}, new(int)) {
			return // Another process was first.
		}
		slog.Info("rebuilding the index, because expired sessions are in the log again")
		var tables []string
		var table string
		t.scanRows(`SELECT name FROM sqlite_schema WHERE type = 'table'`, nil, []any{&table}, func() { tables = append(tables, table) })
		for _, table := range tables {
			t.executeQuery(`DELETE FROM ` + table)
		}
		t.saveState(generationKey, rand.Text())
	})
}
