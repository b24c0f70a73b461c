package cli

import (
	"sync"
	"time"

	"decoysplice/internal/node/agent/spool"
	"decoysplice/internal/protocol/event"
)

const (
	// lossDelay is how long the counts of dropped events collect before their event.
	lossDelay = time.Second
	// lossOriginLimit bounds the origins whose counts wait for room in the spool.
	lossOriginLimit = 1 << 16
)

// activityLog adds the programs and files of full machines to an agent's stream, and
// counts those for which the spool has no room.
type activityLog struct {
	spool *spool.Spool
	// sizeLimit is that of the spool. The contents of files may fill half of it, and other
	// activity three quarters, which leaves the rest to egress events and counts.
	sizeLimit int64

	mutex  sync.Mutex
	losses map[event.Origin]event.ActivityLoss
	// lacksContent holds the origins whose current file has lost a chunk.
	lacksContent map[event.Origin]bool
}

func newActivityLog(events *spool.Spool, sizeLimit int64) *activityLog {
	return &activityLog{spool: events, sizeLimit: sizeLimit, losses: map[event.Origin]event.ActivityLoss{}, lacksContent: map[event.Origin]bool{}}
}

func (l *activityLog) appendActivity(activity event.Activity) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	origin := activity.GetOrigin()
	origin.Report = event.ReportID{}
	loss := event.ActivityLoss{Origin: origin}
	switch details := activity.(type) {
	case event.FileData:
		if !l.spool.AppendEvent(details, l.sizeLimit/2) && len(l.lacksContent) < lossOriginLimit {
			l.lacksContent[origin] = true
		}
		return
	case event.FileChange:
		if l.lacksContent[origin] && details.Omission == "" {
			details.SHA256, details.Omission = "", "the agent's spool was full"
		}
		delete(l.lacksContent, origin)
		activity, loss.FileCount = details, 1
	case event.Program:
		loss.ProgramCount = 1
	case event.ActivityLoss:
		loss.ProgramCount, loss.FileCount = details.ProgramCount, details.FileCount
	}
	if !l.spool.AppendEvent(activity, l.sizeLimit/4*3) {
		l.countLossLocked(loss)
	}
}

func (l *activityLog) countLossLocked(loss event.ActivityLoss) {
	if len(l.losses) == 0 {
		time.AfterFunc(lossDelay, l.appendLosses)
	}
	if earlier, isCounted := l.losses[loss.Origin]; isCounted || len(l.losses) < lossOriginLimit {
		loss.ProgramCount, loss.FileCount = loss.ProgramCount+earlier.ProgramCount, loss.FileCount+earlier.FileCount
		l.losses[loss.Origin] = loss
	}
}

func (l *activityLog) appendLosses() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	losses := l.losses
	l.losses = map[event.Origin]event.ActivityLoss{}
	for _, loss := range losses {
		if !l.spool.AppendEvent(loss, l.sizeLimit) {
			l.countLossLocked(loss)
		}
	}
}
