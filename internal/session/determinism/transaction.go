package determinism

import (
	"regexp"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/postgres"
)

// transactionTime matches the values that PostgreSQL keeps constant within a transaction.
var transactionTime = regexp.MustCompile(`(?i)\b(now|current_time(stamp)?|localtime(stamp)?|transaction_timestamp|xact_start)\b`)

// TrackTransactionTime is given each output of a transcript, with its previous result. It reports
// whether a transaction that may have shown its start time is still open. A replay would begin it later.
func TrackTransactionTime(protocolName string, hasShownTime bool, output protocol.Message) bool {
	if protocolName != postgres.Name {
		return false
	}
	if output.Kind == postgres.KindFrame {
		const statusIdle = 'I'
		if frameType, payload := postgres.OpenFrame(output.Data); frameType == postgres.TypeReadyForQuery && payload.ReadUint(1) == statusIdle {
			return false
		}
	}
	return hasShownTime || transactionTime.MatchString(output.Command)
}
