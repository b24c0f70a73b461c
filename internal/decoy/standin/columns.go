package standin

import (
	"decoysplice/internal/decoy/standin/journal"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/mysql"
	"decoysplice/internal/protocol/postgres"
)

// describeColumns returns the part of journal.Exchange.Columns in output. It has
// the properties that the protocol's client library exposes.
func describeColumns(protocolName string, output protocol.Message) (description string) {
	const notNullFlag = 1
	switch {
	case protocolName == "mysql" && output.Kind == mysql.KindColumn:
		column := mysql.ReadColumn(mysql.OpenPacket(output.Data))
		return journal.FormatColumn(column.Name, column.Flags&notNullFlag == 0)
	case protocolName == "postgres" && output.Kind == postgres.KindFrame && len(output.Data) > 0 && output.Data[0] == postgres.TypeRowDescription:
		for _, column := range postgres.ParseRowDescription(output.Data) {
			description += journal.FormatColumn(column.Name, column.TypeOID, column.TypeSize, column.TypeModifier)
		}
	}
	return description
}
