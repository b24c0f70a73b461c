package micro

import (
	"context"
	"database/sql/driver"
	"fmt"
	"net"
	"strconv"

	"github.com/go-sql-driver/mysql"
	"github.com/jackc/pgx/v5/pgconn"

	"decoysplice/internal/lab"
)

// sqlClient returns the first cell of a query's result.
type sqlClient func(query string) (string, error)

func (selectCell sqlClient) runExchange(number int) error {
	expected := strconv.Itoa(number)
	cell, err := selectCell("SELECT " + expected)
	if err == nil && cell != expected {
		return fmt.Errorf("the selected value is %q, expected %q", cell, expected)
	}
	return err
}

func connectPostgres(conn net.Conn, service lab.Service) (client, error) {
	config, err := pgconn.ParseConfig("sslmode=disable host=" + service.Address.String())
	if err != nil {
		return nil, err
	}
	config.User, config.Password, config.Database = service.User, service.Password, service.Database
	config.DialFunc = func(context.Context, string, string) (net.Conn, error) { return conn, nil }
	session, err := pgconn.ConnectConfig(context.Background(), config)
	return sqlClient(func(query string) (string, error) {
		results, err := session.Exec(context.Background(), query).ReadAll()
		if err != nil || len(results) == 0 || len(results[0].Rows) == 0 {
			return "", err
		}
		return string(results[0].Rows[0][0]), nil
	}), err
}

func connectMySQL(conn net.Conn, service lab.Service) (client, error) {
	config := mysql.NewConfig()
	config.User, config.Passwd, config.DBName, config.Logger = service.User, service.Password, service.Database, &mysql.NopLogger{}
	config.DialFunc = func(context.Context, string, string) (net.Conn, error) { return conn, nil }
	connector, err := mysql.NewConnector(config)
	if err != nil {
		return nil, err
	}
	session, err := connector.Connect(context.Background())
	return sqlClient(func(query string) (string, error) {
		rows, err := session.(driver.QueryerContext).QueryContext(context.Background(), query, nil)
		if err != nil {
			return "", err
		}
		defer rows.Close()
		cells := make([]driver.Value, 1)
		err = rows.Next(cells)
		return fmt.Sprint(cells[0]), err
	}), err
}
