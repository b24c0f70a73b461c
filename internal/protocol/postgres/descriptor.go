package postgres

import (
	"regexp"

	"decoysplice/internal/base/snapshot"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/sqlwire"
)

func init() { snapshot.Register(Adapter{}) }

// Descriptor describes PostgreSQL.
var Descriptor = sqlwire.CompleteDescriptor(hasCompleteCommand, protocol.Descriptor{
	Name:                 Name,
	NewAdapter:           func() protocol.Adapter { return Adapter{} },
	TrackTransactionTime: trackTransactionTime,
	BuildSubstitutes:     protocol.SubstituteData(buildFailingRequest),
	IsSubstituteError: func(output protocol.Message) bool {
		frameType, _ := OpenFrame(output.Data)
		return output.Kind == KindFrame && frameType == TypeError
	},
})

func hasCompleteCommand(input protocol.Message) bool {
	frameType, _ := OpenFrame(input.Data)
	return input.Kind != KindFrame || frameType != TypeFunctionCall
}

// transactionTime matches the values that PostgreSQL keeps constant within a transaction.
var transactionTime = regexp.MustCompile(`(?i)\b(now|current_time(stamp)?|localtime(stamp)?|transaction_timestamp|xact_start)\b`)

func trackTransactionTime(hasShownTime bool, output protocol.Message) bool {
	if output.Kind == KindFrame {
		const statusIdle = 'I'
		if frameType, payload := OpenFrame(output.Data); frameType == TypeReadyForQuery && payload.ReadUint(1) == statusIdle {
			return false
		}
	}
	return hasShownTime || transactionTime.MatchString(output.Command)
}

// buildFailingRequest aborts an open transaction. In the extended protocol, the server then skips to the Sync.
func buildFailingRequest(refused protocol.Message) []byte {
	const invalidStatement = "X-"
	if refused.Kind != KindFrame {
		return nil
	}
	switch frameType, _ := OpenFrame(refused.Data); frameType {
	case TypeQuery:
		return NewQuery(invalidStatement).Data
	case TypeParse, TypeBind, TypeDescribe, TypeExecute:
		return EncodeFrame(TypeParse, EncodeStrings(invalidStatement, invalidStatement), EncodeInt(0, 2))
	default:
		return nil
	}
}
