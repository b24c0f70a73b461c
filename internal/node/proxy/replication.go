package proxy

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"decoysplice/internal/base/sleep"
	"decoysplice/internal/base/snapshot"
	"decoysplice/internal/capture/writer"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/flowtable"
	"decoysplice/internal/cluster/rpc"
	"decoysplice/internal/node/proxy/pool"
	"decoysplice/internal/protocol"
)

const (
	// sweepInterval is the period at which changed sessions get a checkpoint.
	sweepInterval = 40 * time.Millisecond
	// sweepCheckpointLimit bounds the CPU time of a sweep to about 3% of its interval.
	sweepCheckpointLimit = 24
	// sweepSizeLimit ends the checkpoints of a sweep, so that its batch fits in a message.
	sweepSizeLimit = 2 << 20
	// sessionCheckpointRate is a session's limit per second, and its burst.
	sessionCheckpointRate = 10
	// heartbeatInterval bounds the part of the log that a takeover searches.
	heartbeatInterval = 250 * time.Millisecond
	// quietTime must pass before a checkpoint that the next message would waste:
	// one inside an exchange, or one after more than quietCopySize of transcript.
	quietTime     = 200 * time.Millisecond
	quietCopySize = 32 << 10
	// replicatedTranscriptLimit keeps uploads to a full machine from crossing the network once more.
	replicatedTranscriptLimit = 1 << 20
	// revocationTimeout bounds the delay of a close while no record becomes durable.
	revocationTimeout = time.Second
)

// replicator keeps a checkpoint of each idle session on a backup proxy. No reply
// waits for it: the capture log shows the backup which ones are out of date.
type replicator struct {
	server        *server
	backupName    string
	feed          replicaFeed
	stream        *rpc.StreamWriter
	sessions      []replicatedSession
	heartbeatTime time.Time
	// validCount counts the sessions with hasCheckpoint.
	validCount int64
}

// replicatedSession is what the backup has of one session.
type replicatedSession struct {
	relay *relay
	log   *writer.Stream
	// lastSequence is that of log at changeTime.
	lastSequence  uint64
	changeTime    time.Time
	hasCheckpoint bool
	copiedSize    int64
	limiter       *rate.Limiter
}

// addRelay makes the session visible to operators and to the replicator.
func (s *server) addRelay(r *relay) {
	s.moves.mutex.Lock()
	defer s.moves.mutex.Unlock()
	s.relays.Store(r.binding.SessionID, r)
	if s.moves.newRelays != nil {
		s.moves.newRelays = append(s.moves.newRelays, r)
	}
}

func (s *server) markAllRelaysNew() {
	s.moves.mutex.Lock()
	defer s.moves.mutex.Unlock()
	s.moves.newRelays = []*relay{}
	for _, r := range s.relays.Range {
		s.moves.newRelays = append(s.moves.newRelays, r.(*relay))
	}
}

func (m *moves) swapNewRelays(next []*relay) (added []*relay) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	added, m.newRelays = m.newRelays, next
	return added
}

func (s *server) listBackups() []config.Proxy {
	deployment := s.settings.Load().deployment
	if deployment.Sessions.DisableTakeover {
		return nil
	}
	return flowtable.ListBackups(deployment.Proxies, s.node.Name)
}

// replicateSessions tries the next backup after an error. It continues after runContext ends, since
// revokeCheckpoint relies on the sweep. With several switches it stops: confirmOwnership then
// silences each close without a durable record, and the backup can continue that session.
func (s *server) replicateSessions(runContext context.Context) {
	ctx, cancel := context.WithCancel(context.WithoutCancel(runContext))
	defer cancel()
	context.AfterFunc(runContext, func() {
		if s.hasSeveralSwitches() {
			cancel()
		}
	})
	for failureCount := 0; ctx.Err() == nil; sleep.For(ctx, heartbeatInterval) {
		backups := s.listBackups()
		if len(backups) == 0 {
			continue
		}
		backup := backups[failureCount%len(backups)]
		p := &replicator{server: s, backupName: backup.Name, feed: replicaFeed{id: rand.Uint64()}}
		err := p.feedBackup(ctx, backup)
		if err != nil && p.stream != nil {
			slog.Warn("the backup proxy takes no checkpoints", "backup", backup.Name, "error", err)
		}
		failureCount++
	}
}

// feedBackup returns nil when backup has left the inventory, or ctx has ended.
func (p *replicator) feedBackup(ctx context.Context, backup config.Proxy) error {
	s := p.server
	send := func(encoded []byte) (err error) {
		if p.stream == nil {
			p.stream, err = backUpReplicas.Open(ctx, s.moves.proxies, backup.Address.String())
		}
		if err != nil {
			return err
		}
		return p.stream.Send(encoded)
	}
	s.markAllRelaysNew()
	defer func() {
		s.moves.swapNewRelays(nil)
		s.moves.checkpointCount.Store(0)
		if p.stream != nil {
			p.stream.Close()
		}
	}()
	for ticks := time.Tick(sweepInterval); ctx.Err() == nil && slices.Contains(s.listBackups(), backup); <-ticks {
		batch := p.sweepSessions()
		if batch.updates == nil && batch.uncheckedBatches.IsEmpty() {
			continue
		}
		if err := p.feed.sendBatch(batch, send); err != nil {
			return err
		}
		s.moves.checkpointCount.Store(p.validCount)
	}
	return nil
}

func (p *replicator) sweepSessions() (batch replicaBatch) {
	for _, r := range p.server.moves.swapNewRelays([]*relay{}) {
		p.sessions = append(p.sessions, replicatedSession{relay: r, log: r.socket.log, limiter: rate.NewLimiter(sessionCheckpointRate, sessionCheckpointRate)})
	}
	now, allowedCount := time.Now(), sweepCheckpointLimit
	if now.Sub(p.heartbeatTime) >= heartbeatInterval && len(p.sessions) > 0 {
		// This precedes the sweep, which therefore sees the records of all other batches.
		batch.uncheckedBatches, p.heartbeatTime = p.server.capture.ListUnfinishedBatches(), now
	}
	if p.stream == nil { // The first heartbeat shows whether the backup is there.
		allowedCount = 0
	}
	p.validCount = 0
	batchSize, nextIndex := 0, 0
	for index := range p.sessions {
		replicated := &p.sessions[index]
		position, hadCheckpoint := replicated.log.GetPosition(), replicated.hasCheckpoint
		if position.LastSequence != replicated.lastSequence {
			replicated.lastSequence, replicated.changeTime, replicated.hasCheckpoint = position.LastSequence, now, false
		}
		if replicated.relay.owner.hasNewEpoch.CompareAndSwap(true, false) { // A takeover's claim must pass it.
			replicated.hasCheckpoint = false
		}
		update := replicaUpdate{startsOver: position.IsClosed}
		if replicated.isCheckpointDue(now) && position.IsDurable && !position.IsClosed && allowedCount > 0 && batchSize < sweepSizeLimit {
			update = replicated.relay.tryCheckpoint(replicated, p.backupName, now)
		}
		hasData := update.checkpoint != nil || update.entries != nil
		if hasData {
			replicated.hasCheckpoint = update.checkpoint != nil
			allowedCount, batchSize, nextIndex = allowedCount-1, batchSize+len(update.checkpoint)+len(update.entries), index+1
		}
		if hasData || update.startsOver || hadCheckpoint != replicated.hasCheckpoint {
			update.sessionID = replicated.relay.binding.SessionID
			batch.updates = append(batch.updates, update)
		}
		if position.IsClosed {
			replicated.relay = nil
		} else if replicated.hasCheckpoint {
			p.validCount++
		}
	}
	if nextIndex > 0 && (allowedCount == 0 || batchSize >= sweepSizeLimit) { // The others are first in the next sweep.
		p.sessions = slices.Concat(p.sessions[nextIndex:], p.sessions[:nextIndex])
	}
	p.sessions = slices.DeleteFunc(p.sessions, func(replicated replicatedSession) bool { return replicated.relay == nil })
	return batch
}

// isCheckpointDue leaves half of the limiter's burst to sessions without a checkpoint.
// A follower's progress does not invalidate one, so that stays until it is replaced.
func (s *replicatedSession) isCheckpointDue(now time.Time) bool {
	if s.hasCheckpoint {
		return s.relay.owner.hasNewExecutedEnd.Load() && s.limiter.TokensAt(now) >= sessionCheckpointRate/2
	}
	return s.limiter.TokensAt(now) >= 1
}

// tryCheckpoint returns an update without a checkpoint unless the session is at rest.
// A cheap session needs its transcript for a handoff, so a long one is first sent in chunks.
func (r *relay) tryCheckpoint(replicated *replicatedSession, backupName string, now time.Time) (update replicaUpdate) {
	defer r.recoverPanic()
	isIdle := r.socket.writeMutex.TryLock()
	if !isIdle {
		return update
	}
	defer r.socket.writeMutex.Unlock()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.socket.checkpointBackup != backupName && r.socket.checkpointSequence == replicated.lastSequence {
		// Two backups must never both have a checkpoint that the log confirms.
		r.socket.outdateCheckpointLocked()
		return update
	}
	copiedSize, endOffset := replicated.copiedSize, r.transcript.Size()
	if endOffset > replicatedTranscriptLimit && (r.machine.GetTier() == protocol.Full || r.machine.IsPinned()) {
		copiedSize, endOffset = 0, 0
	}
	isWasteful := now.Sub(replicated.changeTime) < quietTime && (!r.machine.IsAnswered() || endOffset-copiedSize > quietCopySize)
	if isWasteful || r.owner.phase != ownerRunning {
		return update
	}
	if endOffset-copiedSize > transcriptChunkSize {
		chunk, err := r.buildUpdateLocked(&copiedSize, copiedSize+transcriptChunkSize)
		if err == nil {
			update, replicated.copiedSize = chunk, copiedSize
		}
		return update
	}
	replicated.limiter.AllowN(now, 1)
	state, err := r.copyStateLocked(replicated.lastSequence)
	if err != nil {
		return update
	}
	complete, transcriptErr := r.buildUpdateLocked(&copiedSize, endOffset)
	complete.checkpoint, err = snapshot.Encode(state)
	if errors.Join(transcriptErr, err) != nil {
		return update
	}
	complete.startsOver, replicated.copiedSize = copiedSize < replicated.copiedSize, copiedSize
	r.socket.checkpointSequence, r.socket.checkpointBackup = replicated.lastSequence, backupName
	r.owner.hasNewExecutedEnd.Store(false)
	return complete
}

// copyStateLocked returns a checkpoint of a running session, with only its primary.
// It requires the socket's writeMutex too.
func (r *relay) copyStateLocked(lastSequence uint64) (state *checkpoint, err error) {
	id, hasPrimary := r.machine.GetPrimary()
	primary := r.legs[id]
	if !r.machine.IsDormant() && (!hasPrimary || primary == nil || primary.lease == nil || !primary.outbox.isEmpty()) {
		return nil, snapshot.ErrBusy
	}
	if err := r.socket.Freeze(); err != nil {
		return nil, err
	}
	defer func() {
		_, thawErr := r.socket.Thaw() // Nothing was written meanwhile.
		err = errors.Join(err, thawErr)
	}()
	if state, err = r.buildCheckpointLocked(); err != nil {
		return nil, err
	}
	state.socket, err = r.socket.CopyState(func() { r.socket.revokeCheckpoint(lastSequence) })
	state.log = r.socket.log.GetPosition()
	if err != nil || state.log.LastSequence != lastSequence {
		return nil, errors.Join(snapshot.ErrBusy, err)
	}
	if r.machine.IsDormant() {
		return state, nil
	}
	primary.lease.KeepOutputFrom(primary.outputCount)
	token := pool.Token{Decoy: primary.lease.Decoy()}
	token.OutputCount, token.InputCount, token.IsClaimed = primary.outputCount, primary.inputCount, primary.lease.IsClaimed()
	state.legs = []suspendedLeg{{id: id, request: primary.request, token: token}}
	for otherID := range r.legs {
		if otherID != id {
			state.legs = append(state.legs, suspendedLeg{id: otherID})
		}
	}
	return state, nil
}

// outdateCheckpointLocked makes the next write wait for a record that follows the
// checkpoint. Its absence from the log then proves that nothing was sent.
func (c *capturedConn) outdateCheckpointLocked() {
	if c.checkpointSequence != 0 {
		c.ensureRecordAfter(c.checkpointSequence)
	}
}

func (c *capturedConn) ensureRecordAfter(sequence uint64) {
	if c.barrier.Load() <= sequence {
		c.appendOutput(protocol.Message{})
	}
}

// revokeCheckpoint waits for a durable record after lastSequence, so that no backup resumes a
// closed connection. After revocationTimeout, only the sweep has removed the backup's checkpoint.
func (c *capturedConn) revokeCheckpoint(lastSequence uint64) {
	ctx, cancel := context.WithTimeout(context.Background(), revocationTimeout)
	defer cancel()
	c.ensureRecordAfter(lastSequence)
	_ = c.log.WaitDurable(ctx, lastSequence+1) // The connection closes in either case.
}
