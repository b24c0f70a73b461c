// Package dissect turns the messages of databases, mail and industrial protocols
// into what an analyst reads. It trusts neither direction: a message that it cannot
// decode is shown as its bytes.
package dissect

import (
	"fmt"
	"math"
	"strconv"
	"strings"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/modbus"
	"decoysplice/internal/protocol/mysql"
	"decoysplice/internal/protocol/postgres"
	"decoysplice/internal/protocol/s7comm"
	"decoysplice/internal/protocol/shell"
	"decoysplice/internal/protocol/smtp"
	"decoysplice/internal/protocol/sqlwire"
	"decoysplice/internal/protocol/wire"
)

// Values of Part.Kind.
const (
	KindInput  = "input"
	KindOutput = "output"
	// KindData is input that is no command, such as a mail or the rows of a bulk load.
	KindData = "data"
	// KindDecoded repeats KindData without its transfer encoding.
	KindDecoded = "decoded"
	// KindColumns names the Cells of the KindOutput parts that follow.
	KindColumns = "columns"
	// KindResult and KindError end a command.
	KindResult = "result"
	KindError  = "error"
)

// Part is one line or block of a transcript. Its strings are not escaped.
type Part struct {
	Kind string `json:"kind"`
	Text string `json:"text"`
	// Cells holds the values of a database row, with nil for NULL.
	Cells []*string `json:"cells,omitempty"`
}

// Dissector takes the messages of one session in order.
type Dissector interface {
	DescribeInput(protocol.Message) []Part
	DescribeOutput(protocol.Message) []Part
	// FlushParts returns what waits for further input.
	FlushParts() []Part
}

// constructors is the registry of dissectors, by protocol name.
var constructors = map[string]func() Dissector{
	shell.Protocol: func() Dissector { return &sshDissector{} },
	postgres.Name: func() Dissector {
		return &postgresDissector{columnsByCommand: sqlwire.Cache[string, []postgres.Column]{}}
	},
	mysql.Name: func() Dissector {
		return &mysqlDissector{statements: sqlwire.Cache[uint64, *mysqlStatement]{}, current: &mysqlStatement{}}
	},
	smtp.Name:   func() Dissector { return &smtpDissector{} },
	modbus.Name: func() Dissector { return modbusDissector{} },
	s7comm.Name: func() Dissector { return &s7Dissector{} },
}

// New returns the dissector for the protocol with that name.
func New(protocolName string) Dissector {
	if construct := constructors[protocolName]; construct != nil {
		return construct()
	}
	return plainDissector{}
}

// FormatBytes returns data itself if it is mostly text, and otherwise in hexadecimal.
func FormatBytes(data []byte) string {
	if !wire.IsMostlyBinary(data) {
		return string(data)
	}
	return fmt.Sprintf("%x (%d bytes)", data, len(data))
}

func newParts(kind, format string, arguments ...any) []Part {
	return []Part{{Kind: kind, Text: fmt.Sprintf(format, arguments...)}}
}

func describeBytes(kind string, data []byte) []Part {
	return []Part{{Kind: kind, Text: FormatBytes(data)}}
}

func newRow(kind string, cells []*string) []Part {
	return []Part{{Kind: kind, Text: JoinCells(cells, "\t", "NULL", strings.Clone), Cells: cells}}
}

// JoinCells returns the cells after format, with null in place of each NULL.
func JoinCells(cells []*string, separator, null string, format func(string) string) string {
	texts := make([]string, len(cells))
	for index, cell := range cells {
		texts[index] = null
		if cell != nil {
			texts[index] = format(*cell)
		}
	}
	return strings.Join(texts, separator)
}

// describeParameters shows the values of a prepared statement as SQL literals.
func describeParameters(values []*string) []Part {
	if len(values) == 0 {
		return nil
	}
	return newParts(KindData, "parameters: %s", JoinCells(values, ", ", "NULL", func(value string) string {
		return "'" + strings.ReplaceAll(value, "'", "''") + "'"
	}))
}

// formatInteger takes a value of 1 to 8 bytes.
func formatInteger(order sqlwire.ByteOrder, value []byte, isSigned bool) string {
	if !isSigned {
		return strconv.FormatUint(order.DecodeUint(value), 10)
	}
	shift := 64 - 8*len(value)
	return strconv.FormatInt(int64(order.DecodeUint(value))<<shift>>shift, 10)
}

// formatFloat takes a value of 4 or 8 bytes.
func formatFloat(order sqlwire.ByteOrder, value []byte) string {
	if len(value) == 4 {
		return fmt.Sprint(math.Float32frombits(uint32(order.DecodeUint(value))))
	}
	return fmt.Sprint(math.Float64frombits(order.DecodeUint(value)))
}

// plainDissector shows commands, and the bytes of all other messages.
type plainDissector struct{}

func (plainDissector) DescribeInput(input protocol.Message) []Part {
	if input.Command != "" {
		return []Part{{Kind: KindInput, Text: input.Command}}
	}
	if input.Kind == protocol.KindRaw {
		return describeBytes(KindInput, input.Data)
	}
	return describeBytes(KindData, input.Data)
}

func (plainDissector) DescribeOutput(output protocol.Message) []Part {
	return describeBytes(KindOutput, output.Data)
}

func (plainDissector) FlushParts() []Part { return nil }
