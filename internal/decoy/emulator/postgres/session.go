package postgres

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"decoysplice/internal/decoy"
	"decoysplice/internal/decoy/emulator/sql"
	"decoysplice/internal/decoy/emulator/undo"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/postgres"
	"decoysplice/internal/protocol/sqlwire"
)

// Transaction states, as ReadyForQuery reports them.
const (
	statusIdle    = 'I'
	statusInBlock = 'T'
	statusFailed  = 'E'
)

// The reports that refuse a statement and a connection which the emulator cannot reproduce.
var (
	outOfMemory    = postgres.Report{Severity: "ERROR", Code: "53200", Message: "out of memory", Location: "mcxt.c:1085:palloc"}
	tooManyClients = postgres.Report{Severity: "FATAL", Code: "53300", Message: "sorry, too many clients already", Location: "proc.c:357:InitProcess"}
)

type transaction struct {
	status byte
	// transactionTime is zero between transactions.
	transactionTime time.Time
	// hasVolatileResult is set once a result has shown a UUID or transactionTime. The
	// transaction must then end with its exchange, whose last statement selects the verifier's rules.
	hasVolatileResult bool
}

type session struct {
	decoy.ForeignFiles
	*emulator
	login          protocol.Login
	source, target netip.AddrPort
	pid            int
	// roleOffset is the number of OIDs that the login takes beyond those of the learner's.
	roleOffset int
	// roleDatabase is the result of protocol.Binding.GetRoleDatabase.
	roleDatabase string
	store        *sql.Store
	output       sql.Output

	// settings and reportedSettings have lowercase names.
	settings, reportedSettings map[string]string
	transaction

	statements map[string]*prepared
	portals    map[string]*portal
	// statementCount counts the statements that have been executed.
	statementCount int
	// isSkipping is set from an extended-query error to the next Sync.
	isSkipping bool
	// fragmentedType is the type of the frame whose fragments are arriving.
	fragmentedType byte
}

// Respond implements decoy.Responder.
func (s *session) Respond(input protocol.Message) (outputs []protocol.Message, done bool) {
	frameType, payload := postgres.OpenFrame(input.Data)
	switch input.Kind {
	case postgres.KindFrame:
		return s.handleFrame(frameType, payload), frameType == postgres.TypeTerminate
	case sqlwire.KindFirstFragment:
		s.fragmentedType = frameType
	case sqlwire.KindLastFragment:
		return s.handleFrame(s.fragmentedType, &sqlwire.Cursor{Failed: true}), false
	case postgres.KindInvalidType:
		report := s.reports[reportInvalidType]
		report.Message = fmt.Sprint("invalid frontend message type ", frameType)
		s.sendFrame(report.Encode())
		return s.output.Flush(), true
	case postgres.KindInvalidLength:
		return nil, true
	}
	return nil, false
}

func (s *session) handleFrame(frameType byte, payload *sqlwire.Cursor) []protocol.Message {
	s.store.BeginInput()
	s.output.Keep()
	undo.SaveValue(&s.store.InputChanges, &s.transaction)
	switch {
	case frameType == postgres.TypeSync:
		if s.isSkipping = false; payload.HasMore() {
			s.sendError(sql.ErrUnsupported)
		}
		s.finishExchange()
	case s.isSkipping || frameType == postgres.TypeFlush && !s.hasVolatileResult:
	case frameType == postgres.TypeQuery:
		if err := s.runQuery(payload); err != nil {
			s.sendError(err)
		}
		s.finishExchange()
	case frameType == postgres.TypeFunctionCall:
		s.sendError(sql.ErrUnsupported)
		s.finishExchange()
	default:
		if err := s.handleExtendedFrame(frameType, payload); err != nil {
			s.sendError(err)
			s.isSkipping = true
		} else if !s.output.IsFull() {
			return nil
		}
	}
	return s.output.Flush()
}

func (s *session) runQuery(payload *sqlwire.Cursor) error {
	query := payload.ReadString()
	if !payload.IsComplete() || s.hasVolatileResult {
		return sql.ErrUnsupported
	}
	delete(s.statements, "")
	statements := s.dialect.Parse(query)
	if len(statements) == 0 {
		s.sendFrame(postgres.EncodeFrame(postgres.TypeEmptyQueryResponse))
	}
	// An unknown statement can have a syntax error, which precedes all other replies.
	if slices.ContainsFunc(statements, s.isUnknownStatement) {
		return sql.ErrUnsupported
	}
	for _, statement := range statements {
		delete(s.portals, "")
		outcome, err := s.executeStatement(query, statement, len(statements) > 1)
		if err != nil {
			return err
		}
		if outcome.Columns != nil {
			s.sendFrame(postgres.EncodeRowDescription(outcome.Columns))
		}
		s.sendRows(outcome)
	}
	return nil
}

func (s *session) sendFrame(frame []byte) {
	s.output.Append(protocol.Message{Kind: postgres.KindFrame, Data: frame})
}

// sendRows sends the rows of outcome in the formats of its columns, and its tag.
func (s *session) sendRows(outcome result) {
	for _, row := range outcome.Rows {
		cells := make([][]byte, len(row))
		for index, cell := range row {
			cells[index] = encodeValue(outcome.Columns[index], cell)
		}
		s.output.Append(postgres.NewRow(outcome.Columns, cells))
	}
	s.sendFrame(postgres.EncodeFrame(postgres.TypeCommandComplete, postgres.EncodeStrings(outcome.Tag)))
}

// sendError reports err and aborts the transaction.
func (s *session) sendError(err error) {
	report, isExact := errors.AsType[postgres.Report](err)
	if !isExact {
		report = outOfMemory
		s.store.InputChanges.Rollback()
		s.output.Refuse()
	}
	s.sendFrame(report.Encode())
	if s.store.Rollback(); s.status != statusIdle {
		s.status = statusFailed
	}
}

func (s *session) finishTransaction() {
	s.store.Commit()
	s.transaction = transaction{status: statusIdle}
	clear(s.portals)
}

// finishExchange commits an implicit transaction and sends ReadyForQuery.
func (s *session) finishExchange() {
	if s.status == statusIdle {
		s.finishTransaction()
	}
	s.reportSettings()
	s.sendFrame(postgres.EncodeFrame(postgres.TypeReadyForQuery, []byte{s.status}))
	s.output.MarkEnd()
}
