package proxy

import (
	"decoysplice/internal/protocol"
	"decoysplice/internal/session/determinism"
)

func (p *policy) TrackTransactionTime(hasShownTime bool, output protocol.Message) bool {
	return determinism.TrackTransactionTime(p.binding.Protocol, hasShownTime, output)
}
