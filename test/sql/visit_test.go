package sql

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/go-sql-driver/mysql"
	"github.com/jackc/pgx/v5"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/lab"
	"decoysplice/internal/lab/labtest"
)

func TestServerDecidesKillsAndLoginsOfAVisit(t *testing.T) {
	t.Parallel()
	running := labtest.Start(t, lab.Options{CheapCounts: map[string]int{"mysql": 1, "postgres": 1}, ReturnTTL: time.Hour})
	status, err := running.Status()
	testenv.RequireNoError(t, err)
	checks := map[string]func(*target){"mysql": checkKillInVisit, "postgres": checkOIDsInVisit}
	for _, service := range status.Services {
		t.Run(service.Protocol, func(t *testing.T) { checks[service.Protocol](&target{Lab: running, Service: service, t: t}) })
	}
}

func checkKillInVisit(g *target) {
	const notOwnerCode = 1095
	t, ctx, victim, victimID := g.t, g.t.Context(), g.openMySQL(firstSource), 0
	_, err := victim.ExecContext(ctx, "CREATE USER reader@'%'; GRANT SELECT ON *.* TO reader@'%'; CREATE TABLE t (id int); BEGIN; INSERT INTO t VALUES (1)")
	testenv.RequireNoError(t, errors.Join(err, victim.QueryRowContext(ctx, "SELECT connection_id()").Scan(&victimID)))
	reader := *g
	reader.User, reader.Password = "reader", ""
	if _, err := reader.openMySQL(firstSource).ExecContext(ctx, fmt.Sprint("KILL ", victimID)); !errors.Is(err, &mysql.MySQLError{Number: notOwnerCode}) {
		t.Fatalf("a KILL without the privilege returned %v, expected error %d", err, notOwnerCode)
	}
	_, err = g.openMySQL(firstSource).ExecContext(ctx, fmt.Sprint("KILL ", victimID))
	testenv.RequireNoError(t, err)
	if _, err := victim.ExecContext(ctx, "COMMIT"); err == nil {
		t.Error("the killed connection has committed")
	}
}

// checkOIDsInVisit compares the emulator's OIDs with those of the slot, at a position that is not translated.
func checkOIDsInVisit(g *target) {
	t, ctx := g.t, g.t.Context()
	config, err := pgx.ParseConfig(fmt.Sprintf("host=%s user=%s password=%s dbname=%s sslmode=disable", g.Address, g.User, g.Password, g.Database))
	testenv.RequireNoError(t, err)
	config.DialFunc = g.newDialer(firstSource)
	conn, err := pgx.ConnectConfig(ctx, config)
	testenv.RequireNoError(t, err)
	defer conn.Close(ctx)
	const query = "CREATE TEMPORARY TABLE a (id int); CREATE TEMPORARY TABLE b (body text); CREATE TEMPORARY TABLE c (id int); INSERT INTO c VALUES (1); SELECT * FROM c"
	results, err := conn.PgConn().Exec(ctx, query).ReadAll()
	testenv.RequireNoError(t, err)
	var actual int64
	testenv.RequireNoError(t, conn.QueryRow(ctx, "SELECT 'c'::regclass::oid::bigint").Scan(&actual))
	if expected := int64(results[len(results)-1].FieldDescriptions[0].TableOID); actual != expected {
		t.Errorf("the slot's table has the OID %d, and the emulator's had %d", actual, expected)
	}
}
