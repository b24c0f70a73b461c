package mysql

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/decoy"
	"decoysplice/internal/decoy/emulator/sql"
	"decoysplice/internal/persona"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/mysql"
	"decoysplice/internal/protocol/sqlwire/sqltest"
)

var adapter mysql.Adapter

var optionSets = []mysql.SessionOptions{
	{Collation: utf8mb4Collation},
	{Collation: utf8mb3Collation, Capabilities: mysql.CapabilitySessionTrack | mysql.CapabilityExtendedMetadata | mysql.CapabilityCacheMetadata},
	{Collation: mysql8Collation, Capabilities: mysql.CapabilityDeprecateEOF | mysql.CapabilityFoundRows},
	{Collation: 224, Capabilities: mysql.CapabilityDeprecateEOF | mysql.CapabilitySessionTrack | mysql.CapabilityCacheMetadata},
}

var supportedQueries = slices.Concat(slices.DeleteFunc(slices.Clone(constantQueries), variablesQueryPattern.MatchString), sql.SampleQueries, []string{
	"SELECT -12", "SELECT -12345678", "SELECT -123456789", "SELECT 1234567890", "SELECT 0.50", "SELECT ' hé\\\\'", `SELECT "it's";`, "SELECT ''", "SELECT null",
	"select @@version_comment limit 1", "/* a */ SELECT VERSION()", "select USER()", "SELECT DATABASE()", "SELECT schema()", "SELECT CURRENT_USER()",
	"SELECT connection_id()", "SELECT uuid()", "SELECT @v", "SET @v = 'é'", "SELECT @V", "SHOW TABLES", "USE scratch", "USE no_such_database", "KILL QUERY 99999",
	"CREATE TEMPORARY TABLE Mixed (Id integer, Body text)", "INSERT INTO Mixed VALUES (-1, '')", "SELECT body, ID FROM Mixed", "SELECT * FROM mixed",
	"SELECT Version(),user() , @@datadir, 1 LIMIT 1", "SHOW GLOBAL VARIABLES LIKE '%Plugin%'", "SHOW VARIABLES LIKE 'none'",
	"SET NAMES utf8", "BEGIN", "SHOW SESSION VARIABLES", "COMMIT", "SELECT @v", "SET NAMES 'utf8mb4'", "SELECT @v", "SET NAMES latin1", "SELECT 'a'", "SET AUTOCOMMIT = 0",
})

func newCommand(code byte, arguments string) protocol.Message {
	return protocol.Message{Kind: mysql.KindCommand, Flags: protocol.Submit, Data: mysql.EncodePacket(0, []byte{code}, []byte(arguments)), Command: arguments}
}

func newBinding(options mysql.SessionOptions) protocol.Binding {
	options.ConnectionID = 70001
	options.Capabilities |= mysql.CapabilityMultiStatements | mysql.CapabilityMultiResults
	return sqltest.NewBinding(options.ListParameters())
}

func TestEmulatorMatchesTheServer(t *testing.T) {
	openServer := sqltest.NewOpener(adapter, sqltest.StartMariaDB(t))
	service, err := Learn(t.Context(), openServer)
	testenv.RequireNoError(t, err)
	cheap, err := New(&persona.Persona{Services: map[string]map[string]string{mysql.Name: service}})
	testenv.RequireNoError(t, err)
	openPair := func(t *testing.T, binding protocol.Binding) *sqltest.Pair {
		return sqltest.OpenPair(t, mysql.Name, adapter, cheap.Open, openServer, binding)
	}
	for index, options := range optionSets {
		for name, check := range map[string]func(*testing.T, *sqltest.Pair){"queries": checkQueries, "prepared": checkPrepared, "unsupported": checkUnsupported} {
			t.Run(fmt.Sprint(name, " with options ", index), func(t *testing.T) { check(t, openPair(t, newBinding(options))) })
		}
	}
	t.Run("databases", func(t *testing.T) {
		binding := newBinding(optionSets[1])
		binding.Login.Database = "absent"
		openPair(t, binding)
		binding.Login.Database = ""
		pair := openPair(t, binding)
		for _, query := range []string{"SELECT database()", "SELECT * FROM t", "USE mysql", "SHOW TABLES"} {
			pair.ExpectMatch(mysql.NewQuery(query))
		}
		pair.ExpectUnsupported(mysql.NewQuery("SELECT count(*) FROM db"))
	})
	t.Run("capabilities and character sets", func(t *testing.T) {
		pair := openPair(t, newBinding(mysql.SessionOptions{Collation: utf8mb4Collation, Capabilities: mysql.CapabilityIgnoreSpace | mysql.CapabilityInteractive}))
		pair.ExpectMatch(mysql.NewQuery("SELECT @@wait_timeout; CREATE TEMPORARY TABLE t (body text); INSERT INTO t VALUES ('é'); SET @v = 'é'; SET NAMES latin1"))
		for _, query := range []string{
			"SELECT @@sql_mode", "SELECT @@SESSION.sql_mode", "SHOW VARIABLES", "SELECT * FROM t", "SELECT @v", "SELECT uuid(), 1", "/* insert */ SELECT uuid()",
		} {
			pair.ExpectUnsupported(mysql.NewQuery(query))
		}
	})
	openForSeed := func(t *testing.T, seed int) *sqltest.Pair {
		return openPair(t, newBinding(optionSets[seed%len(optionSets)]))
	}
	sqltest.CompareGeneratedQueries(t, openForSeed, mysql.NewQuery, "SET autocommit = 0", "SET autocommit = 1", "SET @v# = 'a#'", "SELECT @v#")
}

func TestShowVariablesHasTheHostnameOfTheBinding(t *testing.T) {
	recorded := result{Columns: []mysql.Column{userColumn, userColumn}, Rows: [][]*string{{new("hostname"), new(decoy.ProbeHostname)}}}
	cheap := &emulator{replies: map[string]result{sessionVariablesQuery: recorded, globalVariablesQuery: recorded}, tables: map[string]sql.NameSet{sqltest.Database: {}}}
	binding := newBinding(optionSets[0])
	binding.Hostname = "db-07"
	conn := sqltest.OpenSession(t, cheap.Open, binding)
	sqltest.RunExchange(t, conn)
	for _, query := range []string{sessionVariablesQuery, globalVariablesQuery} {
		sqltest.ExpectText(t, adapter, sqltest.RunExchange(t, conn, mysql.NewQuery(query)), "hostname db-07")
	}
}

func checkQueries(_ *testing.T, pair *sqltest.Pair) {
	for _, query := range supportedQueries {
		pair.ExpectMatch(mysql.NewQuery(query))
	}
	pair.ExpectMatch(newCommand(mysql.CommandPing, ""))
	pair.ExpectMatch(newCommand(mysql.CommandInitDatabase, sqltest.Database))
	pair.ExpectMatch(protocol.Message{Kind: mysql.KindUpload, Flags: protocol.Continue, Data: mysql.EncodePacket(5)})
}

func checkPrepared(t *testing.T, pair *sqltest.Pair) {
	// This makes the statement ids of the two decoys differ.
	pair.RunPromoted(newCommand(mysql.CommandPrepare, "SELECT 'other'"))
	var execute protocol.Message
	for _, query := range []string{
		"SELECT -1", "SELECT version()", "SELECT connection_id()", "CREATE TEMPORARY TABLE t (id int, body text)",
		"INSERT INTO t VALUES (1, NULL), (2, 'b')", "UPDATE t SET body = 'c' WHERE id = 2", "SELECT * FROM t", "SELECT count(*) FROM t",
	} {
		statementID := pair.ExpectMatch(newCommand(mysql.CommandPrepare, query))[0].Data[5:9]
		execute = newCommand(mysql.CommandExecute, string(statementID)+"\x00\x01\x00\x00\x00")
		pair.ExpectMatch(execute)
	}
	sqltest.ExpectText(t, adapter, pair.RunPromoted(execute), "2")
}

func checkUnsupported(_ *testing.T, pair *sqltest.Pair) {
	for _, query := range []string{
		"", "SELECT 1 + 1", "SELECT 1; SELECT md5('a')", "SELECT 1;; SELECT 2", "SELECT /*! 1, */ 2", "SELECT now ()", "SELECT @@hostname",
		"CREATE TEMPORARY TABLE order (id int)", "CREATE TABLE t (id int)", "SET @v = 1", "SET NAMES big5", "PREPARE s FROM 'SELECT 1'",
	} {
		pair.ExpectUnsupported(mysql.NewQuery(query))
	}
	pair.ExpectUnsupported(newCommand(mysql.CommandPrepare, "SELECT ?"))
	// The server is not sent a refused query, so later replies match only if it had no effect.
	pair.ExpectMatch(mysql.NewQuery("CREATE TEMPORARY TABLE t (id int); BEGIN; INSERT INTO t VALUES (1); SET @v = 'a'"))
	for _, changes := range []string{"ROLLBACK; INSERT INTO t VALUES (2)", "COMMIT; SET @v = 'b'; SET NAMES latin1; SET autocommit = 0", "DROP TABLE t"} {
		pair.ExpectUnsupported(mysql.NewQuery(changes + "; DO 1"))
		pair.ExpectMatch(mysql.NewQuery("SELECT * FROM t; SELECT @v"))
	}
	pair.ExpectMatch(mysql.NewQuery("ROLLBACK; SELECT * FROM t"))
}

func FuzzEmulator(f *testing.F) {
	for _, query := range supportedQueries {
		f.Add(strings.Join(sql.SampleQueries[:9], ";"), query, byte(mysql.CommandExecute), "\x01\x00\x00\x00\x00\x01\x00\x00\x00")
	}
	cheap := &emulator{dialect: sql.Dialect{HasMySQLStrings: true}, tables: map[string]sql.NameSet{sqltest.Database: {}}}
	f.Fuzz(func(t *testing.T, first, second string, code byte, arguments string) {
		inputs := []protocol.Message{mysql.NewQuery(first), newCommand(mysql.CommandPrepare, second), newCommand(code, arguments), mysql.NewQuery(second)}
		sqltest.CheckEmulator(t, sqltest.OpenSession(t, cheap.Open, newBinding(optionSets[len(first)%len(optionSets)])), inputs)
	})
}
