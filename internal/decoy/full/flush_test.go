package full

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/decoy"
	"decoysplice/internal/protocol/mysql"
	"decoysplice/internal/protocol/postgres"
)

func TestBrokenDatabaseReportsNoWrongPassword(t *testing.T) {
	v := startServerVisit(t, "ssh")
	v.expectReply(postgres.Name, "first", "SELECT 11", "11")
	v.expectOutput("rm -rf /dev/shm/*", "^$")
	v.expectServerDown(postgres.Name)
}

// The WAL writer is still asleep when the snapshot begins.
func TestSnapshotWithoutACheckpointHasAsynchronousCommits(t *testing.T) {
	v := startServerVisit(t, postgres.Name)
	v.expectReply(postgres.Name, "first", "CREATE TABLE t (v int); GRANT ALL ON t TO PUBLIC; CREATE ROLE other SUPERUSER LOGIN; ALTER ROLE postgres NOSUPERUSER", "")
	v.expectReply(postgres.Name, "first", "SET synchronous_commit = off; INSERT INTO t VALUES (7)", "")
	v.moveSlot()
	v.expectOutput(localQueries[postgres.Name], "^7\n$")
}

func TestDatabaseThatWasNotFlushedStaysDownUntilTheVisitStartsIt(t *testing.T) {
	v := startServerVisit(t, "ssh")
	v.expectReply(postgres.Name, "first", "CREATE TABLE t AS SELECT 11", "")
	v.expectReply(mysql.Name, "first", "CREATE TABLE t SELECT 22; CREATE TABLE m (v int) ENGINE=Aria", "")
	v.expectOutput(holdLock("LOCK TABLES m WRITE"), "^$")
	v.slot = v.restoreFlushedSnapshot(false)
	v.slot = rebootSlot(t, v.machine, v.slot, v.binding)
	v.moveSlot()
	v.expectServerDown(mysql.Name)
	v.expectReply(postgres.Name, "first", "TABLE t", "11")
	v.expectOutput("systemctl start mariadb", "^$")
	v.moveSlot()
	v.expectReply(mysql.Name, "first", "SELECT * FROM t", "22")
}

// The thread of INSERT DELAYED keeps its table open for minutes after its client has left.
func TestSnapshotHasTheRowsOfADelayedInsert(t *testing.T) {
	v := startServerVisit(t, mysql.Name)
	v.expectReply(mysql.Name, "first", "CREATE TABLE t (v int) ENGINE=MyISAM; CREATE TABLE m (v int) ENGINE=MEMORY; INSERT DELAYED t VALUES (11); INSERT DELAYED m VALUES (22)", "")
	v.moveSlot()
	v.expectReply(mysql.Name, "first", "SELECT t.v + m.v FROM t, m", "33")
}

func TestSnapshotFailsAtFirstForALockedTableInASystemDatabase(t *testing.T) {
	t.Parallel()
	database := startRecordedDatabase(t, startMachine(t, newDatabaseOptions(t, mysql.Name)), mysql.Name)
	database.runStatements("CREATE TABLE mysql.v (a int) ENGINE=MyISAM", "LOCK TABLES mysql.v WRITE", "INSERT INTO mysql.v VALUES (1)")
	expectMatch(t, fmt.Sprint(database.slot.(decoy.SnapshotSlot).WriteSnapshot(t.Context(), true, io.Discard)), `"v" may be locked`)
}

func TestSnapshotBesideASessionHasUnloggedRows(t *testing.T) {
	v := startServerVisit(t, postgres.Name)
	v.expectReply(postgres.Name, "first", `CREATE SCHEMA "a'%s"; CREATE TABLE logged (v int);
		CREATE UNLOGGED TABLE "a'%s".parent (id serial PRIMARY KEY, f float, b bytea, g int GENERATED ALWAYS AS (id * 2) STORED);
		CREATE UNLOGGED TABLE child (id int REFERENCES "a'%s".parent); CREATE UNLOGGED TABLE heir () INHERITS (child);
		CREATE FUNCTION log_insert() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO logged VALUES (1); RETURN NEW; END';
		CREATE TRIGGER logging BEFORE INSERT ON child FOR EACH ROW EXECUTE FUNCTION log_insert();
		INSERT INTO "a'%s".parent (f, b) VALUES (0.1::float + 0.2, '\x00ff'), (NULL, NULL); INSERT INTO child VALUES (2); INSERT INTO heir VALUES (5)`, "")
	v.expectOutput(`psql -qU postgres -c 'CREATE DATABASE "é x"' -c '\c "é x"' -c 'CREATE UNLOGGED TABLE u AS SELECT 9'`, "^$")
	const readPID, listDumps = "head -n 1 /var/lib/postgresql/15/main/postmaster.pid; ", "ls -A /var/lib/postgresql/15/main/pg_stat_tmp"
	serverPID, restored := v.runCommand(readPID), v.restoreFlushedSnapshot(true)
	v.expectOutput(readPID+listDumps, "^"+serverPID+`\.boot\n$`)
	v.slot = restored
	v.expectReply(postgres.Name, "first", `SELECT concat_ws(' ', max(f), max(b::text), sum(g), (SELECT sum(id) FROM child), (SELECT count(*) FROM logged)) FROM "a'%s".parent`,
		`0.30000000000000004 \x00ff 6 7 1`)
	v.expectReply(postgres.Name, "first", `INSERT INTO "a'%s".parent DEFAULT VALUES RETURNING id * 11`, "33")
	v.expectOutput(`psql -AtU postgres -c 'TABLE u' 'é x'; `+listDumps, `^9\n\.boot\n$`)
}

func TestRowsInMemoryAreSavedWithoutTheVisitsSearchPrograms(t *testing.T) {
	v := startServerVisit(t, "ssh")
	v.expectReply(postgres.Name, "first", "CREATE UNLOGGED TABLE t AS SELECT 11", "")
	v.expectReply(mysql.Name, "first", "CREATE TABLE t ENGINE=MEMORY SELECT 22", "")
	v.expectOutput("rm /usr/bin/{find,grep,od}", "^$")
	v.moveSlot()
	v.expectReply(postgres.Name, "first", "TABLE t", "11")
	v.expectReply(mysql.Name, "first", "SELECT * FROM t", "22")
}

func TestServerThatNeverStartsPreventsNoRestore(t *testing.T) {
	v := startServerVisit(t, "ssh")
	v.expectReply(postgres.Name, "first", "CREATE TABLE t AS SELECT 11", "")
	v.expectReply(mysql.Name, "first", "SELECT 22", "22")
	v.expectOutput(`rm /usr/sbin/mariadbd; printf '#!/bin/sh\nexec sleep 999' >/usr/sbin/mariadbd; chmod +x /usr/sbin/mariadbd`, "^$")
	ctx, cancel := context.WithTimeout(t.Context(), startTimeout)
	defer cancel()
	restored, err := v.machine.RestoreSnapshot(ctx, v.binding, bufio.NewReader(takeSnapshot(t, v.slot)))
	testenv.RequireNoError(t, err)
	defer restored.Close()
	v.slot = restored
	v.expectReply(postgres.Name, "first", "TABLE t", "11")
	v.expectServerDown(mysql.Name)
}

func TestStoppedDatabasesStayDownAndDelayNoSnapshot(t *testing.T) {
	v := startServerVisit(t, "ssh")
	v.expectReply(postgres.Name, "first", "SELECT 11", "11")
	v.expectReply(mysql.Name, "first", "SELECT 22", "22")
	v.expectOutput("echo kept >/root/note; while ps -o state= -C postgres,mariadbd | grep -qv '[TZ]'; do pkill -STOP -x 'postgres|mariadbd'; done", "^$")
	expectMatch(t, fmt.Sprint(v.slot.(decoy.SnapshotSlot).WriteSnapshot(t.Context(), true, io.Discard)), "mariadbd: a signal has stopped")
	v.slot = v.restoreFlushedSnapshot(true)
	v.expectOutput("cat /root/note", "^kept\n$")
	v.expectServerDown(postgres.Name)
	v.expectServerDown(mysql.Name)
}
