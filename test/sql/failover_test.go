package sql

import (
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/rules"
	"decoysplice/internal/lab"
	"decoysplice/internal/lab/labtest"
)

// connectWithTwoFullHosts returns a PostgreSQL session that has a table t with the row 7.
func connectWithTwoFullHosts(t *testing.T) (*target, *pgconn.PgConn) {
	running := labtest.Start(t, lab.Options{
		CheapCounts: map[string]int{"postgres": 1}, FullCount: 2, ReturnTTL: time.Hour,
		Rules: regexp.MustCompile(`hold_timeout_ms: \d+`).ReplaceAll(rules.DefaultFile, []byte("hold_timeout_ms: 60000")),
	})
	status, err := running.Status()
	testenv.RequireNoError(t, err)
	g, ctx := &target{Lab: running, Service: status.Services[0], t: t}, t.Context()
	config, err := pgconn.ParseConfig(g.formatPostgresURL())
	testenv.RequireNoError(t, err)
	config.DialFunc = g.newDialer(firstSource)
	conn, err := pgconn.ConnectConfig(ctx, config)
	testenv.RequireNoError(t, err)
	t.Cleanup(func() { conn.Conn().Close() })
	_, err = conn.Exec(ctx, "CREATE TABLE t (n int); INSERT INTO t VALUES (7)").ReadAll()
	testenv.RequireNoError(t, err)
	return g, conn
}

func (g *target) killFullHost() {
	g.expectSession("full", "committed")
	status, err := g.Status()
	testenv.RequireNoError(g.t, err)
	var session struct{ Decoy string }
	testenv.RequireNoError(g.t, json.Unmarshal(g.RunCLI(g.t, "sessions", "list", "--json", "--tier", "full"), &session))
	index := slices.IndexFunc(status.Nodes, func(node lab.Node) bool { return slices.Contains(node.Decoys, session.Decoy) })
	testenv.RequireNoError(g.t, g.InjectFault("kill", status.Nodes[index].Name))
}

func TestFailoverKeepsTheTimeOfATransaction(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		statements   []string
		expectsClose bool
	}{
		"open":        {[]string{"BEGIN", "SELECT now()"}, true},
		"ended":       {[]string{"BEGIN", "SELECT now()", "COMMIT", "BEGIN"}, false},
		"all columns": {[]string{"SELECT DISTINCT * FROM pg_stat_activity WHERE pid = pg_backend_pid()"}, true},
		"whole row":   {[]string{"SELECT a FROM pg_stat_activity a WHERE pid = pg_backend_pid()"}, true},
		"row count":   {[]string{"SELECT count(*) > 0 FROM pg_stat_activity a WHERE a.pid = 1"}, false},
		"session age": {[]string{"SELECT backend_start FROM pg_stat_activity WHERE pid = pg_backend_pid()"}, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			g, conn := connectWithTwoFullHosts(t)
			for _, statement := range test.statements {
				testenv.RequireNoError(t, conn.ExecParams(t.Context(), statement, nil, nil, nil, nil).Read().Err)
			}
			g.killFullHost()
			if _, err := conn.Exec(t.Context(), "SELECT now()").ReadAll(); (err != nil) != test.expectsClose {
				t.Errorf("the next query has the error %v, expected one: %t", err, test.expectsClose)
			}
		})
	}
}

func TestSessionFailsOverAfterACanceledStatement(t *testing.T) {
	t.Parallel()
	g, conn := connectWithTwoFullHosts(t)
	ctx, result := t.Context(), make(chan error, 1)
	go func() {
		_, err := conn.Exec(ctx, "SELECT pg_sleep(3600)").ReadAll()
		result <- err
	}()
	g.expectSession("full", "committed")
	testenv.WaitUntil(t, "the statement is canceled", func() bool {
		testenv.RequireNoError(t, conn.CancelRequest(ctx))
		return len(result) > 0
	})
	if report, _ := errors.AsType[*pgconn.PgError](<-result); report == nil || report.Code != "57014" {
		t.Fatalf("the statement ended with %v, expected the code 57014", report)
	}

	g.killFullHost()
	results, err := conn.Exec(ctx, "SELECT n FROM t").ReadAll()
	testenv.RequireNoError(t, err)
	if rows := fmt.Sprintf("%s", results[0].Rows); rows != "[[7]]" {
		t.Errorf("the rows after the failover are %s, expected [[7]]", rows)
	}
}

func TestInterruptedWriteForbidsAFailover(t *testing.T) {
	t.Parallel()
	g, conn := connectWithTwoFullHosts(t)
	const setup = "CREATE TABLE s (id serial, n int); INSERT INTO t VALUES (1), (2), (3), (4), (5), (6), (7), (8), (9); SET statement_timeout = 500"
	_, err := conn.Exec(t.Context(), setup).ReadAll()
	testenv.RequireNoError(t, err)
	_, err = conn.Exec(t.Context(), "INSERT INTO s (n) SELECT a.n FROM t a, t b, t c, t d, t e, t f, t g, t h, t i").ReadAll()
	if report, _ := errors.AsType[*pgconn.PgError](err); report == nil || report.Code != "57014" {
		t.Fatalf("the statement ended with %v, expected the code 57014", err)
	}
	g.killFullHost()
	if _, err := conn.Exec(t.Context(), "SELECT 1").ReadAll(); err == nil {
		t.Error("the session continues with another value of its sequence")
	}
}
