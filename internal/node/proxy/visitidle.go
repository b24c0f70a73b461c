package proxy

import (
	"sync"
	"time"

	"decoysplice/internal/base/backoff"
	"decoysplice/internal/base/sleep"
	"decoysplice/internal/link"
	"decoysplice/internal/protocol"
	"decoysplice/internal/visit"
)

const (
	// A session is idle once it has had no message between two checks, which are idleCheckInterval apart.
	idleCheckInterval = 2 * time.Second
	// idleSaveDivisor bounds the share of a session's time in which its slot is being saved.
	idleSaveDivisor = 20
)

// idleSaver archives the slot of a session that is idle and could not fail over. The loss of its
// host then closes the connection, but does not end the visit.
type idleSaver struct {
	start sync.Once
	// isLazy is set from a save until the next output. An input that a lost host never answers must not make the visit dirty.
	isLazy bool
}

func (r *relay) startIdleSaverLocked() {
	if !r.isDetachable() { // The proxy does not see the outputs that follow a packet splice.
		r.visit.idle.start.Do(func() { go r.saveWhileIdle() })
	}
}

func (r *relay) saveWhileIdle() {
	defer r.recoverPanic()
	retry := backoff.Backoff{Minimum: idleCheckInterval, Maximum: time.Minute}
	previousCount, replayableCount := 0, 0
	for sleep.For(r.visit.ctx, idleCheckInterval) {
		job, messageCount := r.describePrimary()
		isIdle := messageCount == previousCount
		if previousCount = messageCount; !isIdle || messageCount == 0 || !r.visit.member.GetStatus().IsDirty() {
			retry.RecordSuccess()
			continue
		}
		startTime, delay := time.Now(), time.Duration(0)
		// An archive would free the log, which a failover needs.
		if r.mayFailOver(messageCount == replayableCount) {
			replayableCount = messageCount
		} else if !r.server.archiver.SaveConnectedSlot(r.visit.ctx, job, r.expectNextMark) {
			delay = retry.RecordFailure()
		}
		sleep.For(r.visit.ctx, max(delay, min(idleSaveDivisor*time.Since(startTime), retry.Maximum))-idleCheckInterval)
	}
}

// describePrimary returns a messageCount of 0 unless the session has a lease in a slot.
func (r *relay) describePrimary() (job link.ArchiveJob, messageCount int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	id, found := r.machine.GetPrimary()
	if l := r.legs[id]; found && l != nil && l.lease != nil && r.machine.GetTier() == protocol.Full && r.server.decoys.HasSnapshots(l.lease.Decoy()) {
		job = link.ArchiveJob{Slot: r.visit.slot, Key: visit.NewKey(r.binding), IdleSession: l.lease.GetOwnership()}
		messageCount = l.inputCount + l.outputCount
	}
	return job, messageCount
}

// mayFailOver does not scan a transcript again that isScanned.
func (r *relay) mayFailOver(isScanned bool) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.closeReason != "" || r.machine.IsSlotPrivate() && (isScanned || r.machine.IsTranscriptDeterministic())
}

// expectNextMark makes the session's next output wait for another visit.Member.MarkDirty.
func (r *relay) expectNextMark() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.visit.isDirty, r.visit.idle.isLazy = false, true
}

// saveDepartedSlot spares the slot's first connection the wait for link.ArchiveDelay. Later ones may be
// part of a script, or overlap with others, whose marks would compete with each job.
func (c *connection) saveDepartedSlot(status visit.Status) {
	isSoleUser := status.Slot.SessionID == c.binding.SessionID && !status.IsShared && !status.IsSplit && !c.hasMoved.Load()
	if isSoleUser && status.IsDirty() && !status.IsFenced && c.server.decoys.HasSnapshots(status.Slot.Decoy) {
		c.server.archiver.StartJob(link.ArchiveJob{Slot: status.Slot, Key: visit.NewKey(c.binding), IsEarly: true})
	}
}
