package mysql

import (
	"errors"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"decoysplice/internal/decoy"
	"decoysplice/internal/decoy/emulator/sql"
	"decoysplice/internal/decoy/emulator/undo"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/mysql"
	"decoysplice/internal/protocol/sqlwire"
)

// Collation ids.
const (
	latin1Collation  = 8
	utf8mb3Collation = 33
	utf8mb4Collation = 45
	binaryCollation  = 63
	// mysql8Collation is unknown to MariaDB, which uses its default instead.
	mysql8Collation = 255
)

// characterSizes holds the longest character of each supported collation.
var characterSizes = map[int]int{latin1Collation: 1, utf8mb3Collation: 3, 83: 3, 192: 3, utf8mb4Collation: 4, 46: 4, 224: 4}

// maxRunes holds the highest code point that passes through a connection
// unchanged, by character size.
var maxRunes = map[int]rune{1: unicode.MaxASCII, 3: 0xffff, 4: unicode.MaxRune}

// errOutOfResources refuses what the emulator cannot reproduce.
var errOutOfResources = mysql.ServerError{Code: 1041, State: "HY000", Message: "Out of memory."}

// emptyStatementPattern matches an empty statement, which is an error, or a
// final comment, which has a reply of its own.
var emptyStatementPattern = regexp.MustCompile(`^\s*;|;\s*(?:;|--|/\*)`)

type session struct {
	decoy.ForeignFiles
	*emulator
	mysql.SessionOptions
	binding    protocol.Binding
	store      *sql.Store
	output     sql.Output
	sequenceID byte

	// status has StatusAutocommit and StatusInTransaction.
	status   int
	database string
	// variables has lowercase names.
	variables       map[string]string
	statements      map[uint64]*prepared
	lastStatementID uint64
	// isContinued is set if the next packet continues a payload.
	isContinued bool
}

// Respond implements decoy.Responder.
func (s *session) Respond(input protocol.Message) (outputs []protocol.Message, done bool) {
	isContinuation := s.isContinued
	if input.Kind == mysql.KindCommand || input.Kind == mysql.KindUpload || input.Kind == sqlwire.KindFirstFragment {
		s.sequenceID, s.isContinued = mysql.ParseHeader(input.Data)
		s.sequenceID++
	}
	s.store.BeginInput()
	undo.SaveValue(&s.store.InputChanges, s)
	switch {
	case input.Kind == mysql.KindCommand:
		return s.handleCommand(mysql.OpenPacket(input.Data))
	case input.Kind == mysql.KindUpload && !isContinuation:
		s.sequenceID = 0
		s.sendError(mysql.ErrOutOfOrder)
		return s.output.Flush(), true
	case input.Kind == mysql.KindUpload || input.Kind == sqlwire.KindLastFragment && !s.isContinued:
		s.sendError(sql.ErrUnsupported)
		return s.finishExchange(), false
	default:
		return nil, input.Kind == mysql.KindKill
	}
}

func (s *session) handleCommand(payload *sqlwire.Cursor) (outputs []protocol.Message, done bool) {
	var err error
	switch payload.ReadUint(1) {
	case mysql.CommandQuit:
		return nil, true
	case mysql.CommandCloseStatement, mysql.CommandSendLongData:
		// Long data puts a statement without parameters into an error state.
		delete(s.statements, payload.ReadUint(4))
		return nil, false
	case mysql.CommandPing:
		s.sendResult(result{})
	case mysql.CommandInitDatabase:
		var outcome result
		if outcome, err = s.selectDatabase(string(payload.ReadRest())); err == nil {
			s.sendResult(outcome)
		}
	case mysql.CommandQuery:
		err = s.runQuery(string(payload.ReadRest()))
	case mysql.CommandPrepare:
		err = s.prepareStatement(string(payload.ReadRest()))
	case mysql.CommandExecute:
		err = s.executePrepared(payload)
	default:
		err = sql.ErrUnsupported
	}
	if err != nil {
		s.sendError(err)
	}
	return s.finishExchange(), false
}

func (s *session) needsConversion(text string) bool {
	maxRune := maxRunes[characterSizes[s.Collation]]
	return strings.ContainsFunc(text, func(r rune) bool { return r > maxRune })
}

// parseQuery returns nil if the server would convert or split query differently.
func (s *session) parseQuery(query string) []*sql.Statement {
	if s.needsConversion(query) || emptyStatementPattern.MatchString(query) {
		return nil
	}
	return s.dialect.Parse(query)
}

func (s *session) runQuery(query string) error {
	statements := s.parseQuery(query)
	if len(statements) == 0 || len(statements) > 1 && !s.Capabilities.Has(mysql.CapabilityMultiStatements) {
		return sql.ErrUnsupported
	}
	for index, statement := range statements {
		if s.output.IsFull() {
			return sql.ErrUnsupported
		}
		outcome, err := s.executeStatement(statement)
		if err != nil {
			return err
		}
		if index < len(statements)-1 {
			outcome.Status |= mysql.StatusMoreResults
		}
		s.sendResult(outcome)
	}
	return nil
}

func (s *session) finishExchange() []protocol.Message {
	s.output.MarkEnd()
	return s.output.Flush()
}

func (s *session) sendPacket(kind protocol.Kind, parts ...[]byte) {
	s.output.Append(protocol.Message{Kind: kind, Data: mysql.EncodePacket(s.sequenceID, parts...)})
	s.sequenceID++
}

func (s *session) sendError(err error) {
	serverError, isExact := errors.AsType[mysql.ServerError](err)
	if !isExact {
		serverError = errOutOfResources
		s.store.InputChanges.Rollback()
		s.output.Refuse()
	}
	s.sendPacket(mysql.KindError, serverError.EncodePayload())
}

func (s *session) sendOK(kind protocol.Kind, outcome result) {
	var trailer []byte
	if outcome.stateChanges != nil && s.Capabilities.Has(mysql.CapabilitySessionTrack) {
		outcome.Status |= mysql.StatusStateChanged
		trailer = mysql.EncodeStrings(outcome.info, string(outcome.stateChanges))
	} else if outcome.info != "" {
		trailer = mysql.EncodeStrings(outcome.info)
	}
	s.sendPacket(kind, s.encodeOK(mysql.MarkerOK, outcome), trailer)
}

func (s *session) encodeOK(marker byte, outcome result) []byte {
	const lastInsertID, warningCount = 0, 0
	return slices.Concat([]byte{marker}, mysql.EncodeLength(outcome.affectedCount), mysql.EncodeLength(lastInsertID),
		mysql.EncodeInt(s.status|outcome.Status, 2), mysql.EncodeInt(warningCount, 2))
}

func (s *session) sendEOF(outcome result) {
	if s.Capabilities.Has(mysql.CapabilityDeprecateEOF) {
		s.sendPacket(mysql.KindControl, s.encodeOK(mysql.MarkerEOF, outcome))
	} else {
		s.sendPacket(mysql.KindControl, []byte{mysql.MarkerEOF, 0, 0}, mysql.EncodeInt(s.status|outcome.Status, 2))
	}
}

func (s *session) sendResult(outcome result) { s.sendResultAs(mysql.KindTextRow, outcome) }

// sendResultAs sends outcome with rows of rowKind. A binary result omits the
// columns if the client has cached them.
func (s *session) sendResultAs(rowKind protocol.Kind, outcome result) {
	if outcome.Columns == nil {
		s.sendOK(mysql.KindControl, outcome)
		return
	}
	header, metadata := mysql.EncodeLength(len(outcome.Columns)), outcome
	switch {
	case !s.Capabilities.Has(mysql.CapabilityCacheMetadata):
	case rowKind == mysql.KindBinaryRow:
		header, metadata.Columns = append(header, 0), nil
	default:
		header = append(header, 1)
	}
	s.sendPacket(mysql.KindControl, header)
	s.sendColumns(metadata)
	for _, row := range outcome.Rows {
		packet := mysql.EncodePacket(s.sequenceID, encodeRow(rowKind, outcome.Columns, row))
		message := mysql.NewRow(rowKind, packet, outcome.Columns)
		if name, value := row[0], row[len(row)-1]; name != nil && value != nil && outcome.valueTypes[*name] != "" {
			message.Fields = []protocol.Field{{Offset: len(packet) - len(*value), Length: len(*value), Type: outcome.valueTypes[*name]}}
		}
		s.output.Append(message)
		s.sequenceID++
	}
	s.sendEOF(outcome)
}

func (s *session) sendColumns(outcome result) {
	for _, column := range outcome.Columns {
		if column.Collation != binaryCollation {
			column.Collation, column.Length = s.Collation, column.Length*characterSizes[s.Collation]
		}
		s.sendPacket(mysql.KindColumn, column.EncodePayload(s.Capabilities))
	}
	if !s.Capabilities.Has(mysql.CapabilityDeprecateEOF) {
		s.sendEOF(outcome)
	}
}

func encodeRow(kind protocol.Kind, columns []mysql.Column, row []*string) []byte {
	var payload []byte
	if kind == mysql.KindBinaryRow {
		payload = make([]byte, 1+(len(row)+mysql.NullBitOffset+7)/8)
	}
	for index, cell := range row {
		switch bit, size := index+mysql.NullBitOffset, columns[index].GetBinarySize(); {
		case cell == nil && kind == mysql.KindBinaryRow:
			payload[1+bit/8] |= 1 << (bit % 8)
		case cell == nil:
			payload = append(payload, mysql.MarkerNull)
		case kind == mysql.KindBinaryRow && size > 0:
			value, _ := strconv.Atoi(*cell) // The type guarantees the syntax.
			payload = append(payload, mysql.EncodeInt(value, size)...)
		default:
			payload = append(payload, mysql.EncodeStrings(*cell)...)
		}
	}
	return payload
}
