package attacker

import (
	"context"
	"errors"
	"net"
	"sync"

	"github.com/jackc/pgx/v5/pgconn"

	"decoysplice/internal/bench/history"
	"decoysplice/internal/decoy/standin/journal"
)

// parsePostgresConfig runs once, because parsing reads files and the environment.
var parsePostgresConfig = sync.OnceValues(func() (*pgconn.Config, error) { return pgconn.ParseConfig("sslmode=disable") })

type postgresDriver struct {
	wire *wire
	conn *pgconn.PgConn
	// noticeTexts holds the notices of the current query.
	noticeTexts []string
}

func listTexts(report *pgconn.PgError) []string {
	if report.Detail == "" {
		return []string{report.Message}
	}
	return []string{report.Message, report.Detail}
}

func (d *postgresDriver) readGreeting() (string, error) { return "", nil }

func (d *postgresDriver) logIn(service history.Service, password string) (bool, error) {
	const invalidPasswordCode = "28P01"
	config, err := parsePostgresConfig()
	if err != nil {
		return false, flagError{cause: history.CauseGenerator, error: err}
	}
	config = config.Copy()
	config.Host, config.Port = service.Address.Addr().String(), service.Address.Port()
	config.User, config.Password, config.Database = service.User, password, service.Database
	config.DialFunc = func(context.Context, string, string) (net.Conn, error) { return d.wire, nil }
	config.OnNotice = func(_ *pgconn.PgConn, notice *pgconn.Notice) {
		d.noticeTexts = append(d.noticeTexts, listTexts((*pgconn.PgError)(notice))...)
	}
	d.conn, err = pgconn.ConnectConfig(context.Background(), config)
	if serverErr, ok := errors.AsType[*pgconn.PgError](err); ok {
		if serverErr.Code == invalidPasswordCode {
			return false, nil
		}
		return false, flagError{cause: history.CauseRefused, error: err}
	}
	return err == nil, err
}

func (d *postgresDriver) runQuery(query string) (sqlResult, error) {
	d.noticeTexts = nil
	var result sqlResult
	statements := d.conn.Exec(context.Background(), query)
	for statements.NextResult() {
		statement := statements.ResultReader()
		for _, field := range statement.FieldDescriptions() {
			result.columns += journal.FormatColumn(field.Name, field.DataTypeOID, field.DataTypeSize, field.TypeModifier)
		}
		for _, cells := range statement.Read().Rows {
			row := make([]string, len(cells))
			for index, cell := range cells {
				row[index] = string(cell)
			}
			result.rows = append(result.rows, row)
		}
	}
	err := statements.Close()
	result.noticeTexts = d.noticeTexts
	if serverErr, ok := errors.AsType[*pgconn.PgError](err); ok {
		result.errorCode, result.errorTexts = serverErr.Code, listTexts(serverErr)
		return result, nil
	}
	return result, err
}

func (d *postgresDriver) close() {
	if d.conn != nil {
		d.conn.Close(context.Background())
	}
}
