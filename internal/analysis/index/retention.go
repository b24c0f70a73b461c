package index

import (
	"context"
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
			} else if !isLogged(ctx, t.listBlockSessions(block)) {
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

func (t *transaction) deleteBlock(block int64) {
	for _, statement := range []string{
		`DELETE FROM files WHERE id IN (SELECT id FROM sessions WHERE number >= ? AND number < ?)`,
		`DELETE FROM outdated_files WHERE id IN (SELECT id FROM sessions WHERE number >= ? AND number < ?)`,
		`DELETE FROM aborts WHERE id IN (SELECT id FROM sessions WHERE number >= ? AND number < ?)`,
		`DELETE FROM sessions WHERE number >= ? AND number < ?`,
	} {
		t.executeQuery(statement, block*blockSize, (block+1)*blockSize)
	}
	t.executeQuery(`DELETE FROM command_groups WHERE block = ?`, block)
	t.executeQuery(`DELETE FROM long_texts WHERE block = ?`, block)
	t.executeQuery(`DELETE FROM postings WHERE block = ?`, block)
	t.executeQuery(`DELETE FROM blocks WHERE block = ?`, block)
}
