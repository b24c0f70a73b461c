package simulator

import "decoysplice/internal/protocol"

// IsExternal is false, since each simulated host detects its own hangs.
func (policy) IsExternal(string) bool { return false }

func (policy) FindCancel(protocol.Message) (protocol.Message, bool) { return protocol.Message{}, false }

func (policy) TrackTransactionTime(bool, protocol.Message) bool { return false }

func (policy) IsInterruption(protocol.Message) bool { return false }
