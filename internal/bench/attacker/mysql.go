package attacker

import (
	"context"
	"database/sql/driver"
	"errors"
	"fmt"
	"io"
	"net"
	"strconv"
	"strings"

	"github.com/go-sql-driver/mysql"

	"decoysplice/internal/bench/history"
	"decoysplice/internal/decoy/standin/journal"
)

type mysqlDriver struct {
	wire *wire
	conn driver.Conn
}

// readGreeting returns the server version of the handshake packet, which it
// leaves unread for the library.
func (d *mysqlDriver) readGreeting() (string, error) {
	const headerSize, versionOffset = 4, 5
	header, err := d.wire.reader.Peek(headerSize)
	if err != nil {
		return "", err
	}
	payloadSize := int(header[0]) | int(header[1])<<8 | int(header[2])<<16
	packet, err := d.wire.reader.Peek(max(headerSize+payloadSize, versionOffset))
	if err != nil {
		return "", err
	}
	version, _, _ := strings.Cut(string(packet[versionOffset:]), "\x00")
	return version, nil
}

func (d *mysqlDriver) logIn(service history.Service, password string) (bool, error) {
	const accessDeniedCode = 1045
	config := mysql.NewConfig()
	config.Addr, config.Logger = service.Address.String(), &mysql.NopLogger{}
	config.User, config.Passwd, config.DBName = service.User, password, service.Database
	config.DialFunc = func(context.Context, string, string) (net.Conn, error) { return d.wire, nil }
	connector, err := mysql.NewConnector(config)
	if err != nil {
		return false, flagError{cause: history.CauseGenerator, error: err}
	}
	d.conn, err = connector.Connect(context.Background())
	if serverErr, ok := errors.AsType[*mysql.MySQLError](err); ok {
		if serverErr.Number == accessDeniedCode {
			return false, nil
		}
		return false, flagError{cause: history.CauseRefused, error: err}
	}
	return err == nil, err
}

func (d *mysqlDriver) runQuery(query string) (sqlResult, error) {
	var result sqlResult
	rows, err := d.conn.(driver.QueryerContext).QueryContext(context.Background(), query, nil)
	if err == nil {
		for index, name := range rows.Columns() {
			isNullable, _ := rows.(driver.RowsColumnTypeNullable).ColumnTypeNullable(index)
			result.columns += journal.FormatColumn(name, isNullable)
		}
		result.rows, err = readMySQLRows(rows)
	}
	if serverErr, ok := errors.AsType[*mysql.MySQLError](err); ok {
		result.errorCode, result.errorTexts = fmt.Sprint(serverErr.Number), []string{serverErr.Message}
		return result, nil
	}
	return result, err
}

func readMySQLRows(rows driver.Rows) ([][]string, error) {
	defer rows.Close()
	var result [][]string
	cells := make([]driver.Value, len(rows.Columns()))
	for {
		if err := rows.Next(cells); errors.Is(err, io.EOF) {
			return result, nil
		} else if err != nil {
			return result, err
		}
		row := make([]string, len(cells))
		for index, cell := range cells {
			switch value := cell.(type) {
			case nil:
			case []byte:
				row[index] = string(value)
			case float64: // The library has parsed the server's text.
				row[index] = strconv.FormatFloat(value, 'f', -1, 64)
			default:
				row[index] = fmt.Sprint(value)
			}
		}
		result = append(result, row)
	}
}

func (d *mysqlDriver) close() {
	if d.conn != nil {
		d.conn.Close()
	}
}
