package mysql

import (
	"slices"

	"decoysplice/internal/decoy/emulator/sql"
	"decoysplice/internal/protocol/mysql"
	"decoysplice/internal/protocol/sqlwire"
)

// prepared is a statement without parameters.
type prepared struct {
	statement *sql.Statement
	// columns and collation describe the metadata that the client has cached.
	columns   []mysql.Column
	collation int
}

// describeStatement returns the columns that statement has now.
func (s *session) describeStatement(statement *sql.Statement) ([]mysql.Column, bool) {
	if statement.UsesTable() {
		stored, err := s.store.Describe(statement)
		return s.convertResult(statement, stored).Columns, err == nil && s.database != ""
	}
	outcome, isConstant := s.evaluateConstant(statement)
	// A binary time has no field type, and the type of a variable can change.
	isStable := !slices.ContainsFunc(outcome.Columns, func(column mysql.Column) bool {
		return column.Type != mysql.TypeLong && column.Type != mysql.TypeLongLong && column.Type != mysql.TypeVarString
	})
	return outcome.Columns, isConstant && isStable && statement.SelectList != ""
}

func (s *session) prepareStatement(query string) error {
	statements := s.parseQuery(query)
	if len(statements) != 1 || !s.store.ReserveStatement(query) {
		return sql.ErrUnsupported
	}
	columns, ok := s.describeStatement(statements[0])
	if !ok {
		return sql.ErrUnsupported
	}
	s.lastStatementID++
	s.statements[s.lastStatementID] = &prepared{statement: statements[0], columns: columns, collation: s.Collation}
	const trailerSize = 5 // No parameters, a filler and no warnings.
	s.sendPacket(mysql.KindPrepared, []byte{mysql.MarkerOK}, mysql.EncodeInt(int(s.lastStatementID), 4), mysql.EncodeInt(len(columns), 2), make([]byte, trailerSize))
	if columns != nil {
		s.sendColumns(result{Columns: columns})
	}
	return nil
}

func (s *session) executePrepared(payload *sqlwire.Cursor) error {
	found, cursorType, iterationCount := s.statements[payload.ReadUint(4)], payload.ReadUint(1), payload.ReadUint(4)
	if found == nil || cursorType != 0 || iterationCount != 1 || payload.HasMore() || found.collation != s.Collation {
		return sql.ErrUnsupported
	}
	if columns, ok := s.describeStatement(found.statement); !ok || !slices.Equal(columns, found.columns) {
		return sql.ErrUnsupported
	}
	outcome, err := s.executeStatement(found.statement)
	if err == nil {
		s.sendResultAs(mysql.KindBinaryRow, outcome)
	}
	return err
}
