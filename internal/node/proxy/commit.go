package proxy

import (
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"decoysplice/internal/base/failpoint"
	"decoysplice/internal/base/hrtimer"
	"decoysplice/internal/base/snapshot"
	"decoysplice/internal/dataplane/gate"
	"decoysplice/internal/node/proxy/pool"
	"decoysplice/internal/node/proxy/standby"
	"decoysplice/internal/protocol"
)

// A commit gives the session's standby a checkpoint, and then releases the effects of that state: inputs
// that must not run twice, and once the log has synced too, ACKs and output. It is made when such an effect
// waits, by the goroutine that brings the session to rest. It starts before earlier ones are confirmed
// only for new output or input, so that a reply does not wait for the round trip of its input's ACK.

const (
	// acknowledgementDelay lets a reply share the commit of its input's ACK.
	acknowledgementDelay = 2 * time.Millisecond
	// uploadAcknowledgementDelay replaces it in a slow upload, once more than uploadStartSize has opened
	// the sender's window, and until uploadBatchSize waits. Each commit of an upload needs a sync of its own.
	uploadAcknowledgementDelay                      = 16 * time.Millisecond
	uploadStartSize, uploadBatchSize, minUploadSize = 256 << 10, 128 << 10, 4 << 10
	// maxUnconfirmedCount leaves a reply's parts their own commits, after those of its ACK and its handoff.
	maxUnconfirmedCount = 4
	// minDiscardedSize is the written size from which a commit asks the kernel what is acknowledged.
	minDiscardedSize = 512
	// busyRetryDelay exceeds an adapter's write to the sendQueue.
	busyRetryDelay = 100 * time.Microsecond
	// uncommittedOutputLimit is far below what a decoy keeps for a successor.
	uncommittedOutputLimit = 256 << 10
	// idleRetainedSize bounds the written bytes that an idle session keeps although they are acknowledged.
	idleRetainedSize = 16 << 10
	// A state above largeStateSize, such as a flood of tiny messages, delays the next commit by stateByteTime for each byte.
	largeStateSize, stateByteTime = 256 << 10, 16 * time.Nanosecond
	// endTimeout bounds the wait of a close for its confirmation, without which it is silent.
	endTimeout = 3 * time.Second
)

var (
	errNotAtRest = errors.New("the session has not come to rest")
	errExcluded  = errors.New("the session has no checkpoint in its current phase")
)

// commitState is guarded by the relay's mutex, except for its atomic fields and channels.
type commitState struct {
	// session is nil in a proxy without standbys, and once its end is committed.
	session, endedSession *standby.Session
	// number is that of the latest commit.
	number uint64
	// hasCheckpoint is set if that commit has one. Otherwise lastErr says why not, and each rest leads to another attempt.
	hasCheckpoint bool
	lastErr       error
	// isEager is false while a connection without a login has sent nothing, as in a scan.
	isEager bool
	// isExcluded is set during an attempt at a packet splice.
	isExcluded bool
	// isOverdue gives up the checkpoint of the next commit, since the session does not come to rest.
	isOverdue bool
	// dueTickCount counts the calls of reviewCommits since a commit became due.
	dueTickCount int
	// earliestTime is zero unless the latest checkpoint was large.
	earliestTime time.Time
	// outputSize is what the legs have sent since the latest commit.
	outputSize int

	// outputOffset is that of the latest commit's releasePoint, and hasNewInput is set if an input was withheld since.
	outputOffset uint64
	hasNewInput  bool
	// isExclusive is set if the latest commit is not submitted yet, or must be confirmed before the next.
	isExclusive bool

	isReaderActive   atomic.Bool
	unconfirmedCount atomic.Int32
	// timerDelay is that for which an ACK has set timer, or 0.
	timerDelay atomic.Int64
	// wireSize is the socket's at the latest commit.
	wireSize atomic.Uint64
	// callbackCount is that of the latest commit's releasePoint.
	callbackCount atomic.Uint64
	timer         *hrtimer.Timer
	commitIfDue   func()
	// ended is closed once no standby can adopt the session, or one has.
	ended     chan struct{}
	markEnded func()
	encoder   checkpointEncoder
	transfer  transferState
	// spilled holds the inputs whose memory the adapter may reuse once no commit or leg refers to it.
	spilled []protocol.Message
}

// pendingCommit awaits its confirmation.
type pendingCommit struct {
	standby.Commit
	// buffers holds the slices of Commit. It is nil for a commit without a checkpoint.
	buffers *checkpointBuffers
	// The standby gets the commit once the record requiredSequence and the visit's delta requiredVersion are stored.
	requiredSequence, requiredVersion uint64
	// point is released once the record sequence is durable.
	sequence uint64
	point    releasePoint
	legs     []committedLeg
	// These have effects under the relay's mutex.
	releasesInputs bool
	recyclable     []protocol.Message
	confirmed      chan<- error
}

// committedLeg is a leg's position in a commit.
type committedLeg struct {
	leg                     *leg
	lease                   *pool.Lease
	inputCount, outputCount int
}

// startCommitsLocked follows the handshake or the adoption. The reader counts as active.
func (r *relay) startCommitsLocked() {
	k := &r.commits
	k.isReaderActive.Store(true)
	k.isEager = r.binding.Login.User != "" || r.owner.epoch > 0
	if r.server.standbys == nil {
		k.markEnded()
	} else {
		r.socket.log.KeepRecentRecords()
		r.socket.queue.withholdCallbacks(true)
		k.session = r.server.standbys.Open(r.binding.SessionID, r.owner.epoch, (*sessionOwner)(r))
	}
	r.socket.setCommitter(r)
}

func (r *relay) initializeCommits() {
	k := &r.commits
	k.ended = make(chan struct{})
	k.markEnded = sync.OnceFunc(func() { close(k.ended) })
	k.commitIfDue = func() {
		defer r.recoverPanic()
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.commitIfDueLocked()
	}
	k.timer = r.server.scheduler.NewTimer(func() {
		k.timerDelay.Store(0)
		r.socket.queue.isCommitDue.Store(true)
		k.commitIfDue()
	})
}

// parkReader reports that the adapter's fields have all that the reader has consumed.
func (r *relay) parkReader() {
	if k := &r.commits; k.isReaderActive.Load() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		k.isReaderActive.Store(false)
		r.commitIfDueLocked()
	}
}

func (r *relay) resumeReader() {
	if k := &r.commits; !k.isReaderActive.Load() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.waitUntilRunningLocked()
		k.isReaderActive.Store(true)
	}
}

// ParkDuring implements protocol.Parker.
func (c *connection) ParkDuring(wait func()) {
	c.socket.ParkReader()
	defer c.socket.ResumeReader()
	wait()
}

// requestCommit needs no lock, and does not block.
func (r *relay) requestCommit() {
	k := &r.commits
	if !r.socket.queue.isCommitDue.Swap(true) && !k.isReaderActive.Load() && !r.outbox.isWriting.Load() && k.unconfirmedCount.Load() == 0 {
		r.server.workers.Go(k.commitIfDue)
	}
}

// scheduleAcknowledgement reports false if ACKs wait only for the log. It needs no lock.
func (r *relay) scheduleAcknowledgement() (needsCommit bool) {
	k := &r.commits
	hasCallbacks, isWithheld := r.socket.queue.hasCallbacksAfter(k.callbackCount.Load())
	if !hasCallbacks || !isWithheld {
		return isWithheld
	}
	delay, committedSize := acknowledgementDelay, k.wireSize.Load()
	if size := r.socket.wireSize.Load() - committedSize; committedSize > uploadStartSize && size >= minUploadSize && size < uploadBatchSize {
		delay = uploadAcknowledgementDelay
	}
	if previous := k.timerDelay.Load(); (previous == 0 || int64(delay) < previous) && k.timerDelay.CompareAndSwap(previous, int64(delay)) {
		k.timer.Reset(time.Now().Add(delay))
	}
	return true
}

// needsCheckpointLocked reports whether a commit should have one.
func (r *relay) needsCheckpointLocked() bool {
	k := &r.commits
	return k.session != nil && k.isEager && !k.isExcluded && k.session.NeedsState()
}

// canBeginCommitLocked reports whether the unconfirmed commits allow another.
func (r *relay) canBeginCommitLocked() bool {
	k := &r.commits
	count := k.unconfirmedCount.Load()
	return count == 0 || count < maxUnconfirmedCount && !k.isExclusive && k.transfer.confirmed == nil &&
		(k.hasNewInput || r.socket.queue.getEnd().offset > k.outputOffset)
}

// commitIfDueLocked follows each event that may have made a commit due or possible.
func (r *relay) commitIfDueLocked() {
	k, isDue := &r.commits, r.socket.queue.isCommitDue.Load()
	if r.closeReason != "" || r.machine.IsClosed() {
		r.endReplicationLocked()
	}
	if r.promotionEpoch != 0 && failpoint.IsSet("withhold-promotion", r.server.node.Name) {
		return
	}
	needsCheckpoint := r.needsCheckpointLocked() && !k.isOverdue
	isAtRest := !k.isReaderActive.Load() && r.outbox.isEmpty() && r.owner.phase == ownerRunning
	if !isDue && (k.hasCheckpoint || !needsCheckpoint) || needsCheckpoint && !isAtRest || !r.canBeginCommitLocked() || r.owner.phase == ownerInDoubt && k.session != nil {
		return
	}
	if needsCheckpoint && !k.earliestTime.IsZero() && time.Now().Before(k.earliestTime) {
		k.timer.Reset(k.earliestTime)
		return
	}
	// Whatever is queued from now on sets it again.
	isDue = r.socket.queue.isCommitDue.Swap(false)
	next, err := &pendingCommit{}, errExcluded
	if k.isOverdue {
		err = errNotAtRest
	} else if needsCheckpoint {
		err = r.buildCheckpointLocked(next)
	}
	switch {
	case errors.Is(err, snapshot.ErrBusy):
		k.timer.Reset(time.Now().Add(busyRetryDelay))
		return
	case errors.Is(err, gate.ErrClosing):
		r.endReplicationLocked()
	case err != nil && needsCheckpoint && k.hasCheckpoint:
		slog.Debug("a session has no checkpoint for now", "session", r.binding.SessionID, "cause", err)
	}
	if k.lastErr = err; err != nil && !isDue {
		return
	}
	if err != nil {
		next = r.buildEmptyCommitLocked()
	}
	r.beginCommitLocked(next)
}

// buildEmptyCommitLocked keeps the standby's copy of the transcript for a later checkpoint.
func (r *relay) buildEmptyCommitLocked() *pendingCommit {
	empty := &pendingCommit{point: r.socket.queue.getEnd(), requiredVersion: r.visit.writtenVersion}
	empty.LogStart, empty.LogEnd = r.commits.encoder.logEnd, r.commits.encoder.logEnd
	r.discardAcknowledgedOutput(idleRetainedSize / 4)
	return empty
}

func (r *relay) beginCommitLocked(next *pendingCommit) {
	k := &r.commits
	k.unconfirmedCount.Add(1)
	k.outputOffset, k.hasNewInput, k.isExclusive = next.point.offset, false, true
	k.timer.Suspend()
	k.timerDelay.Store(0)
	k.wireSize.Store(r.socket.wireSize.Load())
	if k.callbackCount.Store(next.point.callbackCount); next.point.callbackCount < r.socket.queue.getEnd().callbackCount {
		r.scheduleAcknowledgement()
	}
	k.isOverdue, k.dueTickCount, k.outputSize = false, 0, 0
	if k.earliestTime = (time.Time{}); len(next.State) > largeStateSize {
		k.earliestTime = time.Now().Add(time.Duration(len(next.State)) * stateByteTime)
	}
	next.sequence = r.socket.barrier.Load()
	r.listCommittedLegsLocked(next)
	r.takeRecyclableLocked(next)
	r.joinTransferLocked(next)
	r.socket.log.StartFlush()
	if next.requiredSequence == 0 && r.isStoredLocked(next.requiredVersion) {
		r.submitCommitLocked(next)
		return
	}
	r.server.workers.Go(func() {
		defer r.recoverPanic()
		if err := r.waitForRequirements(next); err != nil {
			r.abort(err.Error())
			return
		}
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.submitCommitLocked(next)
		r.commitIfDueLocked()
	})
}

func (r *relay) isStoredLocked(version uint64) bool {
	if v := &r.visit; version > v.storedVersion {
		v.storedVersion = v.member.GetStatus().AppendedVersion
	}
	return version <= r.visit.storedVersion
}

// waitForRequirements outlasts the socket, after whose close an emulator may still write.
func (r *relay) waitForRequirements(next *pendingCommit) error {
	if next.requiredVersion > 0 {
		if err := r.visit.member.WaitForVersion(r.visit.ctx, next.requiredVersion); err != nil {
			return fmt.Errorf("visit: store the writes: %w", err)
		}
	}
	if r.socket.log.WaitDurable(r.socket.ctx, next.requiredSequence) != nil {
		r.endReplication() // The socket has closed, so the standby needs no checkpoint.
	}
	return nil
}

func (r *relay) submitCommitLocked(next *pendingCommit) {
	k := &r.commits
	if k.session != nil && (next.buffers != nil || k.hasCheckpoint) {
		k.number, k.hasCheckpoint = k.session.QueueCommit(next.Commit), next.buffers != nil
		if !r.canFollowFlush(next) {
			r.server.standbys.SendCommits()
		}
	}
	failpoint.Reach("after-commit", k.unconfirmedCount.Load())
	next.releaseBuffers()
	k.isExclusive = next.requiredSequence > 0 || len(next.recyclable) > 0 // An upload gains from large commits.
	if session := k.getLatestSession(); session != nil && !session.IsConfirmed(k.number) {
		session.Notify(k.number, func() { r.handleConfirmed(next) })
	} else {
		r.handleConfirmed(next)
	}
}

// canFollowFlush reports whether queued can wait for the log's next batch, with the commits of other
// sessions. Its output waits for that batch too, or it belongs to an upload, which is pipelined.
func (r *relay) canFollowFlush(queued *pendingCommit) bool {
	switch {
	case queued.releasesInputs || queued.confirmed != nil:
		return false
	case queued.requiredSequence > 0:
		return r.server.capture.IsFlushDue()
	default:
		return r.socket.log.IsFlushDue()
	}
}

func (k *commitState) getLatestSession() *standby.Session {
	if k.session != nil {
		return k.session
	}
	return k.endedSession
}

// handleConfirmed does not block, and may run with or without the relay's mutex.
func (r *relay) handleConfirmed(confirmed *pendingCommit) {
	k := &r.commits
	for _, committed := range confirmed.legs {
		committed.lease.KeepOutputFrom(committed.outputCount)
	}
	r.socket.releaseWhenDurable(confirmed.sequence, confirmed.point)
	if confirmed.confirmed != nil {
		confirmed.confirmed <- nil
	}
	if !confirmed.releasesInputs && len(confirmed.recyclable) == 0 {
		if k.unconfirmedCount.Add(-1); r.socket.queue.isCommitDue.Load() {
			r.server.workers.Go(k.commitIfDue)
		}
		return
	}
	r.server.workers.Go(func() {
		defer r.recoverPanic()
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.stepLocked(func(time.Duration) {
			r.releaseInputsLocked(confirmed.legs)
			r.recycleInputsLocked(confirmed.recyclable)
		})
		k.unconfirmedCount.Add(-1)
		r.commitIfDueLocked()
	})
}

// reviewCommits is called every stallCheckInterval.
func (r *relay) reviewCommits() {
	defer r.recoverPanic()
	if !r.mutex.TryLock() {
		return
	}
	defer r.mutex.Unlock()
	k := &r.commits
	if size, _ := r.socket.queue.getRetainedSize(); size > idleRetainedSize && r.discardAcknowledgedOutput(0) {
		if remainingSize, _ := r.socket.queue.getRetainedSize(); remainingSize < size {
			r.socket.queue.isCommitDue.Store(true)
		}
	}
	if r.socket.queue.isCommitDue.Load() && k.unconfirmedCount.Load() == 0 {
		k.dueTickCount++
	}
	k.isOverdue, k.isEager = k.dueTickCount > 1, k.isEager || time.Since(r.arrivalTime) > stallCheckInterval
	r.commitIfDueLocked()
}

// endReplicationLocked makes the session's end the last commit with the standby.
func (r *relay) endReplicationLocked() {
	k := &r.commits
	if k.session == nil {
		return
	}
	k.number, k.session, k.endedSession, k.hasCheckpoint = k.session.Close(), nil, k.session, false
	k.endedSession.Notify(k.number, func() {
		point := r.socket.queue.withholdCallbacks(false)
		r.socket.releaseWhenDurable(r.socket.barrier.Load(), point)
		r.socket.log.ScheduleFlush()
		k.markEnded()
	})
}

func (r *relay) endReplication() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.endReplicationLocked()
	r.commitIfDueLocked()
}

// waitForEndOfReplication reports whether a FIN or reset may leave.
func (r *relay) waitForEndOfReplication() bool {
	r.endReplication()
	select {
	case <-r.commits.ended:
	default:
		select {
		case <-r.commits.ended:
		case <-time.After(endTimeout):
			return false
		}
	}
	return !r.hasMoved.Load()
}

// sessionOwner implements standby.Owner.
type sessionOwner relay

func (o *sessionOwner) ReadLog(start, end int64) (data []byte, next int64, err error) {
	const chunkSize = 256 << 10
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.commits.session == nil {
		return nil, start, errExcluded
	}
	return o.transcript.EncodeEntries(nil, start, min(end, start+chunkSize))
}

func (o *sessionOwner) HandleLoss() { o.dropSession() }

func (o *sessionOwner) HandleStandbyChange() { (*relay)(o).requestCommit() }
