package mysql

import (
	"slices"

	"decoysplice/internal/base/snapshot"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/sqlwire"
)

func init() { snapshot.Register(Adapter{}) }

// Descriptor describes MySQL.
var Descriptor = sqlwire.CompleteDescriptor(hasCompleteCommand, protocol.Descriptor{
	Name:             Name,
	NewAdapter:       func() protocol.Adapter { return Adapter{} },
	BuildSubstitutes: protocol.SubstituteData(buildFailingRequest),
})

func hasCompleteCommand(input protocol.Message) bool {
	const commandStatistics, commandSetOption = 0x09, 0x1b
	return input.Kind != KindCommand || slices.Contains([]uint64{
		CommandQuit, CommandInitDatabase, CommandQuery, CommandFieldList, commandStatistics, CommandProcessInfo,
		CommandPing, CommandChangeUser, CommandPrepare, CommandExecute, CommandSendLongData, CommandCloseStatement,
		CommandResetStatement, commandSetOption, CommandFetch, CommandResetConnection, CommandBulkExecute,
	}, OpenPacket(input.Data).ReadUint(1))
}

// buildFailingRequest returns a query with the reply and the diagnostics of the emulator's refusal.
func buildFailingRequest(refused protocol.Message) []byte {
	if refused.Kind != KindCommand {
		return nil
	}
	return NewQuery(`SIGNAL SQLSTATE 'HY000' SET MYSQL_ERRNO = 1041, MESSAGE_TEXT = 'Out of memory.'`).Data
}
