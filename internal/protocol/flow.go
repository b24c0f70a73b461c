package protocol

// All channels share one ordered connection to a decoy, so each needs flow control of its
// own. These messages concern one leg: they are not delivered, logged or replayed.

// NewCredit returns the output with which a decoy asks to send more on channel, and
// also the input that grants one such request.
func NewCredit(channel uint32) Message {
	return Message{Channel: channel, Kind: KindCredit, Flags: OutOfBand}
}

// NewInputPause returns the output with which a decoy stops, or resumes, the input
// of a channel whose program does not read.
func NewInputPause(channel uint32, isPaused bool) Message {
	if isPaused {
		return Message{Channel: channel, Flags: OutOfBand}
	}
	return Message{Channel: channel, Flags: OutOfBand | Continue}
}

// NewBarrier returns the input that asks a sandbox to report when none of its programs
// is running, and also that report. It orders a replay after writes that print nothing.
func NewBarrier() Message { return Message{Kind: KindBarrier, Flags: OutOfBand} }

// IsFlowControl reports whether m is a result of NewCredit, NewBarrier or NewInputPause.
func (m Message) IsFlowControl() bool {
	return m.Kind == KindCredit || m.Kind == KindBarrier || m.Kind == KindNone && m.Has(OutOfBand)
}

// BacklogObserver is a Host that learns when FlowController.HasBacklog has become false.
type BacklogObserver interface {
	// HandleBacklogSent must not block.
	HandleBacklogSent()
}

// Buffered is a Conn that can hold much data in transit.
type Buffered interface {
	// GetBufferedSize returns the size of that data. It does not block.
	GetBufferedSize() int
}
