package cli

import (
	"log/slog"
	"sync/atomic"
	"time"

	"decoysplice/internal/protocol/event"
)

// activityLog adds the programs and files of full machines to an agent's stream.
type activityLog struct {
	egressLog
	isStalled atomic.Bool
}

// appendActivity leaves half of the backlog to egress events. It waits for the capture
// nodes once, and then drops events until they take some.
func (l *activityLog) appendActivity(activity event.Activity) {
	const timeout, pollInterval = 10 * time.Second, 10 * time.Millisecond
	for startTime := time.Now(); l.writer.GetStatistics().BacklogBytes >= egressBacklogLimit/2; time.Sleep(pollInterval) {
		if time.Since(startTime) > timeout {
			slog.Warn("programs and files are not logged until the capture nodes take events again")
			l.isStalled.Store(true)
		}
		if l.isStalled.Load() {
			return
		}
	}
	l.isStalled.Store(false)
	l.stream.AppendEvent(activity)
}
