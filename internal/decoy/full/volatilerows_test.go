package full

import (
	"testing"

	"decoysplice/internal/decoy"
)

// A setting takes effect at the visit's reload, if a reload can apply it, and not because of a snapshot.
func TestSnapshotHasUnloggedRowsAfterAChangeOfTheConfiguration(t *testing.T) {
	t.Parallel()
	machine, binding := startMachine(t, newDatabaseOptions(t, "postgres")), newBinding("postgres", "postgres")
	slot := acquireSlot(t, machine, binding)
	expectMatch(t, runQueries(t, slot, binding, "CREATE UNLOGGED TABLE u AS SELECT 8 AS v"), "^$")
	const query = `SELECT concat_ws(' ', v, current_setting('work_mem'), current_setting('port'), pg_read_file('postgresql.auto.conf') ~ 'port') FROM u`
	for _, step := range []struct{ change, expected string }{
		{"ALTER SYSTEM SET work_mem = '8MB'", "^8 4MB 5432 f$"},
		{"ALTER SYSTEM SET port = 1", "^8 4MB 5432 t$"},
		{"DO $$BEGIN PERFORM pg_reload_conf(); END$$", "^8 8MB 5432 t$"},
		{"ALTER SYSTEM SET ssl_key_file = 'absent'", "^8 8MB 5432 t$"},
		{"COPY u TO PROGRAM 'cat >> pg_hba.conf; echo invalid > server.key; rm server.crt'", "^8 8MB 5432 t$"},
	} {
		expectMatch(t, runQueries(t, slot, binding, step.change), "^$")
		for _, current := range []decoy.Slot{restoreSnapshot(t, machine, binding, takeSnapshot(t, slot)), slot} {
			expectMatch(t, runQueries(t, current, binding, query), step.expected)
		}
	}
	expectMatch(t, runQueries(t, slot, binding, "SELECT pg_read_file('server.key') || (pg_stat_file('server.crt', true) IS NULL)"), "^invalid\ntrue$")
}

func TestMemoryTablesSurviveASnapshotAndAReboot(t *testing.T) {
	t.Parallel()
	machine, binding := startMachine(t, newDatabaseOptions(t, "mysql")), newBinding("mysql", "root")
	slot := acquireSlot(t, machine, binding)
	expectMatch(t, runQueries(t, slot, binding,
		"CREATE TABLE `a\";\\` (id serial, f float, b varbinary(9), u varchar(9) CHARSET utf16, t timestamp(3) NULL, e enum('x', 'y'), i bit(9), h int INVISIBLE) ENGINE=MEMORY",
		"INSERT INTO `a\";\\` (f, b, u, t, e, i, h) VALUES (1.2345678, x'00ff0a095c', 'é\\n', NOW(3), 'y', 266, 5), (NULL, NULL, NULL, NULL, NULL, NULL, NULL), (0, '', '', NULL, 'x', 0, 0)",
		"DELETE FROM `a\";\\` WHERE id = 3",
		"CREATE TABLE p (v int) ENGINE=MEMORY PARTITION BY HASH (v) PARTITIONS 2 SELECT seq AS v FROM seq_1_to_2000",
		"CREATE TRIGGER doubling BEFORE INSERT ON p FOR EACH ROW SET NEW.v = NEW.v * 2",
	), "^$")
	const query = "SELECT concat_ws(' ', count(*), max(CAST(f AS DOUBLE)), max(hex(b)), max(hex(u)), count(t), max(e), max(i + 0), max(h), (SELECT sum(v) FROM p)) FROM `a\";\\`"
	snapshot := takeSnapshot(t, slot)
	for _, restored := range []decoy.Slot{restoreSnapshot(t, machine, binding, snapshot), rebootSlot(t, machine, slot, binding)} {
		expectMatch(t, runQueries(t, restored, binding, query), `^2 1.2345677614212036 00FF0A095C 00E9000A 1 y 266 5 2001000$`)
		expectMatch(t, runQueries(t, restored, binding, "INSERT INTO `a\";\\` VALUES () RETURNING id"), "^4$")
		expectMatch(t, runQueries(t, restored, binding, "INSERT INTO p VALUES (7) RETURNING v"), "^14$")
	}
}
