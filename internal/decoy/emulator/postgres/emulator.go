// Package postgres is the cheap PostgreSQL decoy.
package postgres

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"strings"

	"decoysplice/internal/decoy"
	"decoysplice/internal/decoy/emulator/sql"
	"decoysplice/internal/persona"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/postgres"
	"decoysplice/internal/protocol/shell"
	"decoysplice/internal/protocol/sqlwire"
)

// Keys of Persona.Services, besides those of package sql.
const (
	parametersKey = "parameters"
	firstOIDKey   = "first_table_oid"
	// sessionAddressesKey is true if the server sees the attacker's addresses, not an agent's.
	sessionAddressesKey = "shows_session_addresses"
	// reportPrefix precedes the name of a recorded error or warning.
	reportPrefix = "report."
)

// Names of the recorded errors and warnings.
const (
	reportUnknownDatabase   = "unknown_database"
	reportUndefinedTable    = "undefined_table"
	reportUndefinedDrop     = "undefined_drop"
	reportDuplicateTable    = "duplicate_table"
	reportActiveTransaction = "active_transaction"
	reportIdleCommit        = "idle_commit"
	reportIdleRollback      = "idle_rollback"
	reportFailedTransaction = "failed_transaction"
	reportInvalidType       = "invalid_type"
	// implicitBlockSuffix selects the variant for a query with several statements.
	implicitBlockSuffix = "_in_implicit_block"
)

// parameter is a setting that the server reports with ParameterStatus.
type parameter struct {
	Name  string `json:"name"`
	Value string `json:"value"`
}

// result is the outcome of a statement. It has no Columns unless it has rows.
type result struct {
	Columns []postgres.Column `json:"columns"`
	Rows    [][]*string       `json:"rows"`
	Tag     string            `json:"tag"`
}

type emulator struct {
	dialect               sql.Dialect
	parameters            []parameter
	firstOID              int
	replies               map[string]result
	reports               map[string]postgres.Report
	tables                map[string]sql.NameSet
	showsSessionAddresses bool
}

// New returns the emulator of a persona that has the values of Learn.
func New(profile *persona.Persona) (decoy.Emulator, error) {
	service := profile.Services[postgres.Name]
	e := &emulator{dialect: sql.Dialect{FoldsNames: true, HasTransactionalDDL: true, HasHeapOrder: true}}
	e.showsSessionAddresses = service[sessionAddressesKey] == "true"
	err := errors.Join(
		sql.DecodeValue(service, sql.ReservedWordsKey, &e.dialect.ReservedWords),
		sql.DecodeValue(service, parametersKey, &e.parameters),
		sql.DecodeValue(service, firstOIDKey, &e.firstOID),
		sql.DecodeGroup(service, sql.ReplyPrefix, &e.replies),
		sql.DecodeGroup(service, reportPrefix, &e.reports),
		sql.DecodeGroup(service, sql.TablesPrefix, &e.tables),
	)
	for key, reply := range e.replies {
		err = errors.Join(err, sql.CheckRows(key, reply.Rows, len(reply.Columns)))
	}
	if err != nil {
		return nil, err
	}
	return e, nil
}

// getReport returns a recorded report about the table or database subject.
func (e *emulator) getReport(name, subject string) postgres.Report {
	report := e.reports[name]
	report.Message = strings.Replace(report.Message, sql.ProbeName, subject, 1)
	return report
}

// Open implements decoy.Emulator.
func (e *emulator) Open(binding protocol.Binding) (protocol.Conn, error) {
	login := binding.Login
	s := &session{
		emulator: e, login: login, source: binding.Source, target: binding.Target, pid: shell.PlanServerPID(binding), transaction: transaction{status: statusIdle},
		store:    sql.NewStore(&e.dialect),
		settings: map[string]string{}, reportedSettings: map[string]string{},
		statements: map[string]*prepared{}, portals: map[string]*portal{},
	}
	s.roleDatabase = binding.GetRoleDatabase()
	s.store.HasUnlistedTables = s.roleDatabase != "" && s.roleDatabase == login.Database
	if s.store.PermanentTables = e.tables[login.Database]; s.store.PermanentTables == nil && !s.store.HasUnlistedTables {
		if e.hasDatabase(login.Database) {
			return s.refuseConnection(), nil
		}
		s.sendFrame(e.getReport(reportUnknownDatabase, login.Database).Encode())
		return decoy.NewClosingConn(s.output.Flush()...), nil
	}
	for _, reported := range e.parameters {
		s.settings[strings.ToLower(reported.Name)] = reported.Value
	}
	// A binding without a user gets the full machine's default.
	const userSetting = "session_authorization"
	s.login.User = cmp.Or(login.User, s.settings[userSetting])
	s.roleOffset = countCreatedRoles(s.login.User) - countCreatedRoles(s.settings[userSetting])
	s.settings[userSetting] = s.login.User
	parameters := maps.Clone(login.Parameters)
	delete(parameters, sqlwire.TLSKey)
	for name, value := range parameters {
		isSupported := s.changeSetting(name, value) == nil
		if !isSupported {
			return s.refuseConnection(), nil
		}
	}
	s.reportSettings()
	s.sendFrame(postgres.EncodeFrame(postgres.TypeBackendKeyData, postgres.EncodeInt(s.pid, 4), postgres.EncodeInt(int(binding.Seed>>32), 4)))
	s.finishExchange()
	return decoy.NewConn(s, s.output.Flush()...), nil
}

// countCreatedRoles returns the number of roles that a slot creates for a login of user.
func countCreatedRoles(user string) int {
	if user == "postgres" {
		return 0
	}
	return 1
}

func (e *emulator) hasDatabase(name string) bool {
	return slices.Contains(sql.ListFirstCells(e.replies[databasesQuery].Rows), name)
}

func (s *session) refuseConnection() protocol.Conn {
	s.output.Refuse()
	s.sendFrame(tooManyClients.Encode())
	return decoy.NewClosingConn(s.output.Flush()...)
}
