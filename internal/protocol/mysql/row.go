package mysql

import (
	"bytes"
	"slices"
	"strings"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/sqlwire"
)

// Column types.
const (
	typeTiny       = 0x01
	typeShort      = 0x02
	TypeLong       = 0x03
	typeFloat      = 0x04
	typeDouble     = 0x05
	TypeNull       = 0x06
	TypeLongLong   = 0x08
	typeInt24      = 0x09
	TypeDateTime   = 0x0c
	typeYear       = 0x0d
	TypeNewDecimal = 0xf6
	TypeLongBlob   = 0xfb
	TypeBlob       = 0xfc
	TypeVarString  = 0xfd
	TypeString     = 0xfe
)

// columnTailSize is the size of the fixed fields that end a column definition.
const columnTailSize = 12

// Column is a column definition.
type Column struct {
	Schema        string `json:"schema,omitempty"`
	Table         string `json:"table,omitempty"`
	OriginalTable string `json:"original_table,omitempty"`
	Name          string `json:"name"`
	OriginalName  string `json:"original_name,omitempty"`
	Collation     int    `json:"collation"`
	Length        int    `json:"length"`
	Type          int    `json:"type"`
	Flags         int    `json:"flags"`
	Decimals      int    `json:"decimals"`
	// TypeName is MariaDB's extended metadata, which ReadColumn omits.
	TypeName string `json:"-"`
}

// EncodePayload returns the payload of the column's packet.
func (c Column) EncodePayload(capabilities Capabilities) []byte {
	names := EncodeStrings("def", c.Schema, c.Table, c.OriginalTable, c.Name, c.OriginalName)
	if capabilities.Has(CapabilityExtendedMetadata) {
		var metadata []byte
		if c.TypeName != "" {
			metadata = append([]byte{0}, EncodeStrings(c.TypeName)...)
		}
		names = append(names, EncodeStrings(string(metadata))...)
	}
	return slices.Concat(names, []byte{columnTailSize}, EncodeInt(c.Collation, 2), EncodeInt(c.Length, 4),
		EncodeInt(c.Type, 1), EncodeInt(c.Flags, 2), EncodeInt(c.Decimals, 1), make([]byte, 2))
}

// ReadColumn decodes the payload of a column's packet.
func ReadColumn(payload *sqlwire.Cursor) Column {
	readString := func() string { return string(ReadCell(payload)) }
	readInt := func(size int) int { return int(payload.ReadUint(size)) }
	readString() // The catalog.
	c := Column{Schema: readString(), Table: readString(), OriginalTable: readString(), Name: readString(), OriginalName: readString()}
	payload.ReadBytes(len(payload.PeekRest()) - columnTailSize)
	c.Collation, c.Length, c.Type, c.Flags, c.Decimals = readInt(2), readInt(4), readInt(1), readInt(2), readInt(1)
	return c
}

// GetBinarySize returns the size of the column's values in a binary row, or 0
// if they are length-encoded.
func (c Column) GetBinarySize() int {
	switch c.Type {
	case typeTiny:
		return 1
	case typeShort, typeYear:
		return 2
	case TypeLong, typeInt24, typeFloat:
		return 4
	case TypeLongLong, typeDouble:
		return 8
	default:
		return 0
	}
}

// columnClass is what the stateless codec needs to know about a column. Classes
// are stored in the capture log: never renumber a bit.
type columnClass = byte

const (
	classBinarySizeMask columnClass = 0x0f
	classConnectionID   columnClass = 0x10
)

func classifyColumn(column Column, idColumnName string) columnClass {
	class := columnClass(column.GetBinarySize())
	if strings.Contains(strings.ToLower(column.Name), idFunction+"()") || idColumnName != "" && strings.EqualFold(column.Name, idColumnName) {
		class |= classConnectionID
	}
	return class
}

// NewRow returns the output of kind for the packet of a row with columns.
func NewRow(kind protocol.Kind, packet []byte, columns []Column) protocol.Message {
	for _, column := range columns {
		packet = append(packet, classifyColumn(column, ""))
	}
	return protocol.Message{Kind: kind, Data: packet}
}

var (
	textNames = []string{protocol.ValueText}
	idNames   = []string{valueConnectionID, protocol.ValueText}
)

func getValueNames(classes []columnClass, index int) []string {
	if index < len(classes) && classes[index]&classConnectionID != 0 {
		return idNames
	}
	return textNames
}

func editCell(e *sqlwire.Editor, names ...string) {
	start := e.Offset
	if value := ReadCell(&e.Cursor); value != nil {
		if edited := e.Present(value, names...); !bytes.Equal(edited, value) {
			e.Substitute(start, EncodeStrings(string(edited)))
		}
	}
}

func editTextRow(e *sqlwire.Editor, classes []columnClass) {
	for index := 0; e.HasMore(); index++ {
		editCell(e, getValueNames(classes, index)...)
	}
}

// NullBitOffset is the index of the first column's bit in a binary row's bitmap.
const NullBitOffset = 2

func editBinaryRow(e *sqlwire.Editor, classes []columnClass) {
	e.ReadBytes(1)
	nullBitmap := e.ReadBytes((len(classes) + NullBitOffset + 7) / 8)
	for index, class := range classes {
		switch bit, size := index+NullBitOffset, int(class&classBinarySizeMask); {
		case e.Failed || size > 8:
			return
		case nullBitmap[bit/8]>>(bit%8)&1 != 0:
		case size > 0:
			e.EditUint(size, getValueNames(classes, index)...)
		default:
			editCell(e, getValueNames(classes, index)...)
		}
	}
}
