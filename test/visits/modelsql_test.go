package visits

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

// runStatement uses the visit's PostgreSQL connection, and logs in if necessary. An error of the server is part of output.
func (m *modelVisit) runStatement(statement string, timeout time.Duration) (output string, isAnswered bool) {
	ctx, cancel := context.WithTimeout(m.t.Context(), timeout)
	defer cancel()
	defer func() {
		if m.history = append(m.history, fmt.Sprintf("SQL: %s: %q, %t", statement, output, isAnswered)); !isAnswered {
			m.closeDatabase()
		}
	}()
	if m.database == nil {
		v := m.withService("postgres")
		settings, err := pgconn.ParseConfig(fmt.Sprintf("postgres://%s:%s@%s/%s?sslmode=disable", v.User, v.Password, v.Address, v.Database))
		if err != nil {
			m.t.Error(err)
			return "", false
		}
		socket := v.dial(1)[0]
		settings.DialFunc = func(context.Context, string, string) (net.Conn, error) { return socket, nil }
		if m.database, err = pgconn.ConnectConfig(ctx, settings); err != nil {
			return "", false
		}
	}
	results, err := m.database.Exec(ctx, statement).ReadAll()
	if refusal, isRefused := errors.AsType[*pgconn.PgError](err); isRefused && refusal.Severity == "ERROR" {
		return refusal.Error(), true
	}
	if err == nil && len(results[0].Rows) > 0 {
		output = string(results[0].Rows[0][0])
	}
	return output, err == nil
}

func (m *modelVisit) closeDatabase() {
	if m.database != nil {
		m.database.Conn().Close()
		m.history = append(m.history, "SQL: close")
	}
	m.database = nil
}

// runSQLOperation reads or appends to the file of the shells. It needs a slot unless it is SELECT 1.
func (m *modelVisit) runSQLOperation() {
	const outOfResources = "(SQLSTATE 53"
	line := fmt.Sprint(len(m.history))
	switch m.random.IntN(5) {
	case 0:
		m.closeDatabase()
	case 1:
		m.runStatement("SELECT 1", modelTimeout)
	case 2:
		output, isAnswered := m.runStatement("SELECT pg_read_file('/tmp/f', 0, 100000, true)", modelTimeout)
		m.compareRead(output, isAnswered && !strings.Contains(output, outOfResources))
	default:
		if output, isAnswered := m.runOnConnection(0, "share", runExec("touch /tmp/f; chmod 666 /tmp/f", ""), modelTimeout); !isAnswered || output != "" {
			return
		}
		if m.random.IntN(2) == 0 {
			m.closeConnection(0)
		}
		switch output, isAnswered := m.runStatement("COPY (SELECT "+line+") TO PROGRAM 'dd of=/tmp/f oflag=append conv=notrunc,nocreat'", modelTimeout); {
		case !isAnswered:
			m.unanswered = append(m.unanswered, line)
		case strings.Contains(output, outOfResources):
			m.refusalCount++
		case output != "":
			m.t.Errorf("%s cannot write through its database, after:\n%s", m.source, strings.Join(m.history, "\n"))
		default:
			m.confirmed, m.sqlWriteCount = append(m.confirmed, line), m.sqlWriteCount+1
		}
	}
}
