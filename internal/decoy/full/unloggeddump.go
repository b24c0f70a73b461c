package full

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"strings"

	"decoysplice/internal/decoy/sandbox"
)

// PostgreSQL's recovery empties unlogged tables, and no checkpoint but that of a shutdown writes them. While the server
// has clients, a snapshot therefore has their rows in one file for each table or sequence. A recording ignores that directory.

// unloggedLoop runs its first statement for each unlogged table of the database, and its second for each such sequence.
const unloggedLoop = `DO $$ DECLARE relation record; BEGIN
	FOR relation IN SELECT oid::regclass AS name, relkind, format('%%s/pg_stat_tmp/.rows.%%s.%%s', current_setting('data_directory'),
		(SELECT oid FROM pg_database WHERE datname = current_database()), oid) AS path
		FROM pg_class WHERE relpersistence = 'u' AND relkind IN ('r', 'S')
	LOOP
		IF relation.relkind = 'r' THEN %s; ELSE %s; END IF;
	END LOOP;
END $$`

// dumpUnloggedTables leaves checkpointBytes free, unless the rows are much larger than their tables.
func (s *slotService) dumpUnloggedTables(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, flushTimeout)
	defer cancel()
	const dumpTable = `IF pg_table_size(relation.name) > free_bytes THEN RAISE 'the disk is too full for the rows of %', relation.name; END IF;
		IF EXISTS (SELECT FROM pg_trigger WHERE tgrelid = relation.name AND tgenabled IN ('A', 'R')) THEN RAISE 'a load would run a trigger of %', relation.name; END IF;
		EXECUTE format('COPY %s TO %L (FORMAT binary)', relation.name, relation.path);
		free_bytes := free_bytes - (pg_stat_file(relation.path)).size`
	const dumpSequence = `EXECUTE format('COPY (SELECT last_value, is_called FROM %s) TO %L', relation.name, relation.path)`
	return s.runInEachDatabase(ctx, s.runMaintenance, func() string {
		freeBytes, _ := s.sandbox.ReadFreeDiskSpace()
		loop := strings.Replace(fmt.Sprintf(unloggedLoop, dumpTable, dumpSequence), "DECLARE", fmt.Sprintf("DECLARE free_bytes bigint := %d;", int64(freeBytes)-checkpointBytes), 1)
		return fmt.Sprintf(`BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY;
			SET log_min_messages = panic; SET lock_timeout = 100; SET statement_timeout = %d; %s; COMMIT`, flushTimeout.Milliseconds(), loop)
	})
}

// loadUnloggedTables follows the recovery. A table without a file was created after the dump, so none of its rows was confirmed.
func (s *slotService) loadUnloggedTables(ctx context.Context) error {
	const skipNewRelation = `CONTINUE WHEN (pg_stat_file(relation.path, true)).size IS NULL; `
	const loadTable = skipNewRelation + `EXECUTE format('COPY %s FROM %L (FORMAT binary)', relation.name, relation.path)`
	const loadSequence = skipNewRelation + `PERFORM setval(relation.name, split_part(line, E'\t', 1)::bigint, split_part(line, E'\t', 2)::boolean) FROM pg_read_file(relation.path) AS line`
	defer sandbox.WaitForFileClock()
	defer s.removeUnloggedDump(ctx)
	runAsAdministrator := func(ctx context.Context, database string, action func(*sqlSession) error) error {
		return s.runInDatabase(ctx, s.daemon.defaultLogin, database, action)
	}
	return s.runInEachDatabase(ctx, runAsAdministrator, func() string { // A replica runs no triggers, and checks no foreign keys.
		return "SET session_replication_role = replica; " + fmt.Sprintf(unloggedLoop, loadTable, loadSequence)
	})
}

// removeUnloggedDump ignores errors. A restore reads those files only if its header names them, and a dump replaces them.
func (s *slotService) removeUnloggedDump(ctx context.Context) {
	_, _ = s.runFlushScript(ctx, "postgres-remove-rows.sh")
}

// runInEachDatabase fails if a database other than template0 accepts no connections.
func (s *slotService) runInEachDatabase(ctx context.Context, run func(context.Context, string, func(*sqlSession) error) error, formatQuery func() string) error {
	var names string
	err := run(ctx, "", func(session *sqlSession) (err error) {
		names, err = session.runQuery(`SELECT string_agg(encode(namesend(datname), 'hex'), ' ') FROM pg_database WHERE datallowconn OR datname <> 'template0'`)
		return err
	})
	for encodedName := range strings.FieldsSeq(names) {
		name, decodingErr := hex.DecodeString(encodedName)
		if err = errors.Join(err, decodingErr); err != nil {
			break
		}
		err = run(ctx, string(name), func(session *sqlSession) error {
			_, err := session.runQuery(formatQuery())
			return err
		})
	}
	return err
}
