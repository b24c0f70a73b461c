package full

import (
	"bytes"
	"context"
	"database/sql"
	"fmt"
	"net/netip"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/klauspost/compress/zstd"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/decoy"
	"decoysplice/internal/protocol"
)

// recordedDatabase is a session of a database whose slot has a base.
type recordedDatabase struct {
	recordLog
	conn    sqlConn
	machine *Machine
	binding protocol.Binding
}

func startRecordedDatabase(t testing.TB, machine *Machine, protocolName string) *recordedDatabase {
	d := &recordedDatabase{machine: machine, binding: newBinding(protocolName, defaultUsers[protocolName])}
	d.recordLog = recordLog{t: t, slot: acquireSlot(t, machine, d.binding)}
	d.conn = openSQLConn(t, d.slot, d.binding)
	d.takeRecord()
	return d
}

func openSQLConn(t testing.TB, slot decoy.Slot, binding protocol.Binding) sqlConn {
	conn, err := slot.Open(t.Context(), binding)
	testenv.RequireNoError(t, err)
	t.Cleanup(func() { conn.Close() })
	pinned, err := getDriverConn(conn).database.Conn(t.Context())
	testenv.RequireNoError(t, err)
	t.Cleanup(func() { pinned.Close() })
	return sqlConn{pinned}
}

// sqlConn is a driverConn that can stay in a transaction.
type sqlConn struct{ *sql.Conn }

func (c sqlConn) queryText(query string) string {
	return scanText(c.QueryRowContext(context.Background(), query))
}

func (d *recordedDatabase) runStatements(statements ...string) {
	d.t.Helper()
	for _, statement := range statements {
		if result := d.conn.queryText(statement); result != "" {
			d.t.Fatalf("%s: %s", statement, result)
		}
	}
}

func (d *recordedDatabase) queryRestoredSlot(machine *Machine, query string) string {
	d.t.Helper()
	restored := d.restoreSlot(machine, d.binding)
	defer restored.Close()
	return openSQLConn(d.t, restored, d.binding).queryText(query)
}

func getCompressedSize(data []byte) int {
	encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(1<<20)) // The options are valid.
	return len(encoder.EncodeAll(data, nil))
}

// The successor has made its own template, with another system identifier.
func TestDatabaseContinuesFromRecordsOnAnotherHost(t *testing.T) {
	t.Parallel()
	for _, protocolName := range []string{"postgres", "mysql"} {
		t.Run(protocolName, func(t *testing.T) {
			t.Parallel()
			options := newDatabaseOptions(t, protocolName)
			machine := startMachine(t, options)
			options.CacheDirectory = newCacheWithBaseLayer(t, machine, protocolName)
			successor, database := startMachine(t, options), startRecordedDatabase(t, machine, protocolName)
			if size := getCompressedSize(database.data); size > 400<<10 {
				t.Errorf("the compressed base has %d bytes, expected at most 400 KiB", size)
			}
			for _, statement := range []string{
				"CREATE TABLE t (v int)", "INSERT INTO t VALUES (1), (2), (4)", "CREATE DATABASE d", "CREATE USER u", "ALTER TABLE t ADD w int",
				"BEGIN", "INSERT INTO t (v) VALUES (100)", "ROLLBACK", "DELETE FROM t WHERE v = 2", "BEGIN", "INSERT INTO t (v) VALUES (200)",
			} {
				database.runStatements(statement)
				database.takeRecord()
			}
			query := map[string]string{
				"postgres": "SELECT concat_ws(' ', sum(v), (SELECT count(*) FROM pg_database), (SELECT count(*) FROM pg_user)) FROM t",
				"mysql":    "SELECT concat_ws(' ', sum(v), (SELECT count(*) FROM mysql.help_topic) > 100, (SELECT count(*) FROM mysql.user WHERE user = 'u')) FROM t",
			}[protocolName]
			expectMatch(t, database.queryRestoredSlot(successor, query), "^5 (5 2|1 1)$")

			// A restored slot has its template in the upper layer.
			next := &recordedDatabase{binding: database.binding, recordLog: recordLog{t: t, slot: database.restoreSlot(successor, database.binding)}}
			next.conn = openSQLConn(t, next.slot, next.binding)
			next.takeRecord()
			next.runStatements("INSERT INTO t (v) VALUES (8)")
			next.takeRecord()
			expectMatch(t, next.queryRestoredSlot(machine, "SELECT sum(v) FROM t"), "^13$")

			database.data = takeSnapshot(t, database.slot).Bytes()
			database.runStatements("COMMIT")
			database.takeRecord()
			expectMatch(t, database.queryRestoredSlot(successor, "SELECT sum(v) FROM t"), "^205$")
		})
	}
}

// Two sessions commit without a pause, and one of them also makes the server rewrite data files.
func TestRecordsOfABusyDatabaseHaveEachCommittedRow(t *testing.T) {
	t.Parallel()
	for protocolName, checkpoint := range map[string]string{"postgres": "CHECKPOINT", "mysql": "ALTER TABLE other FORCE"} {
		t.Run(protocolName, func(t *testing.T) {
			t.Parallel()
			database := startRecordedDatabase(t, startMachine(t, newDatabaseOptions(t, protocolName)), protocolName)
			database.runStatements("CREATE TABLE t (writer int, v int, filler text, PRIMARY KEY (writer, v))", "CREATE TABLE other (v int)")
			const rowCount = 600
			var committedCounts [2]atomic.Int64
			var writers sync.WaitGroup
			var hasFailed atomic.Bool
			defer writers.Wait()
			for writer := range committedCounts {
				binding := database.binding
				binding.Source = netip.AddrPortFrom(binding.Source.Addr(), uint16(50000+writer))
				conn := openSQLConn(t, database.slot, binding)
				writers.Go(func() {
					for row := 1; row <= rowCount; row++ {
						result := conn.queryText(fmt.Sprintf("INSERT INTO t VALUES (%d, %d, repeat('x', 500))", writer, row))
						if writer == 0 && row%100 == 0 {
							result += conn.queryText(checkpoint)
						}
						if committedCounts[writer].Store(int64(row)); result != "" {
							t.Error(result)
							hasFailed.Store(true)
							return
						}
					}
				})
			}
			type instant struct {
				logSize int
				counts  [2]int64
			}
			var instants []instant
			for counts := [2]int64{}; counts != [2]int64{rowCount, rowCount} && !hasFailed.Load(); {
				counts = [2]int64{committedCounts[0].Load(), committedCounts[1].Load()}
				if database.takeRecord() > 0 || counts == [2]int64{rowCount, rowCount} {
					instants = append(instants, instant{len(database.data), counts})
				}
			}
			for log, quarter := database.data, 1; quarter <= 4; quarter++ {
				checked := instants[(len(instants)-1)*quarter/4]
				database.data = log[:checked.logSize]
				query := fmt.Sprintf("SELECT count(*) FROM t WHERE writer = 0 AND v <= %d OR writer = 1 AND v <= %d", checked.counts[0], checked.counts[1])
				expectMatch(t, database.queryRestoredSlot(database.machine, query), "^"+strconv.FormatInt(checked.counts[0]+checked.counts[1], 10)+"$")
			}
		})
	}
}

// Each case confirms a row that is in no file, and so has one copy until the next snapshot.
// Records continue once a snapshot has it, and the cause is gone.
func TestKnownIssueOfRowsThatNoRecordHolds(t *testing.T) {
	t.Parallel()
	machines := map[string]*Machine{}
	for _, c := range []struct{ protocolName, statements, reversal string }{
		{"postgres", "CREATE UNLOGGED TABLE v AS SELECT 1", "DROP TABLE v; CHECKPOINT"},
		{"postgres", "BEGIN; SET LOCAL synchronous_commit = off; INSERT INTO t VALUES (0); COMMIT", "SET synchronous_commit = on"},
		{"mysql", "CREATE TABLE v ENGINE=MEMORY SELECT 1", "DROP TABLE v"},
		{"mysql", "CREATE TABLE v (a int) ENGINE=MEMORY PARTITION BY HASH (a) PARTITIONS 2; INSERT INTO v VALUES (1)", "ALTER TABLE v ENGINE=InnoDB"},
		{"mysql", "CREATE TABLE sys.v (a int) ENGINE=Aria TRANSACTIONAL=0; LOCK TABLES sys.v WRITE; INSERT INTO sys.v VALUES (1)", "UNLOCK TABLES; DROP TABLE sys.v"},
		{"mysql", "CREATE TABLE mysql.v (a int) ENGINE=MyISAM; LOCK TABLES mysql.v WRITE; INSERT INTO mysql.v VALUES (1)", "UNLOCK TABLES; DROP TABLE mysql.v"},
		{"mysql", "SET GLOBAL innodb_flush_log_at_trx_commit = 0; INSERT INTO t VALUES (0)", "SET GLOBAL innodb_flush_log_at_trx_commit = 2"},
	} {
		if machines[c.protocolName] == nil {
			machines[c.protocolName] = startMachine(t, newDatabaseOptions(t, c.protocolName))
		}
		t.Log(c.statements)
		database := startRecordedDatabase(t, machines[c.protocolName], c.protocolName)
		database.runStatements("CREATE TABLE t (v int)")
		database.takeRecord()
		database.runStatements(strings.Split(c.statements, "; ")...)
		database.expectFailure("volatile")
		database.runStatements(strings.Split(c.reversal, "; ")...)
		database.data = takeSnapshot(t, database.slot).Bytes()
		database.runStatements("INSERT INTO t VALUES (7)")
		database.takeRecord()
		expected := database.conn.queryText("SELECT sum(v + 1) FROM t")
		expectMatch(t, database.queryRestoredSlot(database.machine, "SELECT sum(v + 1) FROM t"), "^"+expected+"$")
		database.slot.Close()
	}
}

func TestRecordsFailForALockedTableOfAriaThatHasALog(t *testing.T) {
	t.Parallel()
	database := startRecordedDatabase(t, startMachine(t, newDatabaseOptions(t, "mysql")), "mysql")
	database.runStatements("CREATE TABLE v (a int) ENGINE=Aria", "INSERT INTO v VALUES (1)")
	takeSnapshot(t, database.slot)
	database.runStatements("LOCK TABLES v WRITE", "INSERT INTO v VALUES (2)")
	database.expectFailure("volatile")
}

func TestRecordsContinueBesideTablesWithoutALogThatAreNotWritten(t *testing.T) {
	t.Parallel()
	database := startRecordedDatabase(t, startMachine(t, newDatabaseOptions(t, "mysql")), "mysql")
	database.runStatements("CREATE TABLE m (v int KEY) ENGINE=MyISAM", "CREATE TABLE a (v int KEY) ENGINE=Aria TRANSACTIONAL=0")
	database.takeRecord()
	for index, table := range []string{"m", "a", "m", "a"} {
		database.runStatements(fmt.Sprintf("INSERT INTO %s VALUES (%d)", table, index))
		database.expectFailure("volatile")
		database.data = takeSnapshot(t, database.slot).Bytes()
		database.runStatements(fmt.Sprintf("CREATE OR REPLACE TABLE t SELECT count(*) AS v FROM %s", table))
		database.takeRecord()
	}
	expectMatch(t, database.queryRestoredSlot(database.machine, "SELECT sum(m.v + a.v + t.v) + @@warning_count FROM m, a, t"), "^20$")
}

// A record sees only the present value of the setting. MariaDB then loses the row as it would in a power loss.
func TestKnownIssueOfAnAsynchronousCommitWhoseSettingIsUndoneAtOnce(t *testing.T) {
	t.Parallel()
	database := startRecordedDatabase(t, startMachine(t, newDatabaseOptions(t, "mysql")), "mysql")
	database.runStatements("CREATE TABLE t (v int)", "SET GLOBAL innodb_flush_log_at_timeout = 2700")
	database.runStatements(`BEGIN NOT ATOMIC SET GLOBAL innodb_flush_log_at_trx_commit = 0; INSERT INTO t VALUES (1); SET GLOBAL innodb_flush_log_at_trx_commit = 1; END`)
	database.takeRecord()
	expectMatch(t, database.queryRestoredSlot(database.machine, "SELECT count(*) FROM t"), "^0$")
}

func TestRecordsHaveTheDatabasesBesideAShell(t *testing.T) {
	for _, protocolName := range []string{"ssh", "postgres"} {
		t.Run(protocolName, func(t *testing.T) {
			visit := startServerVisit(t, protocolName)
			if protocolName == "postgres" { // The server of a pool is seeded for its first session.
				visit.expectReply(protocolName, "first", "SELECT 1", "1")
			}
			log := recordLog{t: t, slot: visit.slot}
			log.takeRecord()
			for _, command := range []string{
				"echo kept >/tmp/f",
				`su postgres -c "cd /; psql -q seeded -c 'INSERT INTO t VALUES (2)'"`,
				"mariadb seeded -e 'INSERT INTO t VALUES (4)'",
			} {
				visit.expectOutput(command, "^$")
				log.takeRecord()
			}
			if size := getCompressedSize(log.data); size > 1<<20 {
				t.Errorf("the compressed records have %d bytes, expected at most 1 MiB", size)
			}
			visit.slot = restoreSnapshot(t, visit.machine, visit.binding, bytes.NewReader(log.data))
			visit.expectOutput(`cat /tmp/f; su postgres -c "cd /; psql -At seeded -c 'TABLE t'"; mariadb -N seeded -e 'SELECT * FROM t'`, "^kept\n1\n2\n1\n4\n$")
		})
	}
}
