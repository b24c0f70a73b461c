package shell

import (
	"time"

	"decoysplice/internal/protocol"
)

// InputPauseTime is how long one pause lasts. A decoy repeats it, so no pause
// outlives the decoy or the proxy that knew of it.
const InputPauseTime = 2 * time.Second

// NewInputPause returns the output with which a decoy stops, or resumes, the window
// grants of a channel whose program does not read. Other channels then keep their input.
func NewInputPause(channel uint32, isPaused bool) protocol.Message {
	if isPaused {
		return protocol.Message{Channel: channel, Flags: protocol.OutOfBand}
	}
	return protocol.Message{Channel: channel, Flags: protocol.OutOfBand | protocol.Continue}
}

// ParseInputPause reports whether output is a result of NewInputPause.
func ParseInputPause(output protocol.Message) (isPaused, ok bool) {
	return !output.Has(protocol.Continue), output.Kind == protocol.KindNone && output.Has(protocol.OutOfBand)
}
