package postgres

import (
	"slices"
	"strconv"

	"github.com/google/uuid"

	"decoysplice/internal/decoy/emulator/sql"
	"decoysplice/internal/protocol/postgres"
	"decoysplice/internal/protocol/sqlwire"
)

// prepared is a statement without parameters.
type prepared struct {
	query string
	// statement is nil for an empty query.
	statement *sql.Statement
	columns   []postgres.Column
}

// portal is a bound statement. Its columns have the requested formats.
type portal struct {
	prepared
	// statementCount is that of the session at the Bind.
	statementCount int
}

// handleExtendedFrame implements the successful paths of the extended query
// protocol. A protocol error is left to the real server.
func (s *session) handleExtendedFrame(frameType byte, payload *sqlwire.Cursor) error {
	var handle func(*sqlwire.Cursor) bool
	switch frameType {
	case postgres.TypeParse:
		handle = s.parseStatement
	case postgres.TypeBind:
		handle = s.bindPortal
	case postgres.TypeDescribe:
		handle = s.describeObject
	case postgres.TypeClose:
		handle = s.closeObject
	case postgres.TypeExecute:
		handle = s.executePortal
	case postgres.TypeFlush: // it gets here only after a volatile result
		return sql.ErrUnsupported
	default:
		return nil // The server ignores COPY frames outside a COPY.
	}
	if s.status == statusFailed || s.hasVolatileResult && frameType != postgres.TypeClose || !handle(payload) {
		return sql.ErrUnsupported
	}
	return nil
}

// readName fails payload at a name that the server would truncate.
func readName(payload *sqlwire.Cursor) string {
	name := payload.ReadString()
	payload.Failed = payload.Failed || len(name) > postgres.MaxNameSize
	return name
}

// describeStatement returns the columns that statement has now.
func (s *session) describeStatement(statement *sql.Statement) ([]postgres.Column, bool) {
	if statement == nil {
		return nil, true
	}
	outcome, isConstant := s.evaluateConstant(statement)
	if statement.UsesTable() && !isConstant {
		stored, err := s.store.Describe(statement)
		return s.convertResult(statement, stored).Columns, err == nil
	}
	return outcome.Columns, isConstant || statement.Kind != sql.Other
}

// findStatement returns nil for an unknown name, or if the table has changed.
func (s *session) findStatement(name string) *prepared {
	if found := s.statements[name]; found != nil {
		if columns, ok := s.describeStatement(found.statement); ok && slices.Equal(columns, found.columns) {
			return found
		}
	}
	return nil
}

func (s *session) parseStatement(payload *sqlwire.Cursor) bool {
	name, added := readName(payload), &prepared{query: payload.ReadString()}
	statements := s.dialect.Parse(added.query)
	if parameterCount := payload.ReadUint(2); parameterCount > 0 || !payload.IsComplete() || len(statements) > 1 {
		return false
	}
	if len(statements) == 1 {
		added.statement = statements[0]
	}
	var ok bool
	if added.columns, ok = s.describeStatement(added.statement); !ok || name != "" && (s.statements[name] != nil || !s.store.ReserveStatement(added.query)) {
		return false
	}
	s.statements[name] = added
	s.sendFrame(postgres.EncodeFrame(postgres.TypeParseComplete))
	return true
}

func (s *session) bindPortal(payload *sqlwire.Cursor) bool {
	name, source := readName(payload), s.findStatement(readName(payload))
	parameterFormats, parameterCount := payload.ReadBytes(2*int(payload.ReadUint(2))), payload.ReadUint(2)
	if source == nil || len(parameterFormats) > 2 || parameterCount > 0 || name != "" && (s.portals[name] != nil || !s.store.ReserveStatement(source.query)) {
		return false
	}
	bound := &portal{prepared: *source, statementCount: s.statementCount}
	bound.columns = slices.Clone(source.columns)
	if !readFormats(payload, bound.columns) {
		return false
	}
	s.portals[name] = bound
	s.sendFrame(postgres.EncodeFrame(postgres.TypeBindComplete))
	return true
}

// readFormats applies the result formats of a Bind to columns.
func readFormats(payload *sqlwire.Cursor, columns []postgres.Column) bool {
	count := int(payload.ReadUint(2))
	formats := payload.ReadBytes(2 * count)
	if !payload.IsComplete() || count > 1 && count != len(columns) {
		return false
	}
	for index := 0; index < len(columns) && count > 0; index++ {
		format := int(payload.Order.DecodeUint(formats[2*min(index, count-1):][:2]))
		typeOID := columns[index].TypeOID
		if format > 1 || format == 1 && !slices.Contains(binaryTypes, typeOID) {
			return false
		}
		columns[index].Format = format
	}
	return true
}

// binaryTypes lists the types that encodeValue has a binary format for.
var binaryTypes = []int{postgres.OIDName, postgres.OIDText, postgres.OIDInt4, postgres.OIDInt8, postgres.OIDUUID}

// encodeValue returns cell in the format of column, or nil for NULL.
func encodeValue(column postgres.Column, cell *string) []byte {
	switch {
	case cell == nil:
		return nil
	case column.Format == 1 && column.TypeOID == postgres.OIDUUID:
		value, _ := uuid.Parse(*cell) // The type guarantees the syntax.
		return value[:]
	case column.Format == 1 && (column.TypeOID == postgres.OIDInt4 || column.TypeOID == postgres.OIDInt8):
		value, _ := strconv.Atoi(*cell) // The type guarantees the syntax.
		return postgres.EncodeInt(value, typeSizes[column.TypeOID])
	default:
		return []byte(*cell)
	}
}

func (s *session) describeObject(payload *sqlwire.Cursor) bool {
	var described *prepared
	switch object, name := payload.ReadUint(1), readName(payload); {
	case !payload.IsComplete():
	case object == postgres.ObjectPortal && s.portals[name] != nil:
		described = &s.portals[name].prepared
	case object == postgres.ObjectStatement:
		if described = s.findStatement(name); described != nil {
			s.sendFrame(postgres.EncodeFrame(postgres.TypeParameterDescription, postgres.EncodeInt(0, 2)))
		}
	}
	switch {
	case described == nil:
		return false
	case described.columns == nil:
		s.sendFrame(postgres.EncodeFrame(postgres.TypeNoData))
	default:
		s.sendFrame(postgres.EncodeRowDescription(described.columns))
	}
	return true
}

func (s *session) closeObject(payload *sqlwire.Cursor) bool {
	switch object, name := payload.ReadUint(1), readName(payload); {
	case payload.IsComplete() && object == postgres.ObjectPortal:
		delete(s.portals, name)
	case payload.IsComplete() && object == postgres.ObjectStatement:
		delete(s.statements, name)
	default:
		return false
	}
	s.sendFrame(postgres.EncodeFrame(postgres.TypeCloseComplete))
	return true
}

func (s *session) executePortal(payload *sqlwire.Cursor) bool {
	bound, rowLimit := s.portals[readName(payload)], int(payload.ReadUint(4))
	// A portal reads the snapshot of its Bind, and the store keeps no snapshots.
	if bound == nil || bound.statementCount != s.statementCount || !payload.IsComplete() {
		return false
	}
	if bound.statement == nil {
		s.sendFrame(postgres.EncodeFrame(postgres.TypeEmptyQueryResponse))
		return true
	}
	outcome, err := s.executeStatement(bound.query, bound.statement, false)
	if err != nil || rowLimit > 0 && len(outcome.Rows) >= rowLimit {
		return false
	}
	outcome.Columns = bound.columns
	s.sendRows(outcome)
	return true
}
