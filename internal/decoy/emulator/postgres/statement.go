package postgres

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/google/uuid"

	"decoysplice/internal/decoy/emulator/sql"
	"decoysplice/internal/protocol/postgres"
)

const (
	inetOID         = 869
	timestampLayout = "2006-01-02 15:04:05.999999-07"
)

var typeSizes = map[int]int{
	postgres.OIDName: 64, postgres.OIDInt8: 8, postgres.OIDInt4: 4, postgres.OIDText: -1,
	postgres.OIDTimestampTZ: 8, postgres.OIDNumeric: -1, postgres.OIDUUID: 16, inetOID: -1,
}

func newColumn(name string, typeOID int) postgres.Column {
	return postgres.Column{Name: name, TypeOID: typeOID, TypeSize: typeSizes[typeOID], TypeModifier: -1}
}

func newScalar(name string, typeOID int, cell *string) result {
	return result{Columns: []postgres.Column{newColumn(name, typeOID)}, Rows: [][]*string{{cell}}, Tag: "SELECT 1"}
}

func isVolatileColumn(column postgres.Column) bool {
	return column.TypeOID == postgres.OIDTimestampTZ || column.TypeOID == postgres.OIDUUID
}

// executeStatement runs one statement of query. A query with several statements
// is an implicit transaction block.
func (s *session) executeStatement(query string, statement *sql.Statement, inImplicitBlock bool) (result, error) {
	s.statementCount++
	if s.transactionTime.IsZero() {
		s.transactionTime = time.Now()
	}
	outcome, isConstant := s.evaluateConstant(statement)
	switch {
	case s.output.IsFull(), statement.Kind == sql.Begin && s.hasVolatileResult:
		return result{}, sql.ErrUnsupported
	case statement.Kind == sql.Commit || statement.Kind == sql.Rollback:
		return s.endBlock(statement.Kind, inImplicitBlock), nil
	case s.status == statusFailed:
		return result{}, s.reports[reportFailedTransaction]
	case isConstant:
		s.hasVolatileResult = s.hasVolatileResult || slices.ContainsFunc(outcome.Columns, isVolatileColumn)
		return outcome, nil
	case statement.Kind == sql.Begin:
		if s.status == statusInBlock {
			s.sendFrame(s.reports[reportActiveTransaction].Encode())
		}
		s.status = statusInBlock
		return result{Tag: strings.ToUpper(statement.Key)}, nil
	case statement.Kind == sql.Set:
		if statement.Value.Type != sql.String && statement.Value.Type != sql.Integer {
			return result{}, sql.ErrUnsupported
		}
		return result{Tag: "SET"}, s.changeSetting(statement.Name.Text, statement.Value.Text)
	case statement.Kind == sql.CreateTable && s.isShadowingName(statement.Table.Text):
		return result{}, sql.ErrUnsupported
	case statement.UsesTable():
		stored, err := s.store.Execute(statement)
		return s.convertResult(statement, stored), s.convertError(query, statement, err)
	default:
		return result{}, sql.ErrUnsupported
	}
}

// isShadowingName reports whether a temporary table called name would shadow a
// relation that a recorded query may read, or its row type the type text. The
// other column types are keywords, which the server resolves in pg_catalog.
func (s *session) isShadowingName(name string) bool {
	return name == "text" || s.store.PermanentTables.Contains(name)
}

func (s *session) endBlock(kind sql.Kind, inImplicitBlock bool) result {
	tag, warning := "COMMIT", reportIdleCommit
	if kind == sql.Rollback || s.status == statusFailed {
		tag, warning = "ROLLBACK", reportIdleRollback
		s.store.Rollback()
	}
	if inImplicitBlock {
		warning += implicitBlockSuffix
	}
	if s.status == statusIdle {
		s.sendFrame(s.reports[warning].Encode())
	}
	s.finishTransaction()
	return result{Tag: tag}
}

// evaluateConstant answers a query that reads no temporary table.
func (s *session) evaluateConstant(statement *sql.Statement) (result, bool) {
	if statement.Kind == sql.SelectLiteral {
		return newScalar("?column?", getLiteralType(statement.Value), statement.Value.GetCell()), true
	}
	if parts := s.dialect.SplitSelectList(statement); parts != nil {
		columns, rows, isConstant := sql.JoinScalars(parts, func(part *sql.Statement) ([]postgres.Column, [][]*string, bool) {
			scalar, isConstant := s.evaluateConstant(part)
			return scalar.Columns, scalar.Rows, isConstant
		})
		return result{Columns: columns, Rows: rows, Tag: "SELECT 1"}, isConstant
	}
	switch name := statement.GetWord(1); statement.Key {
	case "select inet_server_addr ( )":
		return newScalar(name, inetOID, new(s.target.Addr().Unmap().String())), s.showsSessionAddresses
	case "select inet_client_addr ( )":
		return newScalar(name, inetOID, new(s.source.Addr().Unmap().String())), s.showsSessionAddresses
	case "select current_user", "select session_user", "select user":
		return newScalar(name, postgres.OIDName, &s.login.User), true
	case "select current_database ( )":
		return newScalar(name, postgres.OIDName, &s.login.Database), true
	case "select pg_backend_pid ( )":
		return newScalar(name, postgres.OIDInt4, new(strconv.Itoa(s.pid))), true
	case "select gen_random_uuid ( )":
		return newScalar(name, postgres.OIDUUID, new(uuid.NewString())), statement.IsBareCall()
	case "select now ( )", "select current_timestamp": // a replay could not restore the time of an open block
		return newScalar(name, postgres.OIDTimestampTZ, new(s.transactionTime.UTC().Format(timestampLayout))), s.printsUTC() && s.status == statusIdle
	}
	recorded, found := s.replies[statement.Key]
	if found && s.roleDatabase != "" && strings.HasPrefix(statement.Key, databasesQuery) {
		recorded.Rows = append(slices.Clip(recorded.Rows), []*string{&s.roleDatabase})
		recorded.Tag = fmt.Sprint("SELECT ", len(recorded.Rows))
	}
	return recorded, found
}

func getLiteralType(literal sql.Token) int {
	switch literal.Type {
	case sql.Integer:
		if _, err := strconv.ParseInt(literal.Text, 10, 32); err != nil {
			return postgres.OIDInt8
		}
		return postgres.OIDInt4
	case sql.Decimal:
		return postgres.OIDNumeric
	default:
		return postgres.OIDText
	}
}

func (s *session) convertResult(statement *sql.Statement, stored sql.Result) result {
	switch verb := strings.ToUpper(statement.GetWord(0)); statement.Kind {
	case sql.CreateTable, sql.DropTable:
		return result{Tag: verb + " TABLE"}
	case sql.Insert:
		return result{Tag: fmt.Sprint("INSERT 0 ", stored.MatchedCount)}
	case sql.Update, sql.Delete:
		return result{Tag: fmt.Sprint(verb, " ", stored.MatchedCount)}
	}
	outcome := result{Rows: stored.Rows, Tag: fmt.Sprint("SELECT ", len(stored.Rows))}
	if statement.Kind == sql.CountRows {
		outcome.Columns = []postgres.Column{newColumn("count", postgres.OIDInt8)}
	}
	for _, selected := range stored.Columns {
		column := newColumn(selected.Name, postgres.OIDText)
		if selected.Type == sql.Integer {
			column = newColumn(selected.Name, postgres.OIDInt4)
		}
		column.TableOID, column.Number = s.firstOID+s.roleOffset+stored.TableOffset, selected.Index+1
		outcome.Columns = append(outcome.Columns, column)
	}
	return outcome
}

func (s *session) convertError(query string, statement *sql.Statement, err error) error {
	switch table := statement.Table; {
	case errors.Is(err, sql.ErrDuplicateTable):
		return s.getReport(reportDuplicateTable, table.Text)
	case errors.Is(err, sql.ErrUndefinedTable) && statement.Kind == sql.DropTable:
		return s.getReport(reportUndefinedDrop, table.Text)
	case errors.Is(err, sql.ErrUndefinedTable):
		report := s.getReport(reportUndefinedTable, table.Text)
		report.Position = 1 + utf8.RuneCountInString(query[:table.Start])
		return report
	default:
		return err
	}
}

func (s *session) isUnknownStatement(statement *sql.Statement) bool {
	if statement.Kind != sql.Other {
		return false
	}
	_, isConstant := s.evaluateConstant(statement)
	return !isConstant
}
