// Package slotarchive keeps a copy of each departed visit's slot at the visit's owners, and continues
// the visit from that copy when the slot's host is lost. It never reads an archive.
//
// A visit is dirty or clean. Each connection makes it dirty after its session has opened in the slot,
// and before its first output. Only an Archiver makes it clean: it reads the visit's state, takes a snapshot
// while the slot has no session, and commits that if no connection has made the visit dirty since the read.
// A sole, idle session may remain if it makes the visit dirty again before its next output.
// A clean visit has therefore seen nothing that its archive lacks. Only a clean visit gets another slot,
// after which no connection can make it dirty in the old one, and so none is answered there.
package slotarchive

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"decoysplice/internal/base/backoff"
	"decoysplice/internal/base/sleep"
	"decoysplice/internal/link"
	"decoysplice/internal/visit"
)

const (
	// jobLimit bounds the jobs that run on one proxy. An agent repeats the others.
	jobLimit = 256
	// jobTimeout allows for a slot's whole disk.
	jobTimeout         = 5 * time.Minute
	uploadAttemptLimit = 2
)

// Sources reaches the slots of jobs. Its methods are those of pool.Pool.
type Sources interface {
	OpenSnapshot(ctx context.Context, job link.ArchiveJob, minGeneration uint64) (_ io.Reader, generation uint64, _ error)
	ConfirmArchive(ctx context.Context, job link.ArchiveJob)
}

// Archiver runs the jobs that agents send to a proxy. It is safe for concurrent use.
type Archiver struct {
	ctx         context.Context
	visits      *visit.Client
	sources     Sources
	countResult func(result string)
	warnings    rate.Sometimes

	mutex   sync.Mutex
	running map[link.ArchiveJob]bool
}

// NewArchiver returns an archiver whose jobs end with ctx. It calls countResult with "saved" or "failed" after each attempt.
func NewArchiver(ctx context.Context, visits *visit.Client, sources Sources, countResult func(result string)) *Archiver {
	return &Archiver{
		ctx: ctx, visits: visits, sources: sources, countResult: countResult,
		warnings: rate.Sometimes{Interval: 10 * time.Second}, running: map[link.ArchiveJob]bool{},
	}
}

// StartJob does not block.
func (a *Archiver) StartJob(job link.ArchiveJob) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.running[job] || len(a.running) >= jobLimit {
		return
	}
	a.running[job] = true
	go func() {
		a.runJob(job)
		a.mutex.Lock()
		defer a.mutex.Unlock()
		delete(a.running, job)
	}()
}

func (a *Archiver) runJob(job link.ArchiveJob) {
	ctx, cancel := context.WithTimeout(a.ctx, jobTimeout)
	defer cancel()
	// The agent's own job follows an early one, and reports a failure.
	if err := a.saveSlot(ctx, job, func() {}); !job.IsEarly && a.checkResult(job, err) {
		a.sources.ConfirmArchive(ctx, job)
	}
}

// SaveConnectedSlot runs a job with an IdleSession, whose next output after the call of expectNextMark
// must make the visit dirty again. It reports whether the slot needs no further attempt.
func (a *Archiver) SaveConnectedSlot(ctx context.Context, job link.ArchiveJob, expectNextMark func()) (isDone bool) {
	jobContext, cancel := context.WithTimeout(ctx, jobTimeout)
	defer cancel()
	err := a.saveSlot(jobContext, job, expectNextMark)
	return ctx.Err() != nil || a.checkResult(job, err)
}

// checkResult logs a failure, unless the visit has merely used its slot.
func (a *Archiver) checkResult(job link.ArchiveJob, err error) (isDone bool) {
	isDone = err == nil || errors.Is(err, visit.ErrSlotGone)
	if !isDone && !errors.Is(err, visit.ErrConflict) && !link.IsRefusal(err, link.ErrSlotInUse) {
		a.countResult("failed")
		a.warnings.Do(func() {
			slog.Warn("a visit's slot has no archive yet", "decoy", job.Slot.Decoy, "session", job.Slot.SessionID, "error", err)
		})
	}
	return isDone
}

// saveSlot also succeeds if the visit needs no archive of the slot.
func (a *Archiver) saveSlot(ctx context.Context, job link.ArchiveJob, expectNextMark func()) error {
	member := a.visits.Observe(job.Key)
	defer member.Leave()
	basis, err := member.BeginArchive(ctx, job.Slot)
	if err != nil || basis.Slot != job.Slot || !basis.IsDirty() {
		return err
	}
	expectNextMark()
	startTime, exitDelay := time.Now(), backoff.Backoff{Minimum: 10 * time.Millisecond, Maximum: 500 * time.Millisecond}
	for failureCount := 0; ; {
		isRepeatable, err := a.uploadSnapshot(ctx, member, job, basis)
		if job.IsEarly && link.IsRefusal(err, link.ErrSlotInUse) { // The session and its programs may be ending.
			isRepeatable = sleep.For(ctx, exitDelay.RecordFailure()) && time.Since(startTime) < link.ArchiveDelay && member.GetStatus().Generation == basis.Generation
		} else {
			failureCount++ // The member avoids an owner that has failed it.
		}
		if !isRepeatable || failureCount == uploadAttemptLimit {
			return err
		}
	}
}

func (a *Archiver) uploadSnapshot(ctx context.Context, member *visit.Member, job link.ArchiveJob, basis visit.State) (isRepeatable bool, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	snapshot, generation, err := a.sources.OpenSnapshot(ctx, job, basis.GetSlotGeneration(job.Slot))
	if err != nil {
		return false, err
	}
	member.RaiseSlotGeneration(job.Slot, generation)
	if err = member.SaveArchive(ctx, basis, snapshot); err == nil {
		a.countResult("saved")
	}
	return err != nil && !errors.Is(err, visit.ErrConflict), err
}
