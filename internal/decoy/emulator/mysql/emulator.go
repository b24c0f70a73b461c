// Package mysql is the cheap MariaDB decoy.
package mysql

import (
	"cmp"
	"errors"
	"fmt"

	"decoysplice/internal/decoy"
	"decoysplice/internal/decoy/emulator/sql"
	"decoysplice/internal/persona"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/mysql"
)

// Keys of Persona.Services, besides those of package sql and of the greeting.
const (
	// accountKey is the user and the host of the learner's current_user.
	accountKey = "account"
	// utcOffsetKey is the offset of the server's time zone in seconds.
	utcOffsetKey = "utc_offset"
	// showTablesPrefix precedes the name of a database.
	showTablesPrefix = "show tables from "
)

// result is the outcome of a statement: a result set if it has Columns, and
// otherwise an OK packet.
type result struct {
	// Columns count the Length of text in characters.
	Columns []mysql.Column `json:"columns"`
	Rows    [][]*string    `json:"rows"`
	// Status has the status flags that depend on the statement.
	Status int `json:"status"`

	affectedCount int
	info          string
	stateChanges  []byte
	// valueTypes gives the field type of a row's last cell by its first.
	valueTypes map[string]string
}

type account struct {
	User string `json:"user"`
	Host string `json:"host"`
}

type emulator struct {
	service   map[string]string
	dialect   sql.Dialect
	account   account
	utcOffset int
	replies   map[string]result
	tables    map[string]sql.NameSet
}

// New returns the emulator of a persona that has the values of Learn.
func New(profile *persona.Persona) (decoy.Emulator, error) {
	e := &emulator{service: profile.Services[mysql.Name], dialect: sql.Dialect{HasMySQLStrings: true}}
	err := errors.Join(
		sql.DecodeValue(e.service, sql.ReservedWordsKey, &e.dialect.ReservedWords),
		sql.DecodeValue(e.service, accountKey, &e.account),
		sql.DecodeValue(e.service, utcOffsetKey, &e.utcOffset),
		sql.DecodeGroup(e.service, sql.ReplyPrefix, &e.replies),
		sql.DecodeGroup(e.service, sql.TablesPrefix, &e.tables),
	)
	for key, reply := range e.replies {
		err = errors.Join(err, sql.CheckRows(key, reply.Rows, len(reply.Columns)))
	}
	if err != nil {
		return nil, err
	}
	return e, nil
}

func newUnknownDatabaseError(name string) mysql.ServerError {
	return mysql.ServerError{Code: 1049, State: "42000", Message: fmt.Sprintf("Unknown database '%.64s'", name)}
}

// Open implements decoy.Emulator.
func (e *emulator) Open(binding protocol.Binding) (protocol.Conn, error) {
	// A binding without a user gets the full machine's default.
	binding.Login.User = cmp.Or(binding.Login.User, e.account.User)
	options := mysql.ParseSessionOptions(binding.Login)
	greeting := mysql.NewGreeting(e.service, options.ConnectionID)
	s := &session{
		emulator: e, SessionOptions: options, binding: binding, status: mysql.StatusAutocommit, sequenceID: mysql.LoginSequenceID,
		store: sql.NewStore(&e.dialect), variables: map[string]string{}, statements: map[uint64]*prepared{},
	}
	s.output.Append(protocol.Message{Kind: mysql.KindGreeting, Data: mysql.EncodePacket(0, greeting.EncodePayload())})
	if s.Collation == 0 || s.Collation == mysql8Collation {
		s.Collation = greeting.Collation
	}
	s.output.Keep()
	if characterSizes[s.Collation] == 0 {
		s.sendError(sql.ErrUnsupported)
		return decoy.NewClosingConn(s.finishExchange()...), nil
	}
	var outcome result
	if binding.Login.Database != "" {
		var err error
		if outcome, err = s.selectDatabase(binding.Login.Database); err != nil {
			s.sendError(err)
			return decoy.NewClosingConn(s.finishExchange()...), nil
		}
	}
	s.sendOK(mysql.KindLoginOK, outcome)
	return decoy.NewConn(s, s.finishExchange()...), nil
}
