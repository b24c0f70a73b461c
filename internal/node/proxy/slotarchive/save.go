// Package slotarchive keeps a copy of each visit's slot at the visit's owners, and continues
// the visit from that copy when the slot's host is lost. It never reads an archive.
//
// The copy is an archive or a base, and the records of the slot's later changes. A session's Appender commits those
// before the outputs that follow them. For a write that has no record, it makes the visit dirty instead. An Archiver
// replaces the records up to a snapshot's sequence by that snapshot, and so also cleans a visit that was marked no later.
// A clean visit has therefore seen nothing that its copy lacks. Another connection gives only a clean visit a new
// slot, and only if the copy is still the one that it has restored. No commit in the old slot succeeds afterwards.
package slotarchive

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"decoysplice/internal/link"
	"decoysplice/internal/visit"
)

const (
	// jobLimit bounds the jobs that run on one proxy. An agent repeats the others.
	jobLimit = 256
	// jobTimeout allows for a slot's whole disk.
	jobTimeout         = 5 * time.Minute
	uploadAttemptLimit = 2
	// requestTimeout bounds a step that moves no snapshot, so that the jobs of unreachable visits do not fill jobLimit.
	requestTimeout = 5 * time.Second
	// An idle slot's changes are replaced once they have compactionFrameCount frames, or exceed both its archive and
	// compactionSize. A busy one's are at urgentFactor times that count, or once they take half of the visit's space.
	compactionFrameCount, compactionSize, urgentFactor = 1000, 1 << 20, 10
)

// Sources reaches the slots of jobs. Its methods are those of pool.Pool.
type Sources interface {
	OpenSnapshot(ctx context.Context, job link.ArchiveJob, minGeneration uint64, isUrgent bool) (link.Snapshot, error)
	ReportArchive(ctx context.Context, job link.ArchiveJob, result link.SlotAction)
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

// runJob reports nothing if the agent should simply repeat job.
func (a *Archiver) runJob(job link.ArchiveJob) {
	member := a.visits.Observe(job.Key)
	defer member.Leave()
	basis, isNeeded, err := a.readBasis(member, job)
	remainingBytes := member.GetStatus().RemainingBytes
	if err == nil && isNeeded {
		if remainingBytes < job.MinSpace {
			return
		}
		err = a.probeOwners(member)
	}
	if err != nil {
		a.logFailure(job, err)
		return
	}
	result := link.SlotConfirmArchive
	if isNeeded {
		switch err := a.saveSlot(member, job, basis); {
		case errors.Is(err, visit.ErrConflict), errors.Is(err, visit.ErrSlotGone), link.IsRefusal(err, link.ErrSlotInUse):
			return
		case err != nil:
			a.logFailure(job, err)
			if result, job.MinSpace = link.SlotFailArchive, 0; errors.Is(err, visit.ErrFull) {
				job.MinSpace = 2*remainingBytes + compactionSize // So space that returns slowly causes few snapshots.
			}
		}
	}
	ctx, cancel := context.WithTimeout(a.ctx, requestTimeout)
	defer cancel()
	a.sources.ReportArchive(ctx, job, result)
}

func (a *Archiver) logFailure(job link.ArchiveJob, err error) {
	a.countResult("failed")
	a.warnings.Do(func() {
		slog.Warn("a visit's slot has no archive yet", "decoy", job.Slot.Decoy, "session", job.Slot.SessionID, "error", err)
	})
}

func (a *Archiver) readBasis(member *visit.Member, job link.ArchiveJob) (basis visit.State, isNeeded bool, _ error) {
	ctx, cancel := context.WithTimeout(a.ctx, requestTimeout)
	defer cancel()
	basis, err := member.ReadCommittedState(ctx)
	if err != nil || basis.Slot != job.Slot || !basis.IsWritten() {
		return basis, false, err
	}
	status := member.GetStatus()
	hasUnusedLog := basis.SoleWriter == "" && basis.HasLog() || basis.SoleWriter != "" && !job.HasLease && !status.IsWriterConnected
	frameCount, size := basis.MeasureChanges()
	isLong := frameCount >= compactionFrameCount || size > max(basis.Archive.Size, compactionSize)
	return basis, job.IsRefresh || hasUnusedLog || isLong || isUrgent(basis, status.RemainingBytes), nil
}

// isUrgent reports whether the visit needs a snapshot even if its sessions are busy.
func isUrgent(state visit.State, remainingBytes uint64) bool {
	frameCount, size := state.MeasureChanges()
	return state.IsDirty() || frameCount >= urgentFactor*compactionFrameCount || size > compactionSize && uint64(size) > remainingBytes
}

// probeOwners spares the slot a snapshot that no owner can store. The job's repetition then needs no backoff.
func (a *Archiver) probeOwners(member *visit.Member) error {
	ctx, cancel := context.WithTimeout(a.ctx, requestTimeout)
	defer cancel()
	for attemptCount := 1; ; attemptCount++ { // The member avoids an owner that has failed it.
		if err := member.ProbeArchiveSpace(ctx); err == nil || attemptCount == uploadAttemptLimit {
			return err
		}
	}
}

func (a *Archiver) saveSlot(member *visit.Member, job link.ArchiveJob, basis visit.State) error {
	ctx, cancel := context.WithTimeout(a.ctx, jobTimeout)
	defer cancel()
	for attemptCount := 1; ; attemptCount++ { // The member avoids an owner that has failed it.
		if isRepeatable, err := a.uploadSnapshot(ctx, member, job, basis); !isRepeatable || attemptCount == uploadAttemptLimit {
			return err
		}
	}
}

func (a *Archiver) uploadSnapshot(ctx context.Context, member *visit.Member, job link.ArchiveJob, basis visit.State) (isRepeatable bool, _ error) {
	transferContext, endTransfer := context.WithCancel(ctx)
	defer endTransfer()
	snapshot, err := a.sources.OpenSnapshot(transferContext, job, basis.GetSlotGeneration(job.Slot), isUrgent(basis, member.GetStatus().RemainingBytes))
	if err != nil {
		return false, err
	}
	member.RaiseSlotGeneration(job.Slot, snapshot.Generation)
	if err = member.SaveArchive(ctx, basis, snapshot.Sequence, transferReader{snapshot, endTransfer}, job.HasLease); err == nil {
		a.countResult("saved")
	}
	return err != nil && !errors.Is(err, visit.ErrConflict), err
}

// transferReader ends a transfer with its last byte. The agent sends no job during one, and the commit may wait long for a majority.
type transferReader struct {
	snapshot    io.Reader
	endTransfer func()
}

func (r transferReader) Read(buffer []byte) (int, error) {
	size, err := r.snapshot.Read(buffer)
	if err != nil {
		r.endTransfer()
	}
	return size, err
}
