package index

import (
	"context"
	"time"
)

// retentionMargin exceeds the age at which a segment is sealed: a record stays in
// the log until the newest record of its segment has expired.
const retentionMargin = 15 * time.Minute

// deleteExpired deletes each block whose latest activity has left the log, one in a
// transaction. SQLite reuses their pages.
func (x *Index) deleteExpired(ctx context.Context, now time.Time) (err error) {
	limit := now.Add(-x.Retention - retentionMargin).Unix()
	for found := x.Retention > 0; found && err == nil; {
		err = x.runWrite(ctx, func(t *transaction) {
			var block int64
			if found = t.scanRow(`SELECT block FROM blocks WHERE activity_time < ? LIMIT 1`, []any{limit}, &block); found {
				t.deleteBlock(block)
			} else {
				t.executeQuery(`DELETE FROM counters WHERE resolution IN (?, ?) AND time < ?`, fineResolution, coarseResolution, limit)
			}
		})
	}
	return err
}

func (t *transaction) deleteBlock(block int64) {
	for _, statement := range []string{
		`DELETE FROM files WHERE id IN (SELECT id FROM sessions WHERE number >= ? AND number < ?)`,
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
