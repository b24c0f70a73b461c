package audit

import (
	"sync"
	"time"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
)

// CommandTracker attributes the events of a slot to its latest command, until the slot
// gets a second session. Its zero value is ready, and it is safe for concurrent use.
type CommandTracker struct {
	mutex                 sync.Mutex
	sessionCount          int
	latest                event.CommandID
	startTime, outputTime time.Time
}

// TrackSession returns conn, a new session of the slot, with its commands counted.
func (t *CommandTracker) TrackSession(conn protocol.Conn, binding protocol.Binding) protocol.Conn {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.sessionCount++
	t.latest.Leg = binding.Leg
	return trackedConn{Conn: conn, tracker: t}
}

// findCommand returns the latest command if that precedes eventTime, or else the zero value. t may be nil.
func (t *CommandTracker) findCommand(eventTime time.Time) event.CommandID {
	if t == nil {
		return event.CommandID{}
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.sessionCount > 1 || t.latest.Number == 0 || eventTime.Before(t.startTime) {
		return event.CommandID{}
	}
	return t.latest
}

func (t *CommandTracker) beginCommand() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.latest.Number++
	// The previous command may have created a file in the same tick of the file clock.
	if t.startTime = GetFileClock(); t.startTime.Before(t.outputTime) {
		t.startTime = t.outputTime
	}
}

type trackedConn struct {
	protocol.Conn
	tracker *CommandTracker
}

func (c trackedConn) Write(inputs ...protocol.Message) error {
	for _, input := range inputs {
		if input.Has(protocol.Submit) {
			c.tracker.beginCommand()
		}
	}
	return c.Conn.Write(inputs...)
}

func (c trackedConn) Read() (protocol.Message, error) {
	output, err := c.Conn.Read()
	c.tracker.mutex.Lock()
	defer c.tracker.mutex.Unlock()
	c.tracker.outputTime = time.Now()
	return output, err
}
