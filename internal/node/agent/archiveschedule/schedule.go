// Package archiveschedule decides when an agent sends a retained slot's link.ArchiveJob.
//
// Only the visit's owners know whether it is dirty, so the jobs never end while the slot exists: a report
// only lengthens their interval. Any job or report can therefore be lost, late or repeated.
package archiveschedule

import (
	"time"

	"decoysplice/internal/link"
)

const (
	// unansweredInterval separates the jobs of a slot without a lease until one is confirmed.
	unansweredInterval = time.Second
	// The delay after a failed job doubles from unansweredInterval up to maxFailureDelay.
	maxFailureDelay = time.Minute
	// recheckFactor is the growth of the delay after a confirmed job of a slot without a lease. Such a job
	// finds a dirty mark that was delayed beyond the end of its lease.
	recheckFactor = 8
)

// Schedule has no clock, and does no I/O. The zero value has no job.
type Schedule struct {
	dueTime time.Time
	// ticket counts the uses of the slot. refreshTicket is that of the latest end of a session, or 0 once a later job is confirmed.
	ticket, refreshTicket      uint64
	failureDelay, recheckDelay time.Duration
	// Until retryTime, jobs have minSpace.
	retryTime time.Time
	minSpace  uint64
}

// GetDueTime returns the time for the next call of TakeJob.
func (s *Schedule) GetDueTime() time.Time { return s.dueTime }

// IsConfirmed reports whether the slot has had no lease since the owners called its visit clean.
func (s *Schedule) IsConfirmed() bool { return s.recheckDelay > 0 }

// RecordUse voids the confirmations of earlier jobs. It never postpones a job.
func (s *Schedule) RecordUse(now time.Time) {
	s.ticket, s.recheckDelay, s.minSpace = s.ticket+1, 0, 0
	if latest := now.Add(link.ArchiveDelay); s.dueTime.IsZero() || s.dueTime.After(latest) {
		s.dueTime = latest
	}
}

// RecordSessionEnd asks for a snapshot once the session's programs have ended, since a shell then saves its history.
func (s *Schedule) RecordSessionEnd(now time.Time) {
	s.RecordUse(now)
	s.dueTime, s.refreshTicket = now.Add(link.ArchiveDelay), s.ticket
}

// TakeJob returns a job without Slot and Key if one is due, and schedules its repetition.
func (s *Schedule) TakeJob(now time.Time, hasLease bool) (job link.ArchiveJob, isDue bool) {
	if s.dueTime.IsZero() || now.Before(s.dueTime) {
		return job, false
	}
	if s.dueTime = now.Add(unansweredInterval); hasLease {
		s.dueTime = now.Add(link.SessionIdleTime)
	}
	if !now.Before(s.retryTime) {
		s.minSpace = 0
	}
	return link.ArchiveJob{Ticket: s.ticket, HasLease: hasLease, IsRefresh: s.refreshTicket > 0, MinSpace: s.minSpace}, true
}

// RecordConfirmation follows a proxy's report that the visit was clean after the job with ticket had begun.
func (s *Schedule) RecordConfirmation(now time.Time, ticket uint64, hasLease bool) {
	if s.failureDelay, s.minSpace = 0, 0; ticket >= s.refreshTicket {
		s.refreshTicket = 0
	}
	if ticket == s.ticket && !hasLease {
		const maxRecheckDelay = 24 * time.Hour
		s.recheckDelay = min(recheckFactor*max(s.recheckDelay, unansweredInterval), maxRecheckDelay)
		s.dueTime = now.Add(s.recheckDelay)
	}
}

// RecordFailure follows a proxy's report that a snapshot could not be taken or stored. If that
// was for lack of space, the jobs go on during the delay, and take a snapshot only with minSpace.
func (s *Schedule) RecordFailure(now time.Time, ticket, minSpace uint64) {
	if ticket != s.ticket {
		return
	}
	s.failureDelay = min(max(2*s.failureDelay, unansweredInterval), maxFailureDelay)
	s.retryTime, s.minSpace = now.Add(s.failureDelay), minSpace
	if s.dueTime = s.retryTime; minSpace > 0 {
		s.dueTime = now.Add(unansweredInterval)
	}
}
