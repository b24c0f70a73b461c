package dissect

import (
	"cmp"
	"fmt"
	"strings"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/mysql"
	"decoysplice/internal/protocol/sqlwire"
)

// Column types with a binary format of their own, and the flags of unsigned ones.
const (
	mysqlFloat, mysqlDouble, mysqlTimestamp, mysqlDate, mysqlTime = 0x04, 0x05, 0x07, 0x0a, 0x0b
	mysqlUnsignedColumn, mysqlUnsignedParameter                   = 0x20, 0x80
)

type mysqlDissector struct {
	plainDissector
	statements sqlwire.Cache[uint64, *mysqlStatement]
	// pending holds the statement of each command without a reply, or nil if it has none.
	pending []*mysqlStatement
	// current is the statement that is being answered.
	current *mysqlStatement
	// isInsideReply is true from the first packet of a reply up to its last, and
	// isInsideResult from a column count up to the end of its rows.
	isInsideReply, isInsideResult bool
	isPreparing, hasHeader        bool
	lastKind                      protocol.Kind
	rowCount                      int
}

type mysqlStatement struct {
	columns []mysql.Column
	// parameters has the types of the latest execution that named them.
	parameters []mysql.Column
}

func (d *mysqlDissector) DescribeInput(input protocol.Message) []Part {
	payload, parts := mysql.OpenPacket(input.Data), d.plainDissector.DescribeInput(input)
	if input.Kind == mysql.KindUpload {
		return describeBytes(KindData, payload.ReadRest())
	}
	var statement *mysqlStatement
	switch code := payload.ReadUint(1); {
	case input.Kind != mysql.KindCommand && input.Kind != sqlwire.KindFirstFragment:
	case code == mysql.CommandQuit && payload.IsComplete():
		parts = newParts(KindInput, "quit")
	case code == mysql.CommandPing && payload.IsComplete():
		parts = newParts(KindInput, "%s", cmp.Or(input.Command, "ping"))
	case code == mysql.CommandCloseStatement && len(payload.PeekRest()) == 4:
		parts = nil
	case code == mysql.CommandExecute || code == mysql.CommandBulkExecute || code == mysql.CommandFetch:
		statement = d.statements[payload.ReadUint(4)]
		arguments := describeBytes(KindData, payload.PeekRest())
		if statement != nil && code == mysql.CommandExecute {
			values := statement.readParameters(payload)
			if payload.IsComplete() {
				arguments = describeParameters(values)
			}
		}
		parts = append([]Part{{Kind: KindInput, Text: input.Command}}, arguments...)
	}
	if input.Has(protocol.Submit) && len(d.pending) < maxPendingCount {
		d.pending = append(d.pending, statement)
	}
	return parts
}

func (s *mysqlStatement) readParameters(payload *sqlwire.Cursor) []*string {
	payload.ReadBytes(5) // The flags and the iteration count.
	nullBitmap := payload.ReadBytes((len(s.parameters) + 7) / 8)
	hasTypes := len(s.parameters) > 0 && payload.ReadUint(1) == 1
	for index := 0; hasTypes && index < len(s.parameters) && !payload.Failed; index++ {
		s.parameters[index] = mysql.Column{Type: int(payload.ReadUint(1)), Flags: int(payload.ReadUint(1)) / mysqlUnsignedParameter * mysqlUnsignedColumn}
	}
	return readBinaryCells(payload, s.parameters, nullBitmap, 0)
}

func (d *mysqlDissector) DescribeOutput(output protocol.Message) (parts []Part) {
	if output.Kind == mysql.KindGreeting || output.Kind == mysql.KindLoginOK {
		return nil
	}
	if !d.isInsideReply {
		d.current, d.isInsideResult, d.isPreparing = &mysqlStatement{}, false, false
		if len(d.pending) > 0 {
			d.current, d.pending = cmp.Or(d.pending[0], d.current), d.pending[1:]
		}
	}
	parts = d.describePacket(output, mysql.OpenPacket(output.Data))
	d.isInsideReply, d.lastKind = !output.Has(protocol.End), output.Kind
	return parts
}

func (d *mysqlDissector) describePacket(output protocol.Message, payload *sqlwire.Cursor) []Part {
	switch output.Kind {
	case mysql.KindError:
		failure := mysql.ParseError(output.Data)
		return newParts(KindError, "ERROR %d (%s): %s", failure.Code, failure.State, failure.Message)
	case mysql.KindFileRequest:
		payload.ReadBytes(1)
		return newParts(KindResult, "request for the client's file %s", payload.ReadRest())
	case mysql.KindPrepared:
		_, id, _, parameterCount := payload.ReadUint(1), payload.ReadUint(4), payload.ReadUint(2), payload.ReadUint(2)
		d.current, d.isPreparing = &mysqlStatement{parameters: make([]mysql.Column, min(parameterCount, maxPendingCount))}, true
		d.statements.Store(id, d.current)
	case mysql.KindColumn:
		if d.lastKind != mysql.KindColumn {
			d.current.columns = nil
		}
		d.current.columns = append(d.current.columns[:min(len(d.current.columns), maxPendingCount)], mysql.ReadColumn(payload))
	case mysql.KindTextRow, mysql.KindBinaryRow:
		d.rowCount++
		return append(d.describeHeader(), newRow(KindOutput, d.readRow(output.Kind, payload))...)
	case mysql.KindControl:
		return d.describeControl(output, payload)
	default:
		return d.plainDissector.DescribeOutput(output)
	}
	return nil
}

func (d *mysqlDissector) describeControl(output protocol.Message, payload *sqlwire.Cursor) []Part {
	const eofSize = 5
	switch marker := payload.ReadUint(1); {
	case d.isPreparing || marker == mysql.MarkerError:
	case marker == mysql.MarkerOK:
		return newParts(KindResult, "OK, rows affected: %d", readMySQLLength(payload))
	case marker == mysql.MarkerEOF:
		endsColumns := d.lastKind == mysql.KindColumn && len(payload.Data) == eofSize || d.rowCount == 0 && !output.Has(protocol.End)
		if d.isInsideResult && !endsColumns {
			d.isInsideResult = false
			return append(d.describeHeader(), newParts(KindResult, "rows in set: %d", d.rowCount)...)
		}
	case output.Has(protocol.End):
		return describeBytes(KindOutput, payload.Data)
	default:
		d.isInsideResult, d.hasHeader, d.rowCount = true, false, 0
	}
	return nil
}

func readMySQLLength(payload *sqlwire.Cursor) uint64 {
	first := payload.ReadUint(1)
	if size, ok := map[uint64]int{0xfc: 2, 0xfd: 3, 0xfe: 8}[first]; ok {
		return payload.ReadUint(size)
	}
	return first
}

func (d *mysqlDissector) describeHeader() []Part {
	if d.hasHeader {
		return nil
	}
	d.hasHeader = true
	var names []*string
	for _, column := range d.current.columns {
		names = append(names, &column.Name)
	}
	return newRow(KindColumns, names)
}

func (d *mysqlDissector) readRow(kind protocol.Kind, payload *sqlwire.Cursor) (cells []*string) {
	if kind == mysql.KindBinaryRow {
		payload.ReadBytes(1)
		nullBitmap := payload.ReadBytes((len(d.current.columns) + mysql.NullBitOffset + 7) / 8)
		cells = readBinaryCells(payload, d.current.columns, nullBitmap, mysql.NullBitOffset)
	}
	for kind == mysql.KindTextRow && payload.HasMore() {
		var cell *string
		if value := mysql.ReadCell(payload); value != nil {
			cell = new(string(value))
		}
		cells = append(cells, cell)
	}
	if !payload.IsComplete() {
		return []*string{new(FormatBytes(payload.Data))}
	}
	return cells
}

func readBinaryCells(payload *sqlwire.Cursor, columns []mysql.Column, nullBitmap []byte, firstBit int) (cells []*string) {
	for index, column := range columns {
		switch bit := firstBit + index; {
		case payload.Failed:
			return cells
		case nullBitmap[bit/8]>>(bit%8)&1 != 0:
			cells = append(cells, nil)
		default:
			cells = append(cells, new(readBinaryCell(payload, column)))
		}
	}
	return cells
}

func readBinaryCell(payload *sqlwire.Cursor, column mysql.Column) string {
	size := column.GetBinarySize()
	if column.Type == mysqlFloat || column.Type == mysqlDouble {
		return formatFloat(sqlwire.LittleEndian, payload.ReadBytes(size))
	}
	if size > 0 {
		return formatInteger(sqlwire.LittleEndian, payload.ReadBytes(size), column.Flags&mysqlUnsignedColumn == 0)
	}
	// Trailing fields that are zero are omitted, and the cursor reads them as zero.
	fields := sqlwire.Cursor{Data: mysql.ReadCell(payload), Order: sqlwire.LittleEndian}
	var prefix string
	switch column.Type {
	case mysqlDate, mysqlTimestamp, mysql.TypeDateTime:
		prefix = fmt.Sprintf("%04d-%02d-%02d", fields.ReadUint(2), fields.ReadUint(1), fields.ReadUint(1))
	case mysqlTime:
		prefix = fmt.Sprintf("%s%d", strings.Repeat("-", int(fields.ReadUint(1)&1)), fields.ReadUint(4))
	default:
		return string(fields.Data)
	}
	if column.Type == mysqlDate {
		return prefix
	}
	return strings.TrimSuffix(fmt.Sprintf("%s %02d:%02d:%02d.%06d", prefix, fields.ReadUint(1), fields.ReadUint(1), fields.ReadUint(1), fields.ReadUint(4)), ".000000")
}
