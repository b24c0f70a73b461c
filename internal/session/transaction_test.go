package session

import "decoysplice/internal/protocol"

func (*harness) TrackTransactionTime(bool, protocol.Message) bool { return false }
