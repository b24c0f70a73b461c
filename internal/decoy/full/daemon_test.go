package full

import (
	"context"
	"crypto/sha256"
	"database/sql"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/go-sql-driver/mysql"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/stdlib"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/decoy"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/wire"
)

// driverAdapter connects with a public database driver, so that these tests do
// not depend on the product's SQL adapters.
type driverAdapter struct{ protocol.Adapter }

type driverConn struct {
	protocol.Conn
	database *sql.DB
}

func (driverAdapter) Connect(ctx context.Context, conn net.Conn, server protocol.Server) (protocol.Conn, error) {
	dial := func(context.Context, string, string) (net.Conn, error) { return conn, nil }
	var database *sql.DB
	if server.Binding.Protocol == "postgres" {
		config, err := pgx.ParseConfig("host=127.0.0.1 dbname=scratch sslmode=disable")
		if err != nil {
			return nil, err
		}
		config.User, config.DialFunc = server.User, dial
		database = stdlib.OpenDB(*config)
	} else {
		config := mysql.NewConfig()
		config.User, config.DBName, config.DialFunc = server.User, "scratch", dial
		connector, err := mysql.NewConnector(config)
		if err != nil {
			return nil, err
		}
		database = sql.OpenDB(connector)
	}
	return driverConn{database: database}, database.PingContext(ctx)
}

func getDriverConn(conn protocol.Conn) driverConn {
	return conn.(wire.ServerConn).Conn.(decoy.StateConn).Conn.(driverConn)
}

func (c driverConn) Close() error { return c.database.Close() }

func (c driverConn) queryText(query string) string { return scanText(c.database.QueryRow(query)) }

// scanText returns the only value of the result, or the text of the error.
func scanText(row *sql.Row) string {
	var value sql.NullString
	if err := row.Scan(&value); err != nil && !errors.Is(err, sql.ErrNoRows) {
		return err.Error()
	}
	return value.String
}

func newDatabaseOptions(t testing.TB, name string) Options {
	t.Helper()
	return Options{Protocols: []string{name}, Adapters: map[string]protocol.Adapter{name: driverAdapter{}}}
}

func openDatabase(t *testing.T, machine *Machine, binding protocol.Binding) driverConn {
	t.Helper()
	conn, err := acquireSlot(t, machine, binding).Open(t.Context(), binding)
	testenv.RequireNoError(t, err)
	t.Cleanup(func() { conn.Close() })
	return getDriverConn(conn)
}

func TestPostgresSlots(t *testing.T) {
	machine := startMachine(t, newDatabaseOptions(t, "postgres"))
	first := openDatabase(t, machine, newBinding("postgres", "postgres"))
	for _, step := range [][2]string{
		{"SELECT concat_ws(' ', current_user, inet_client_addr(), inet_client_port())", `^postgres 198\.51\.100\.7 40123$`},
		{"SELECT (now() - pg_postmaster_start_time() > interval '33 days')::text", "^true$"},
		{"CREATE DATABASE private", "^$"},
		{"CREATE TABLE output (line text)", "^$"},
		{"COPY output FROM PROGRAM 'echo $(whoami) $(hostname) $(grep Seccomp: /proc/self/status)'", "^$"},
		{"SELECT line FROM output", "^postgres web-07 Seccomp: 2$"},
		{"SELECT pg_read_file('" + createHostFile(t) + "')", "No such file"},
	} {
		expectMatch(t, first.queryText(step[0]), step[1])
	}
	binding := newBinding("postgres", `web "user"`)
	binding.Source, binding.Target = netip.MustParseAddrPort("[2001:db8::7]:40123"), netip.MustParseAddrPort("[2001:db8::9]:5432")
	second := openDatabase(t, machine, binding)
	expectMatch(t, second.queryText("SELECT concat_ws(' ', current_user, inet_client_addr())"), `^web "user" 2001:db8::7$`)
	expectMatch(t, second.queryText("SELECT string_agg(datname, ' ' ORDER BY datname) FROM pg_database"), "^postgres scratch template0 template1$")
	expectMatch(t, second.queryText("SELECT line FROM output"), "does not exist")
}

func TestMariaDBSlots(t *testing.T) {
	options := newDatabaseOptions(t, "mysql")
	first := openDatabase(t, startMachine(t, options), newBinding("mysql", "root"))
	for _, step := range [][2]string{
		{"SELECT concat_ws(' ', user(), database())", `^root@198\.51\.100\.7 scratch$`},
		{"SELECT concat_ws(' ', @@hostname, round(variable_value / 86400)) FROM information_schema.global_status WHERE variable_name = 'uptime'", "^web-07 34$"},
		{"CREATE TABLE private (id int)", "^$"},
		{"SELECT load_file('/etc/hostname')", "^web-07\n$"},
		{"SELECT load_file('" + createHostFile(t) + "') IS NULL", "^1$"},
	} {
		expectMatch(t, first.queryText(step[0]), step[1])
	}

	second := openDatabase(t, startMachine(t, options), newBinding("mysql", "web`user"))
	expectMatch(t, second.queryText("SELECT current_user"), "^web`user@%$")
	expectMatch(t, second.queryText("SELECT id FROM private"), "doesn't exist")
}

func TestMachineGoesOnWithoutAMissingServer(t *testing.T) {
	databaseDaemons["absent"] = &daemon{programPattern: "/usr/sbin/absent-server", debianPackage: "absent-package"}
	defer delete(databaseDaemons, "absent")
	adapters := map[string]protocol.Adapter{"absent": driverAdapter{}}
	machine := startMachine(t, Options{Protocols: []string{"absent", "ssh"}, Adapters: adapters})
	if actual := machine.Protocols(); !slices.Equal(actual, []string{"ssh"}) {
		t.Errorf("protocols are %q, expected only ssh", actual)
	}
	_, err := machine.Acquire(t.Context(), newBinding("absent", "root"))
	if !errors.Is(err, ErrUnavailable) {
		t.Fatalf("Acquire returned %v, expected ErrUnavailable", err)
	}
	expectMatch(t, err.Error(), "/usr/sbin/absent-server is missing; install the package absent-package")
}

// A running server keeps the last 17 characters of uuid().
func TestMariaDBContinuesTheUUIDsOfTheEmulator(t *testing.T) {
	t.Parallel()
	binding := newBinding("mysql", "root")
	binding.BootTime = time.Unix(1_700_000_000, 0)
	database := openDatabase(t, startMachine(t, newDatabaseOptions(t, "mysql")), binding)
	digest := sha256.Sum256([]byte("web-071700000000"))
	for range 2 {
		expectMatch(t, database.queryText("SELECT uuid()"), fmt.Sprintf("^.{19}%02x%02x-%x$", digest[0]&0x3f|0x80, digest[1], digest[2:8]))
	}
}

func TestBackendStartIsTheTimeOfTheAttackersConnection(t *testing.T) {
	t.Parallel()
	binding := newBinding("postgres", "postgres")
	database := openDatabase(t, startMachine(t, newDatabaseOptions(t, "postgres")), binding)
	actual := database.queryText("SELECT extract(epoch FROM backend_start)::bigint::text FROM pg_stat_activity WHERE pid = pg_backend_pid()")
	expectMatch(t, actual, fmt.Sprint("^", binding.StartTime.Unix(), "$"))
}
