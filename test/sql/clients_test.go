package sql

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"decoysplice/internal/base/testenv"
)

func TestPostgres(t *testing.T) {
	t.Parallel()
	const trigger = "CREATE FUNCTION pg_temp.f() RETURNS int AS 'SELECT 1' LANGUAGE sql"
	runCases(t, "postgres", trigger, map[string]func(*target){
		"state": func(g *target) {
			c := g.startClient()
			pid, uuid := c.runQuery("SELECT pg_backend_pid()"), c.runQuery("SELECT gen_random_uuid()")
			c.sendText("SET application_name = '" + uuid + "';")
			checkOpenTransaction(g, c)
			c.expectLines("SELECT pid, application_name FROM pg_stat_activity WHERE pid = "+pid, pid+"\t"+uuid)
			c.expectLines("SELECT -pg_backend_pid() * 10", "-"+pid+"0")
			c.expectLines("SELECT left('"+uuid+"', 8)", uuid[:8])
			c.expectLines("COPY t FROM STDIN;\n3\tcopied\n\\.\nCOPY t TO STDOUT", "1\tkept", "3\tcopied")
			checkLargeFrames(c)
		},
		"driver":                       checkPostgresDriver,
		"psycopg2":                     checkPythonDriver,
		"GSSENC refusal and OID reuse": checkOIDReuseAfterGSSRequest,
		"cancel": func(g *target) {
			checkCancel(g, "DO $$BEGIN RAISE NOTICE 'running'; PERFORM pg_sleep(600); END$$;", "ERROR:  57014")
		},
		"isolation": func(g *target) { checkIsolation(g, "SELECT count(*) FROM pg_database WHERE datname = 'private'") },
	})
}

func TestMariaDB(t *testing.T) {
	t.Parallel()
	runCases(t, "mysql", "PREPARE s FROM 'SELECT 1'", map[string]func(*target){
		"state": func(g *target) {
			c := g.startClient()
			id, uuid := c.runQuery("SELECT connection_id()"), c.runQuery("SELECT uuid()")
			c.sendText("SET @token = '" + uuid + "';")
			checkOpenTransaction(g, c)
			c.expectLines("SELECT id, @token, @token = '"+uuid+"' FROM information_schema.processlist WHERE id = "+id, id+"\t"+uuid+"\t1")
			c.expectLines("SELECT connection_id() * 10", id+"0")
			c.expectLines("SELECT left(@token, 8)", uuid[:8])
			checkLargeFrames(c)
		},
		"result sets": func(g *target) {
			c := g.startClient()
			c.sendText("DELIMITER //\nCREATE PROCEDURE p() BEGIN SELECT 1; SELECT 2; SELECT 3; SELECT 4; END //\nDELIMITER ;")
			c.expectLines("CALL p(); SELECT 5", "1", "2", "3", "4", "5")
		},
		"local file": func(g *target) {
			path := filepath.Join(g.t.TempDir(), "rows")
			testenv.RequireNoError(g.t, os.WriteFile(path, []byte("1\n2\n"), 0o600))
			for _, option := range []string{"--skip-compress", "--compress"} {
				g.startClient(option).expectLines("CREATE TEMPORARY TABLE t (id int); LOAD DATA LOCAL INFILE '"+path+"' INTO TABLE t; SELECT * FROM t", "1", "2")
			}
		},
		"session options": checkSessionOptions,
		"driver":          checkMySQLDriver,
		"PyMySQL":         checkPythonDriver,
		"cancel": func(g *target) {
			checkCancel(g, "DELIMITER //\nBEGIN NOT ATOMIC SELECT 'running'; SELECT sleep(600) FROM mysql.user; END //", "ERROR 1317")
		},
		"isolation": func(g *target) {
			checkIsolation(g, "SELECT count(*) FROM information_schema.schemata WHERE schema_name = 'private'")
		},
	})
}

// checkOpenTransaction causes a handoff inside a transaction, unless the prelude
// has caused one.
func checkOpenTransaction(g *target, c *client) {
	c.sendText("CREATE TEMPORARY TABLE t (id int, body text); INSERT INTO t VALUES (1, 'kept');")
	c.expectLines("BEGIN; INSERT INTO t VALUES (2, 'undone'); SELECT count(*) FROM t", "2")
	g.expectPreludeTier()
	c.expectLines("SELECT sum(id) FROM t; ROLLBACK; SELECT body FROM t", "3", "kept")
	g.expectSession("full", "committed")
}

func checkLargeFrames(c *client) {
	value := strings.Repeat("x", 3<<20)
	c.expectLines("SELECT '"+value+"' AS body", value)
}

// checkCancel presses Ctrl-C once script has printed a line, because a server
// ignores a cancel that overtakes its query.
func checkCancel(g *target, script, expectedError string) {
	c := g.startClient()
	c.sendText(script)
	line := c.readLine()
	testenv.RequireNoError(g.t, c.command.Process.Signal(os.Interrupt))
	for !strings.HasPrefix(line, expectedError) {
		g.t.Log(line)
		line = c.readLine()
	}
}

func checkIsolation(g *target, databaseCountQuery string) {
	queries := databaseCountQuery + "; SELECT count(*) FROM information_schema.tables WHERE table_name = 'secret'"
	g.startClient().expectLines("CREATE DATABASE private; CREATE TABLE secret (id int);"+queries, "1", "1")
	g.startClient().expectLines(queries, "0", "0")
}

// changeUserScript calls MariaDB's client library, since no stock program sends COM_CHANGE_USER.
const changeUserScript = `import ctypes, sys
sys.excepthook = lambda _, error, traceback: print("line", traceback.tb_lineno, repr(error), library.mysql_errno(conn))
library = ctypes.CDLL("libmariadb.so.3")
library.mysql_init.restype = library.mysql_store_result.restype = library.mysql_real_connect.restype = ctypes.c_void_p
library.mysql_fetch_row.restype = ctypes.POINTER(ctypes.c_char_p)
host, user, password, flags = (argument.encode() for argument in sys.argv[1:])
conn = ctypes.c_void_p(library.mysql_init(None))
assert library.mysql_real_connect(conn, host, user, password, b"scratch", 3306, None, ctypes.c_ulong(int(flags)))
for database in b"mysql", None, b"absent":
    assert library.mysql_query(conn, b"SET @v = 'kept'") == 0
    library.mysql_change_user(conn, user, password, database)
    print(library.mysql_errno(conn), end=" ")
    assert library.mysql_query(conn, b"SELECT concat_ws(',', 'state', database(), @v)") == 0
    print(library.mysql_fetch_row(ctypes.c_void_p(library.mysql_store_result(conn)))[0].decode())
`

func checkSessionOptions(g *target) {
	const compressFlag = "32"
	for _, flags := range []string{"0", compressFlag} {
		c := g.startProgram(python, "-c", changeUserScript, g.Address.String(), g.User, g.Password, flags)
		c.expectLines("", "0 state,mysql", "0 state", "1049 state")
	}
	c := g.startClient("--compress")
	value := strings.Repeat("x", 60_000) // several compressed packets in each direction
	c.expectLines("SET @v = '"+value+"'; SELECT @v", value)
	c.expectLines("SHOW STATUS LIKE 'Compression'", "Compression\tON")
	checkLargeFrames(c)
}
