package sql

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"testing"

	"github.com/go-sql-driver/mysql"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/dataplane/namespace"
	"decoysplice/internal/lab"
)

// newDialer returns a function that connects to the target from source.
func (g *target) newDialer(source netip.Addr) func(context.Context, string, string) (net.Conn, error) {
	testenv.RequireRoot(g.t)
	attacker, err := g.OpenNamespace(lab.AttackerNamespace)
	testenv.RequireNoError(g.t, err)
	g.t.Cleanup(func() { attacker.Close() })
	return func(ctx context.Context, _, _ string) (conn net.Conn, err error) {
		dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: source.AsSlice()}}
		err = namespace.Run(attacker, func() (err error) {
			conn, err = dialer.DialContext(ctx, "tcp", netip.AddrPortFrom(g.Address, g.Port).String())
			return err
		})
		return conn, err
	}
}

var firstSource = lab.SourcePrefix.Addr().Next()

// interruptQuery calls cancel until query returns, and returns its error.
func interruptQuery(t *testing.T, query, cancel func() error) error {
	done := make(chan error, 1)
	go func() { done <- query() }()
	testenv.WaitUntil(t, "the query is interrupted", func() bool {
		if len(done) > 0 {
			return true
		}
		testenv.RequireNoError(t, cancel())
		return false
	})
	return <-done
}

// checkPostgresDriver uses named statements and binary results.
func checkPostgresDriver(g *target) {
	t, ctx := g.t, g.t.Context()
	config, err := pgx.ParseConfig(g.formatPostgresURL())
	testenv.RequireNoError(t, err)
	config.DialFunc = g.newDialer(firstSource)
	conn, err := pgx.ConnectConfig(ctx, config)
	testenv.RequireNoError(t, err)
	defer conn.Close(ctx)
	_, err = conn.Exec(ctx, g.prelude)
	testenv.RequireNoError(t, err)
	hasOwnPID := func() bool {
		var pid int
		return conn.QueryRow(ctx, "SELECT pg_backend_pid()").Scan(&pid) == nil && pid == int(conn.PgConn().PID())
	}
	testenv.WaitUntil(t, "the PID is that of the greeting", hasOwnPID)
	g.expectPreludeTier()
	err = interruptQuery(t, func() error { return conn.QueryRow(ctx, "SELECT pg_sleep($1)", 600).Scan(nil) }, func() error { return conn.PgConn().CancelRequest(ctx) })
	if report, ok := errors.AsType[*pgconn.PgError](err); !ok || report.Code != "57014" {
		t.Fatalf("the query returned %v, expected error 57014", err)
	}
	// A surplus cancel can interrupt the next query.
	testenv.WaitUntil(t, "the prepared statement returns the same PID", hasOwnPID)
}

func (g *target) openMySQL(source netip.Addr) *sql.Conn {
	config := mysql.NewConfig()
	config.User, config.Passwd, config.DBName, config.MultiStatements, config.DialFunc = g.User, g.Password, g.Database, true, g.newDialer(source)
	if g.useTLS {
		config.TLSConfig = "skip-verify"
	}
	connector, err := mysql.NewConnector(config)
	testenv.RequireNoError(g.t, err)
	database := sql.OpenDB(connector)
	g.t.Cleanup(func() { database.Close() })
	conn, err := database.Conn(g.t.Context())
	testenv.RequireNoError(g.t, err)
	g.t.Cleanup(func() { conn.Close() })
	return conn
}

// checkMySQLDriver reuses a statement id and a connection id.
func checkMySQLDriver(g *target) {
	t, ctx, conn := g.t, g.t.Context(), g.openMySQL(firstSource)
	_, err := conn.ExecContext(ctx, g.prelude)
	testenv.RequireNoError(t, err)
	statement, err := conn.PrepareContext(ctx, "SELECT connection_id()")
	testenv.RequireNoError(t, err)
	var firstID, laterID int
	testenv.RequireNoError(t, statement.QueryRow().Scan(&firstID))
	g.expectPreludeTier()
	sendKill := func(killer *sql.Conn) error {
		_, err := killer.ExecContext(ctx, fmt.Sprint("KILL QUERY ", firstID))
		return err
	}
	const unknownThreadCode, interruptedCode = 1094, 1317
	for source, count := firstSource.Next(), 0; count < 4; source, count = source.Next(), count+1 {
		// A connection on another proxy can have the same id.
		other, otherID := g.openMySQL(source), 0
		testenv.RequireNoError(t, other.QueryRowContext(ctx, "SELECT connection_id()").Scan(&otherID))
		if err := sendKill(other); otherID != firstID && !errors.Is(err, &mysql.MySQLError{Number: unknownThreadCode}) {
			t.Fatalf("KILL from %s returned %v, expected error %d", source, err, unknownThreadCode)
		}
	}
	killer := g.openMySQL(firstSource)
	err = interruptQuery(t, func() error {
		_, err := conn.ExecContext(ctx, "SELECT sleep(?) FROM mysql.user", 600)
		return err
	}, func() error { return sendKill(killer) })
	if !errors.Is(err, &mysql.MySQLError{Number: interruptedCode}) {
		t.Fatalf("the query returned %v, expected error %d", err, interruptedCode)
	}
	// A surplus KILL can interrupt the next query.
	testenv.WaitUntil(t, "the prepared statement returns the same id", func() bool { return statement.QueryRow().Scan(&laterID) == nil && laterID == firstID })
}

// checkOIDReuseAfterGSSRequest starts as libpq does if it has a Kerberos ticket,
// and then looks up the table OID of a RowDescription.
func checkOIDReuseAfterGSSRequest(g *target) {
	t, ctx := g.t, g.t.Context()
	socket, err := g.newDialer(firstSource)(ctx, "", "")
	testenv.RequireNoError(t, err)
	defer socket.Close()
	frontend := pgproto3.NewFrontend(socket, socket)
	frontend.Send(&pgproto3.GSSEncRequest{})
	testenv.RequireNoError(t, frontend.Flush())
	if answer, err := io.ReadAll(io.LimitReader(socket, 1)); string(answer) != "N" {
		t.Fatalf("the answer to GSSENCRequest is %q (error: %v), expected N", answer, err)
	}
	config, err := pgconn.ParseConfig(g.formatPostgresURL())
	testenv.RequireNoError(t, err)
	config.DialFunc = func(context.Context, string, string) (net.Conn, error) { return socket, nil }
	conn, err := pgconn.ConnectConfig(ctx, config)
	testenv.RequireNoError(t, err)
	runQuery := func(query string) *pgconn.Result {
		results, err := conn.Exec(ctx, query).ReadAll()
		testenv.RequireNoError(t, err)
		return results[len(results)-1]
	}
	runQuery(g.prelude)
	oid := runQuery("CREATE TEMPORARY TABLE t (id int, body text); INSERT INTO t VALUES (1, 'a'); SELECT body FROM t").FieldDescriptions[0].TableOID
	g.expectPreludeTier()
	rows := runQuery(fmt.Sprint("SELECT oid, relname FROM pg_class WHERE oid = ", oid)).Rows
	if actual, expected := fmt.Sprintf("%s", rows), fmt.Sprintf("[[%d t]]", oid); actual != expected {
		t.Errorf("pg_class has %s, expected %s", actual, expected)
	}
}
