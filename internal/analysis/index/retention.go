package index

import (
	"context"
	"maps"
	"slices"
	"time"

	"decoysplice/internal/capture/reader"
	"decoysplice/internal/capture/record"
)

// retentionMargin exceeds the age at which a segment is sealed: a record stays in
// the log until the newest record of its segment has expired.
const retentionMargin = 15 * time.Minute

// deleteExpired deletes each block whose latest activity has left the log, one in a
// transaction. SQLite reuses their pages. isLogged confirms that, since now may be wrong.
func (x *Index) deleteExpired(ctx context.Context, now time.Time, isLogged func(context.Context, []record.SessionID) bool) (err error) {
	limit := now.Add(-x.Retention - retentionMargin).Unix()
	for isDeleted := x.Retention > 0; isDeleted && err == nil; {
		isDeleted = false
		err = x.runWrite(ctx, func(t *transaction) {
			var block int64
			found := t.scanRow(`SELECT block FROM blocks WHERE activity_time < ? ORDER BY activity_time LIMIT 1`, []any{limit}, &block)
			if !found {
				t.executeQuery(`DELETE FROM counters WHERE resolution IN (?, ?) AND time < ?`, fineResolution, coarseResolution, limit)
			} else if ids := t.listBlockSessions(block); !isLogged(ctx, ids) {
				t.rememberExpired(ids)
				t.deleteBlock(block)
				isDeleted = true
			}
		})
	}
	return err
}

func (t *transaction) listBlockSessions(block int64) (ids []record.SessionID) {
	var id []byte
	t.scanRows(`SELECT id FROM sessions WHERE number >= ? AND number < ? ORDER BY id`, []any{block * blockSize, (block + 1) * blockSize}, []any{&id}, func() {
		ids = append(ids, record.SessionID(id))
	})
	return ids
}

// isLogged is false only if a complete read finds no event of the sorted ids.
func (x *Index) isLogged(ctx context.Context, ids []record.SessionID) bool {
	filter := record.Filter{Scope: record.Scope{Members: ids}, Types: []record.Type{record.Event}, Projection: record.ProjectActivity}
	return len(ids) > 0 && x.log.ReadTail(ctx, &reader.Cursor{}, filter, func(records []record.Record) error {
		if len(records) > 0 {
			return errChunkFull
		}
		return nil
	}) != nil
}

// hideExpired removes from all results the sessions that have left the log before the rest of their
// block. Together, the processes that share the index spend a tenth of the time on that.
func (x *Index) hideExpired(ctx context.Context, now time.Time) error {
	const pauseFactor, maxPause = 9, time.Minute
	startTime, limit := time.Now(), now.Add(-x.Retention)
	candidates := make(map[record.SessionID]int64)
	err := x.runRead(ctx, func(t *transaction) {
		var nextTime time.Time
		if t.loadState(expiryTimeKey, &nextTime); x.Retention == 0 || now.Before(nextTime) && nextTime.Sub(now) <= maxPause {
			return
		}
		t.visitSessions(Filter{endID: record.GetFirstSessionID(limit)}, func(state sessionState) {
			if state.LastTime.Before(limit) {
				candidates[state.ID] = state.number
			}
		})
	})
	if err != nil || len(candidates) == 0 {
		return err
	}
	for group := range slices.Chunk(slices.SortedFunc(maps.Keys(candidates), record.SessionID.Compare), maxScopeSize) {
		readErr := x.log.ReadTail(ctx, &reader.Cursor{}, newActivityFilter(record.Scope{Members: group}), func(records []record.Record) error {
			for _, entry := range records {
				delete(candidates, entry.Session)
			}
			return nil
		})
		if readErr != nil {
			clear(candidates) // The read of the new records reports the failure.
			break
		}
	}
	return x.runWrite(ctx, func(t *transaction) {
		for id, number := range candidates {
			if state, found := t.findSession(id); found && state.LastTime.Before(limit) {
				t.rememberExpired([]record.SessionID{id})
				t.removeTerm(number, newTerm(termConnected, ""))
				t.executeQuery(`DELETE FROM aborts WHERE id = ?`, id[:])
				t.executeQuery(`DELETE FROM files WHERE id = ?`, id[:])
				t.updateSession(id, state.LastTime, func(state *sessionState) { state.IsExpired = true })
			}
		}
		t.saveState(expiryTimeKey, now.Add(min((1+pauseFactor)*time.Since(startTime), maxPause)))
	})
}

func (t *transaction) deleteBlock(block int64) {
	for _, statement := range []string{
		`DELETE FROM files WHERE id IN (SELECT id FROM sessions WHERE number >= ? AND number < ?)`,
		`DELETE FROM outdated_files WHERE id IN (SELECT id FROM sessions WHERE number >= ? AND number < ?)`,
		`DELETE FROM idle_uploads WHERE id IN (SELECT id FROM sessions WHERE number >= ? AND number < ?)`,
		`DELETE FROM aborts WHERE id IN (SELECT id FROM sessions WHERE number >= ? AND number < ?)`,
		`DELETE FROM path_uses WHERE number >= ? AND number < ?`,
		`DELETE FROM sessions WHERE number >= ? AND number < ?`,
	} {
		t.executeQuery(statement, block*blockSize, (block+1)*blockSize)
	}
	t.executeQuery(`DELETE FROM command_groups WHERE block = ?`, block)
	t.executeQuery(`DELETE FROM entry_groups WHERE number >= ? AND number < ?`, block*blockSize/entryGroupSize, (block+1)*blockSize/entryGroupSize)
	t.executeQuery(`DELETE FROM templates WHERE block = ?`, block)
	t.executeQuery(`DELETE FROM digests WHERE block = ?`, block)
	t.executeQuery(`DELETE FROM runs WHERE block = ?`, block)
	t.executeQuery(`DELETE FROM long_texts WHERE block = ?`, block)
	t.executeQuery(`DELETE FROM postings WHERE block = ?`, block)
	t.executeQuery(`DELETE FROM blocks WHERE block = ?`, block)
}
