package index

import (
	"context"
	"database/sql"
	"encoding/json"
	"errors"
	"fmt"

	"decoysplice/internal/analysis/geography"
	"decoysplice/internal/base/exactjson"
	"decoysplice/internal/capture/record"
)

// Keys of the state table.
const (
	generationKey     = "generation"
	activityCursorKey = "activity_cursor"
	proxyLossesKey    = "proxy_losses"
	// expiryTimeKey holds the earliest time of the next hideExpired.
	expiryTimeKey     = "expiry_time"
	expiredSessionKey = "expired_session"
	// uploadTimeKey holds the start of the hasher's last pass over the whole log.
	uploadTimeKey   = "upload_time"
	uploadCursorKey = "upload_cursor"
)

// transaction caches prepared statements and keeps the first error, after
// which its methods do nothing.
type transaction struct {
	index      *Index
	tx         *sql.Tx
	statements map[string]*sql.Stmt
	err        error
	// stripe holds the blocks that a query reads.
	stripe stripe
	// activityTimes holds lower bounds on the activity_time of blocks, to skip writes.
	activityTimes map[int64]int64
	// savedTexts holds the rows that the transaction has already written.
	savedTexts map[savedText]bool
	// labels describes the values that a fieldScanner has found.
	labels map[string]string
	// blockCommands is reused for each block of a ranking.
	blockCommands offsetLists
	// geography is the result of loadGeography, once locateSource has needed it.
	geography *geography.Database
	// scanProcessed passes the activities of sessions that earlier transactions have received to visit, in chunks.
	scanProcessed func(ids []record.SessionID, visit func([]Activity)) error
}

type savedText struct {
	table, text string
	block       int64
}

// isFirstSave reports whether the transaction has not yet written text to table for block.
func (t *transaction) isFirstSave(table string, block int64, text string) bool {
	previousCount := len(t.savedTexts)
	t.savedTexts[savedText{table: table, text: text, block: block}] = true
	return len(t.savedTexts) > previousCount
}

func (x *Index) runRead(ctx context.Context, action func(*transaction)) error {
	return x.runTransaction(ctx, &sql.TxOptions{ReadOnly: true}, action)
}

// runWrite excludes the writers of all processes while action runs.
func (x *Index) runWrite(ctx context.Context, action func(*transaction)) error {
	return x.runTransaction(ctx, &sql.TxOptions{Isolation: sql.LevelSerializable}, func(t *transaction) {
		t.setCacheSize(cacheSizeKiB) // A scan may have lowered it.
		action(t)
	})
}

func (x *Index) runTransaction(ctx context.Context, options *sql.TxOptions, action func(*transaction)) error {
	t := &transaction{
		index: x, statements: make(map[string]*sql.Stmt), activityTimes: make(map[int64]int64), savedTexts: make(map[savedText]bool), labels: make(map[string]string),
	}
	if t.tx, t.err = x.database.BeginTx(ctx, options); t.err == nil {
		if action(t); t.err == nil {
			t.err = t.tx.Commit()
		}
		_ = t.tx.Rollback() // It fails only if the transaction has ended.
	}
	if x.reportDamage != nil && isDamage(t.err) {
		x.reportDamage(t.err)
	}
	if errors.Is(t.err, ErrNoGeography) {
		return t.err
	}
	if t.err != nil {
		return fmt.Errorf("index in %s: %w", x.directory, t.err)
	}
	return nil
}

// checkError keeps err if it is the first, and reports whether there is none.
func (t *transaction) checkError(err error) bool {
	if t.err == nil {
		t.err = err
	}
	return t.err == nil
}

func (t *transaction) prepareStatement(query string) (*sql.Stmt, bool) {
	if t.err == nil && t.statements[query] == nil {
		t.statements[query], t.err = t.tx.Prepare(query)
	}
	return t.statements[query], t.err == nil
}

func (t *transaction) executeQuery(query string, arguments ...any) {
	if statement, ok := t.prepareStatement(query); ok {
		_, t.err = statement.Exec(arguments...)
	}
}

// scanRows scans each row of query into columns, and then calls visit.
func (t *transaction) scanRows(query string, arguments, columns []any, visit func()) {
	statement, ok := t.prepareStatement(query)
	if !ok {
		return
	}
	rows, err := statement.Query(arguments...)
	if !t.checkError(err) {
		return
	}
	defer rows.Close()
	for rows.Next() && t.checkError(rows.Scan(columns...)) {
		visit()
	}
	t.checkError(rows.Err())
}

// scanRow is scanRows for a query with at most one row.
func (t *transaction) scanRow(query string, arguments []any, columns ...any) (found bool) {
	t.scanRows(query, arguments, columns, func() { found = true })
	return found
}

func (t *transaction) encodeJSON(value any) string {
	encoded, err := exactjson.Marshal(value)
	t.checkError(err)
	return string(encoded)
}

// loadState leaves value unchanged if key has never been saved.
func (t *transaction) loadState(key string, value any) {
	var encoded []byte
	if t.scanRow(`SELECT value FROM state WHERE key = ?`, []any{key}, &encoded) {
		t.checkError(json.Unmarshal(encoded, value))
	}
}

func (t *transaction) saveState(key string, value any) {
	t.executeQuery(`INSERT INTO state VALUES (?1, ?2) ON CONFLICT DO UPDATE SET value = ?2 WHERE value != ?2`, key, t.encodeJSON(value))
}
