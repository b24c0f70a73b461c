package dissect

import (
	"bytes"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/google/uuid"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/postgres"
	"decoysplice/internal/protocol/sqlwire"
)

// OIDs of the types whose binary format is decoded, besides those of package postgres.
const (
	oidBoolean, oidSmallInt, oidFloat4, oidFloat8 = 16, 21, 700, 701
	oidDate, oidTimestamp                         = 1082, 1114
)

// postgresEpoch is 2000-01-01 in Unix seconds.
const postgresEpoch = 946_684_800

// maxPendingCount bounds the pipelined requests whose replies are matched to them.
const maxPendingCount = 4096

type postgresDissector struct {
	plainDissector
	// columnsByCommand lets a statement that was described once be executed often.
	columnsByCommand sqlwire.Cache[string, []postgres.Column]
	// pending holds the Bind and Describe frames without a reply, with nil for the end of a batch.
	pending []*postgresRequest
	// current is the request that is being answered.
	current postgresRequest
	columns []postgres.Column
	// hasHeader is true once the columns of the current result have been shown.
	hasHeader  bool
	hasGreeted bool
}

type postgresRequest struct {
	command string
	// formats holds the 16-bit format codes of the result.
	formats []byte
}

func (d *postgresDissector) DescribeInput(input protocol.Message) []Part {
	frameType, payload := postgres.OpenFrame(input.Data)
	if input.Kind != postgres.KindFrame {
		return d.plainDissector.DescribeInput(input)
	}
	parts := []Part{{Kind: KindInput, Text: input.Command}}
	switch frameType {
	case postgres.TypeQuery, postgres.TypeSync, postgres.TypeFunctionCall:
		d.addRequest(nil)
		if frameType == postgres.TypeQuery {
			payload.ReadFinalString()
		}
	case postgres.TypeBind:
		_, _ = payload.ReadString(), payload.ReadString() // The portal and the statement.
		values := readPostgresCells(payload, payload.ReadBytes(2*int(payload.ReadUint(2))), nil)
		d.addRequest(&postgresRequest{command: input.Command, formats: payload.ReadBytes(2 * int(payload.ReadUint(2)))})
		if !input.Has(protocol.Submit) {
			parts = nil // The Parse frame has shown the text.
		}
		parts = append(parts, describeParameters(values)...)
	case postgres.TypeDescribe:
		if payload.ReadUint(1) == postgres.ObjectStatement {
			d.addRequest(&postgresRequest{command: input.Command})
		}
		return nil
	case postgres.TypeParse, postgres.TypeExecute, postgres.TypeClose:
		return parts
	}
	if payload.Failed {
		return describeBytes(KindData, input.Data)
	}
	return append(parts, describeBytes(KindData, payload.ReadRest())...)
}

func (d *postgresDissector) addRequest(request *postgresRequest) {
	if len(d.pending) < maxPendingCount {
		d.pending = append(d.pending, request)
	}
}

func (d *postgresDissector) DescribeOutput(output protocol.Message) []Part {
	if output.Kind != postgres.KindFrame && output.Kind != postgres.KindClassifiedRow {
		return d.plainDissector.DescribeOutput(output)
	}
	frame := postgres.Adapter{}.GetWireData(output)
	switch frameType, payload := postgres.OpenFrame(frame); frameType {
	case postgres.TypeBindComplete, postgres.TypeParameterDescription:
		if len(d.pending) > 0 && d.pending[0] != nil {
			d.current, d.pending = *d.pending[0], d.pending[1:]
		}
		d.columns, d.hasHeader = d.columnsByCommand[d.current.command], false
	case postgres.TypeReadyForQuery:
		if d.hasGreeted {
			d.pending = d.pending[slices.Index(d.pending, nil)+1:]
		}
		d.current, d.columns, d.hasGreeted = postgresRequest{}, nil, true
	case postgres.TypeRowDescription:
		d.columns, d.hasHeader = postgres.ParseRowDescription(frame), false
		if d.current.command != "" {
			d.columnsByCommand.Store(d.current.command, d.columns)
		}
	case postgres.TypeDataRow:
		return append(d.describeHeader(), newRow(KindOutput, readPostgresCells(payload, d.current.formats, d.columns))...)
	case postgres.TypeCommandComplete:
		parts := append(d.describeHeader(), Part{Kind: KindResult, Text: payload.ReadFinalString()})
		d.current, d.columns = postgresRequest{}, nil
		return parts
	case postgres.TypeCopyData:
		return describeBytes(KindOutput, payload.ReadRest())
	case postgres.TypeNotification:
		payload.ReadBytes(4) // The sender's PID.
		return newParts(KindResult, "notification on %s: %s", payload.ReadString(), payload.ReadString())
	case postgres.TypeError:
		return describeReport(KindError, postgres.ParseReport(frame))
	case postgres.TypeNotice:
		return describeReport(KindResult, postgres.ParseReport(frame))
	}
	return nil
}

func describeReport(kind string, report postgres.Report) []Part {
	return newParts(kind, "%s %s: %s", report.Severity, report.Code, strings.TrimSpace(report.Message+"\n"+report.Detail))
}

func (d *postgresDissector) describeHeader() []Part {
	if d.hasHeader || len(d.columns) == 0 {
		return nil
	}
	d.hasHeader = true
	var names []*string
	for _, column := range d.columns {
		names = append(names, &column.Name)
	}
	return newRow(KindColumns, names)
}

// readPostgresCells reads the values of a DataRow or a Bind.
func readPostgresCells(payload *sqlwire.Cursor, formats []byte, columns []postgres.Column) (cells []*string) {
	for index, count := 0, int(payload.ReadUint(2)); index < count && !payload.Failed; index++ {
		var column postgres.Column
		if index < len(columns) {
			column = columns[index]
		}
		// A single format applies to all values.
		isBinary := len(formats) > 0 && formats[min(2*index+1, len(formats)-1)] == 1
		switch value := postgres.ReadCell(payload); {
		case value == nil:
			cells = append(cells, nil)
		case isBinary:
			cells = append(cells, new(formatPostgresBinary(column.TypeOID, value)))
		default:
			cells = append(cells, new(string(value)))
		}
	}
	return cells
}

func formatPostgresBinary(typeOID int, value []byte) string {
	number, isFixed := int64(sqlwire.BigEndian.DecodeUint(value[:min(len(value), 8)])), len(value) > 0 && len(value) <= 8
	switch {
	case isFixed && slices.Contains([]int{oidSmallInt, postgres.OIDInt4, postgres.OIDInt8, postgres.OIDObjectID}, typeOID):
		return formatInteger(sqlwire.BigEndian, value, typeOID != postgres.OIDObjectID)
	case isFixed && (typeOID == oidFloat4 || typeOID == oidFloat8):
		return formatFloat(sqlwire.BigEndian, value)
	case isFixed && typeOID == oidBoolean:
		return strconv.FormatBool(number != 0)[:1]
	case isFixed && typeOID == oidDate:
		return time.Unix(postgresEpoch, 0).UTC().AddDate(0, 0, int(int32(number))).Format(time.DateOnly)
	case isFixed && (typeOID == oidTimestamp || typeOID == postgres.OIDTimestampTZ):
		return time.UnixMicro(1e6*postgresEpoch + number).UTC().Format("2006-01-02 15:04:05.999999")
	case typeOID == postgres.OIDUUID && len(value) == len(uuid.Nil):
		return uuid.UUID(value).String()
	case utf8.Valid(value) && !bytes.Contains(value, []byte{0}):
		return string(value)
	}
	return fmt.Sprintf(`\x%x`, value)
}
