package event

import "time"

// Retraction tells a follower of the log that later records have voided an event, a command
// or an upload that it has read. It is derived from the log, and never stored there.
type Retraction struct {
	Time time.Time
	// Sequence and Epoch are those of the void record.
	Sequence uint64
	Epoch    uint16
	// Event is nil for a Command, and if IsUpload is true.
	Event    Event
	Command  string
	IsUpload bool
}

// EventName implements Event.
func (Retraction) EventName() string { return "retraction" }
