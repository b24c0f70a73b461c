package agent

import (
	"time"

	"decoysplice/internal/link"
)

// A job that no proxy confirms is repeated after a delay that doubles within these bounds.
const minArchiveRetryDelay, maxArchiveRetryDelay = time.Second, time.Minute

// archiveSchedule decides when an idle slot gets a link.ArchiveJob. It has no clock, and does no I/O.
// It provides only liveness: the visit's owners refuse a snapshot that a command has outdated, so a job
// can be lost, delayed or repeated. The zero value needs no job.
type archiveSchedule struct {
	// ticket counts the slot's idle periods.
	ticket uint64
	// dueTime is zero while the slot is in use, and once the current period has been confirmed.
	dueTime    time.Time
	retryDelay time.Duration
	// transferCount counts the snapshots that proxies are reading.
	transferCount int
}

// startIdlePeriod makes the confirmations of earlier jobs void.
func (s *archiveSchedule) startIdlePeriod(now time.Time) {
	s.ticket++
	s.dueTime, s.retryDelay = now.Add(link.ArchiveDelay), minArchiveRetryDelay
}

func (s *archiveSchedule) endIdlePeriod() { s.dueTime = time.Time{} }

func (s *archiveSchedule) isPending() bool { return !s.dueTime.IsZero() }

// takeJob reports whether a job is to be sent now, and schedules its repetition. An outage, in
// which isReachable is false, does not lengthen the delay.
func (s *archiveSchedule) takeJob(now time.Time, isReachable bool) (isDue bool) {
	switch {
	case !s.isPending() || now.Before(s.dueTime):
		return false
	case s.transferCount > 0 || !isReachable:
		s.dueTime = now.Add(minArchiveRetryDelay)
		return false
	}
	s.dueTime, s.retryDelay = now.Add(s.retryDelay), min(2*s.retryDelay, maxArchiveRetryDelay)
	return true
}

// confirmJob follows a proxy's report that the visit needs no further snapshot.
func (s *archiveSchedule) confirmJob(ticket uint64) {
	if ticket == s.ticket {
		s.endIdlePeriod()
	}
}
