package postgres

import (
	"slices"
	"strings"

	"github.com/google/uuid"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/sqlwire"
)

// OIDs of data types.
const (
	OIDName        = 19
	OIDInt8        = 20
	OIDInt4        = 23
	OIDText        = 25
	OIDObjectID    = 26
	OIDTimestampTZ = 1184
	OIDNumeric     = 1700
	OIDUUID        = 2950
)

const (
	// nullSize is the size field of an absent value.
	nullSize = -1
	// maxColumnCount is the server's limit on a target list.
	maxColumnCount = 1664
	pidFunction    = "pg_backend_pid"
)

// Column is one entry of a RowDescription.
type Column struct {
	Name         string `json:"name"`
	TableOID     int    `json:"table_oid"`
	Number       int    `json:"number"`
	TypeOID      int    `json:"type_oid"`
	TypeSize     int    `json:"type_size"`
	TypeModifier int    `json:"type_modifier"`
	// Format is 0 for text and 1 for binary.
	Format int `json:"-"`
}

// EncodeRowDescription returns the RowDescription frame of columns.
func EncodeRowDescription(columns []Column) []byte {
	parts := [][]byte{EncodeInt(len(columns), 2)}
	for _, c := range columns {
		parts = append(parts, EncodeStrings(c.Name), EncodeInt(c.TableOID, 4), EncodeInt(c.Number, 2),
			EncodeInt(c.TypeOID, 4), EncodeInt(c.TypeSize, 2), EncodeInt(c.TypeModifier, 4), EncodeInt(c.Format, 2))
	}
	return EncodeFrame(TypeRowDescription, parts...)
}

// ParseRowDescription returns the columns of a RowDescription frame.
func ParseRowDescription(frame []byte) []Column {
	_, c := OpenFrame(frame)
	var columns []Column
	for count := min(c.ReadUint(2), maxColumnCount); count > 0 && c.HasMore(); count-- {
		columns = append(columns, Column{
			Name: c.ReadString(), TableOID: int(c.ReadUint(4)), Number: int(c.ReadUint(2)), TypeOID: int(c.ReadUint(4)),
			TypeSize: int(int16(c.ReadUint(2))), TypeModifier: int(int32(c.ReadUint(4))), Format: int(c.ReadUint(2)),
		})
	}
	return columns
}

// NewRow returns the DataRow output for cells, which has nil for NULL.
func NewRow(columns []Column, cells [][]byte) protocol.Message {
	parts := [][]byte{EncodeInt(len(cells), 2)}
	for _, cell := range cells {
		parts = append(parts, encodeCell(cell))
	}
	row := protocol.Message{Kind: KindFrame, Data: EncodeFrame(TypeDataRow, parts...)}
	appendClasses(&row, classifyColumns(columns, ""))
	return row
}

func appendClasses(row *protocol.Message, classes []columnClass) {
	if classes != nil && row.Kind == KindFrame {
		row.Kind, row.Data = KindClassifiedRow, append(row.Data, classes...)
	}
}

// encodeCell returns value with its size field. A nil value is NULL.
func encodeCell(value []byte) []byte {
	if value == nil {
		return EncodeInt(nullSize, 4)
	}
	return append(EncodeInt(len(value), 4), value...)
}

// ReadCell returns the next value of a DataRow or Bind, which is nil for NULL.
func ReadCell(cursor *sqlwire.Cursor) []byte {
	size := int(int32(cursor.ReadUint(4)))
	if size == nullSize {
		return nil
	}
	return cursor.ReadBytes(size)
}

// columnClass says which identifier a column holds. Classes are stored in the
// capture log: never renumber one.
type columnClass = byte

const (
	classPlain columnClass = iota
	classBackendPID
	classOID
	classUUID
)

// classifyColumns returns nil if no column holds an identifier.
func classifyColumns(columns []Column, pidAlias string) []columnClass {
	const firstUserOID = 16384
	classes := make([]columnClass, len(columns))
	for index, column := range columns {
		switch {
		case column.TableOID < firstUserOID && (column.Name == pidFunction || column.Name == "pid" || pidAlias != "" && strings.EqualFold(column.Name, pidAlias)):
			classes[index] = classBackendPID
		case column.TypeOID == OIDObjectID:
			classes[index] = classOID
		case column.TypeOID == OIDUUID:
			classes[index] = classUUID
		}
	}
	if !slices.ContainsFunc(classes, func(class columnClass) bool { return class != classPlain }) {
		return nil
	}
	return classes
}

// editCells passes each value of a DataRow or Bind, except NULL, through edit.
func editCells(e *sqlwire.Editor, edit func(index int, value []byte) []byte) {
	for index, count := 0, int(e.ReadUint(2)); index < count && !e.Failed; index++ {
		start := e.Offset
		if value := ReadCell(&e.Cursor); value != nil {
			if edited := edit(index, value); !slices.Equal(edited, value) {
				e.Substitute(start, encodeCell(append([]byte{}, edited...)))
			}
		}
	}
}

func editRow(e *sqlwire.Editor, classes []columnClass) {
	editCells(e, func(index int, value []byte) []byte {
		class := classPlain
		if index < len(classes) {
			class = classes[index]
		}
		switch {
		case class == classBackendPID:
			return presentInteger(e, value, valueBackendPID)
		case class == classOID:
			return presentInteger(e, value, valueOID)
		case class == classUUID && len(value) == len(uuid.Nil):
			return presentBinaryUUID(e, value)
		default:
			return e.Present(value, protocol.ValueText)
		}
	})
}

// presentInteger presents an int4 as name and as text. Its format is evident:
// a binary value below 2^29 starts with a control character.
func presentInteger(e *sqlwire.Editor, value []byte, name string) []byte {
	if len(value) == 4 && value[0] < ' ' {
		return e.PresentUint(value, name, protocol.ValueText)
	}
	return e.Present(value, name, protocol.ValueText)
}

func presentBinaryUUID(e *sqlwire.Editor, value []byte) []byte {
	replacement, err := uuid.ParseBytes(e.Present([]byte(uuid.UUID(value).String()), protocol.ValueText))
	if err != nil {
		return value
	}
	return replacement[:]
}
