package postgres

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/decoy/emulator/sql"
	"decoysplice/internal/persona"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/postgres"
	"decoysplice/internal/protocol/sqlwire/sqltest"
)

var adapter postgres.Adapter

// parseInputs returns frames as the adapter submits them.
func parseInputs(t testing.TB, frames ...[]byte) []protocol.Message {
	startup := postgres.EncodeFrame(0, postgres.EncodeInt(3<<16, 4), postgres.EncodeStrings("user", sqltest.User, ""))[1:]
	stream := slices.Concat(startup, postgres.EncodeFrame(postgres.TypePassword, postgres.EncodeStrings(sqltest.Password)), slices.Concat(frames...))
	host := sqltest.NewHost(postgres.Name, map[string]string{postgres.AuthenticationKey: "password"})
	return sqltest.CheckStream(t, adapter, host, protocol.Input, stream, 0)
}

func encodeParse(name, query string) []byte {
	return slices.Concat(postgres.EncodeFrame(postgres.TypeParse, postgres.EncodeStrings(name, query), postgres.EncodeInt(0, 2)),
		postgres.EncodeFrame(postgres.TypeDescribe, postgres.EncodeStrings("S"+name)))
}

// encodeExecution returns Bind, Execute and Sync, without a Describe.
func encodeExecution(name string, format int, parameters ...string) []byte {
	bind := slices.Concat(postgres.EncodeStrings("", name), postgres.EncodeInt(0, 2), postgres.EncodeInt(len(parameters), 2))
	for _, value := range parameters {
		bind = slices.Concat(bind, postgres.EncodeInt(len(value), 4), []byte(value))
	}
	return slices.Concat(postgres.EncodeFrame(postgres.TypeBind, bind, postgres.EncodeInt(1, 2), postgres.EncodeInt(format, 2)),
		postgres.EncodeFrame(postgres.TypeExecute, make([]byte, 5)), postgres.EncodeFrame(postgres.TypeSync))
}

var supportedQueries = slices.Concat(constantQueries, sql.SampleQueries, []string{
	"", ";", "-- ping", "SELECT -12", "SELECT -2147483648", "SELECT 2147483648", "SELECT 1.50", "select 'hé\\' LIMIT 1;", "SELECT ''", "SELECT NULL",
	"SELECT version(), user,1", "SELECT /* a */ VERSION()", "SELECT current_database()", "SELECT user", "SELECT session_user", "SELECT current_timestamp",
	"SELECT pg_backend_pid()", "SELECT gen_random_uuid()", "SET application_name = 'psql'", "SET extra_float_digits = 3", "SET TimeZone = 'utc'",
	"START TRANSACTION", "CREATE TEMPORARY TABLE Mixed (Id integer, Body text)", "INSERT INTO MIXED VALUES (-1, '')", "SELECT body, ID FROM mixed", "ROLLBACK",
})

func TestEmulatorMatchesTheServer(t *testing.T) {
	openServer := sqltest.NewOpener(adapter, sqltest.StartPostgres(t))
	service, err := Learn(t.Context(), openServer)
	testenv.RequireNoError(t, err)
	cheap, err := New(&persona.Persona{Services: map[string]map[string]string{postgres.Name: service}})
	testenv.RequireNoError(t, err)
	openPair := func(t *testing.T, binding protocol.Binding) *sqltest.Pair {
		return sqltest.OpenPair(t, postgres.Name, adapter, cheap.Open, openServer, binding)
	}
	for name, check := range map[string]func(*testing.T, *sqltest.Pair){
		"simple queries": checkSimpleQueries, "extended queries": checkExtendedQueries, "unsupported": checkUnsupported, "identifiers": checkIdentifiers,
		"volatile results": checkVolatileResults,
	} {
		t.Run(name, func(t *testing.T) { check(t, openPair(t, sqltest.NewBinding(nil))) })
	}
	t.Run("greetings", func(t *testing.T) {
		for name, values := range canonicalValues {
			for value := range values {
				openPair(t, sqltest.NewBinding(map[string]string{name: value, "application_name": "psql", "DateStyle": "ISO"}))
			}
		}
		binding := sqltest.NewBinding(nil)
		binding.Login.Database = "absent"
		openPair(t, binding)
	})
	openForSeed := func(t *testing.T, _ int) *sqltest.Pair { return openPair(t, sqltest.NewBinding(nil)) }
	sqltest.CompareGeneratedQueries(t, openForSeed, postgres.NewQuery, "SET application_name = 'a#'")
}

func checkSimpleQueries(t *testing.T, pair *sqltest.Pair) {
	for _, query := range supportedQueries {
		pair.ExpectMatch(postgres.NewQuery(query))
	}
	invalid := parseInputs(t, []byte("?"))
	sqltest.ExpectText(t, adapter, pair.ExpectMatch(invalid...), "invalid frontend message type 63")
}

func checkExtendedQueries(t *testing.T, pair *sqltest.Pair) {
	for _, query := range supportedQueries {
		pair.ExpectMatch(parseInputs(t, encodeParse("", query), encodeExecution("", 0))...)
	}
	for _, query := range []string{"SELECT -1", "SELECT 'a'", "SELECT 12345678901", "SELECT pg_backend_pid()", "SELECT gen_random_uuid()"} {
		pair.ExpectMatch(parseInputs(t, encodeParse("named", query), encodeExecution("named", 1))...)
		pair.ExpectMatch(parseInputs(t, postgres.EncodeFrame(postgres.TypeClose, postgres.EncodeStrings("Snamed")), postgres.EncodeFrame(postgres.TypeSync))...)
	}
}

func checkUnsupported(t *testing.T, pair *sqltest.Pair) {
	pair.ExpectMatch(postgres.NewQuery("CREATE TEMPORARY TABLE t (id int, body text)"))
	for _, query := range []string{
		"SELECT 1 + 1", "SELECT 1; SELECT md5('a')", "SELECT 'a' 'b'", "SELECT 007", "SELECT 'open", "SELECT count(*) FROM pg_class", "SELECT xmin FROM t",
		"CREATE TEMPORARY TABLE user (id int)", "CREATE TABLE u (id int)", "INSERT INTO t VALUES ('1', 2)", "INSERT INTO t VALUES (2147483648, 'a')",
		"CREATE TEMPORARY TABLE Text (id int)", "CREATE TEMPORARY TABLE pg_database (datname text)",
		"SET search_path = 'a'", "SELECT '" + strings.Repeat("x", 2*protocol.MaxDataSize) + "'",
	} {
		pair.ExpectUnsupported(parseInputs(t, postgres.NewQuery(query).Data)...)
	}
	pair.ExpectUnsupported(parseInputs(t, encodeParse("", "SELECT $1"), encodeExecution("", 0, "a"))...)
}

func checkVolatileResults(t *testing.T, pair *sqltest.Pair) {
	for _, query := range []string{"SELECT gen_random_uuid(), 1", "/* insert */ SELECT gen_random_uuid()", "SELECT gen_random_uuid(); SELECT 1", "SELECT now(); BEGIN"} {
		pair.ExpectUnsupported(postgres.NewQuery(query))
	}
	execution := encodeExecution("", 0)
	withoutSync := execution[:len(execution)-len(postgres.EncodeFrame(postgres.TypeSync))]
	pair.ExpectUnsupported(parseInputs(t, encodeParse("", "SELECT gen_random_uuid()"), withoutSync, encodeParse("", "SELECT 1"), execution)...)
	pair.ExpectUnsupported(parseInputs(t, encodeParse("", "SELECT now()"), withoutSync, postgres.EncodeFrame(postgres.TypeFlush), postgres.EncodeFrame(postgres.TypeSync))...)
	pair.ExpectMatch(postgres.NewQuery("BEGIN"))
	pair.ExpectUnsupported(postgres.NewQuery("SELECT now()"))
}

func checkIdentifiers(t *testing.T, pair *sqltest.Pair) {
	pid := sqltest.GetText(adapter, pair.ExpectMatch(postgres.NewQuery("SELECT pg_backend_pid()")))
	uuid := sqltest.GetText(adapter, pair.ExpectMatch(postgres.NewQuery("SELECT gen_random_uuid()")))
	pair.ExpectMatch(postgres.NewQuery("CREATE TEMPORARY TABLE t (id int)"))
	oid := fmt.Sprint(postgres.ParseRowDescription(pair.ExpectMatch(postgres.NewQuery("SELECT * FROM t"))[0].Data)[0].TableOID)
	for query, expected := range map[string]string{
		"SELECT pg_backend_pid() AS own, 7":                   pid + " 7",
		"SELECT pid FROM pg_stat_activity WHERE pid = " + pid: pid,
		"SELECT 't'::regclass::oid, " + oid + "::regclass":    oid + " t",
		"SELECT '" + uuid + "'::uuid":                         uuid,
		"SELECT pg_cancel_backend(" + pid + "), pg_sleep(50)": "canceling statement due to user request",
	} {
		sqltest.ExpectText(t, adapter, pair.RunPromoted(postgres.NewQuery(query)), expected)
	}
	// The second execution has no RowDescription.
	inputs := parseInputs(t, encodeParse("own", "SELECT pid FROM pg_stat_activity WHERE pid = $1"), encodeExecution("own", 0, pid), encodeExecution("own", 0, pid))
	sqltest.ExpectText(t, adapter, pair.RunPromoted(inputs[:5]...), pid)
	pair.RunPromoted(postgres.NewQuery("SELECT 1"))
	sqltest.ExpectText(t, adapter, pair.RunPromoted(inputs[5:]...), pid)
}

func FuzzEmulator(f *testing.F) {
	for _, query := range supportedQueries {
		f.Add(strings.Join(sql.SampleQueries[:9], ";"), slices.Concat(encodeParse("a", query), encodeExecution("a", 1)))
	}
	cheap := &emulator{dialect: sql.Dialect{FoldsNames: true, HasTransactionalDDL: true, HasHeapOrder: true}, tables: map[string]sql.NameSet{sqltest.Database: {}}}
	f.Fuzz(func(t *testing.T, query string, frames []byte) {
		sqltest.CheckEmulator(t, sqltest.OpenSession(t, cheap.Open, sqltest.NewBinding(nil)), parseInputs(t, postgres.NewQuery(query).Data, frames))
	})
}
