// Package slotarchive keeps a copy of each visit's slot at the visit's owners, and continues
// the visit from that copy when the slot's host is lost. It never reads an archive.
//
// A visit is dirty or clean. Each connection makes it dirty before its first output, and again before its first
// output after the start of a snapshot, which the host flags. Only an Archiver makes it clean: it reads the visit's
// state, then takes a snapshot, and commits that if no connection has made the visit dirty since the read.
// A clean visit has therefore seen nothing that its archive lacks. Another connection gives only a clean visit a
// new slot, after which none can make it dirty in the old one, and so none is answered there.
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
)

// Sources reaches the slots of jobs. Its methods are those of pool.Pool.
type Sources interface {
	OpenSnapshot(ctx context.Context, job link.ArchiveJob, minGeneration uint64) (_ io.Reader, generation uint64, _ error)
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
	basis, isNeeded, err := a.beginArchive(member, job)
	if err == nil && isNeeded {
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
			result = link.SlotFailArchive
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

// beginArchive changes nothing at the owners unless isNeeded.
func (a *Archiver) beginArchive(member *visit.Member, job link.ArchiveJob) (basis visit.State, isNeeded bool, _ error) {
	ctx, cancel := context.WithTimeout(a.ctx, requestTimeout)
	defer cancel()
	state, err := member.ReadCommittedState(ctx)
	hasUnusedLog := state.SoleWriter != "" && !job.HasLease && !member.GetStatus().IsWriterConnected
	if err != nil || !state.IsDirty() && !job.IsRefresh && !hasUnusedLog {
		return state, false, err
	}
	basis, err = member.BeginArchive(ctx, job.Slot)
	return basis, basis.Slot == job.Slot && basis.IsWritten(), err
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
	snapshot, generation, err := a.sources.OpenSnapshot(transferContext, job, basis.GetSlotGeneration(job.Slot))
	if err != nil {
		return false, err
	}
	member.RaiseSlotGeneration(job.Slot, generation)
	if err = member.SaveArchive(ctx, basis, transferReader{snapshot, endTransfer}, job.HasLease); err == nil {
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
