package event

import "time"

// Retraction tells a follower of the log that a takeover or handoff has voided an event
// or a command that it has read. It is derived from the log, and never stored there.
type Retraction struct {
	Time time.Time
	// Sequence and Epoch are those of the void record.
	Sequence uint64
	Epoch    uint16
	// Event is nil for a Command.
	Event   Event
	Command string
}

// EventName implements Event.
func (Retraction) EventName() string { return "retraction" }
