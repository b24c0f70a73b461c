package sql

import (
	"errors"
	"strings"
	"testing"
)

func runQuery(store *Store, query string) (result Result, err error) {
	for _, statement := range store.dialect.Parse(query) {
		result, err = store.Execute(statement)
	}
	return result, err
}

func TestStoreRefusesWritesPastItsLimit(t *testing.T) {
	store := NewStore(&Dialect{})
	_, err := runQuery(store, "create temporary table t (body text); insert into t values ('')")
	for count := 0; err == nil && count <= maxWrittenSize/MaxTextSize; count++ {
		_, err = runQuery(store, "update t set body = '"+strings.Repeat("x", MaxTextSize)+"'")
	}
	if !errors.Is(err, ErrUnsupported) {
		t.Fatalf("the last update returned %v, expected ErrUnsupported", err)
	}
	if result, err := runQuery(store, "select * from t"); err != nil || len(result.Rows) != 1 {
		t.Errorf("the full store returned %d rows (error %v), expected 1", len(result.Rows), err)
	}
}

func TestRowOrderOfALargeHeapIsUnsupported(t *testing.T) {
	store := NewStore(&Dialect{HasHeapOrder: true})
	setup := "create temporary table t (id int, body text); insert into t values (1, 'a'), (2, '" + strings.Repeat("x", orderedHeapSize) + "');"
	if _, err := runQuery(store, setup+"select body from t where id = 1"); err != nil {
		t.Errorf("one row: %v", err)
	}
	if _, err := runQuery(store, "select id from t"); !errors.Is(err, ErrUnsupported) {
		t.Errorf("two rows returned %v, expected ErrUnsupported", err)
	}
}

func TestOneInputHasBoundedUndoEntriesAndScans(t *testing.T) {
	const rowCount, statementCount = 20_000, 500
	for _, statement := range []string{"delete from t", "select count(*) from t"} {
		store := NewStore(&Dialect{})
		_, err := runQuery(store, "create temporary table t (id int)")
		for count := 0; err == nil && count < rowCount; count++ {
			_, err = runQuery(store, "insert into t values (1)")
		}
		if err != nil {
			t.Fatal(err)
		}
		store.Commit()
		store.BeginInput()
		for count := 0; err == nil && count < statementCount; count++ {
			_, err = runQuery(store, statement)
			store.Rollback()
		}
		if !errors.Is(err, ErrUnsupported) {
			t.Errorf("%d times %q returned %v, expected ErrUnsupported", statementCount, statement, err)
		}
	}
}
