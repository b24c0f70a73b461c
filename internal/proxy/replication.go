package proxy

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"time"

	"golang.org/x/time/rate"

	"decoysplice/internal/base/sleep"
	"decoysplice/internal/base/snapshot"
	"decoysplice/internal/cluster/flowtable"
	"decoysplice/internal/protocol"
	"decoysplice/internal/proxy/pool"
)

const (
	// sweepInterval is the period at which changed sessions get a checkpoint.
	sweepInterval = 20 * time.Millisecond
	// sweepCheckpointLimit bounds the CPU time of a sweep to about a twentieth of its interval.
	sweepCheckpointLimit = 24
	// sessionCheckpointRate is a session's limit per second, and its burst.
	sessionCheckpointRate = 10
	// heartbeatInterval bounds the part of the log that a takeover searches.
	heartbeatInterval = 250 * time.Millisecond
	// quietTime must pass before a checkpoint that the next message would waste:
	// one inside an exchange, or one after more than quietCopySize of transcript.
	quietTime     = 200 * time.Millisecond
	quietCopySize = 32 << 10
	// replicatedTranscriptLimit keeps uploads from crossing the network once more.
	replicatedTranscriptLimit = 1 << 20
)

// replicator keeps a checkpoint of each idle session on a backup proxy. No reply
// waits for it: the capture log shows the backup which ones are out of date.
type replicator struct {
	server        *server
	backup        netip.AddrPort
	feed          replicaFeed
	sessions      map[*relay]*replicatedSession
	heartbeatTime time.Time
	// validCount counts the sessions with hasCheckpoint.
	validCount int64
}

// replicatedSession is what the backup has of one session.
type replicatedSession struct {
	// lastSequence is that of the session's log at changeTime.
	lastSequence          uint64
	changeTime, sweepTime time.Time
	hasCheckpoint         bool
	copiedSize            int64
	limiter               *rate.Limiter
}

// replicateSessions runs until ctx ends. It tries the next backup after an error.
func (s *server) replicateSessions(ctx context.Context) {
	p := &replicator{}
	for failureCount := 0; sleep.For(ctx, sweepInterval); {
		s.moves.checkpointCount.Store(p.validCount)
		current := s.settings.Load()
		backups := flowtable.ListBackups(current.deployment.Proxies, s.node.Name)
		if len(backups) == 0 || current.deployment.Sessions.DisableTakeover {
			p = &replicator{}
			sleep.For(ctx, time.Second)
			continue
		}
		if backup := backups[failureCount%len(backups)].Address; backup != p.backup {
			p = &replicator{server: s, backup: backup, feed: replicaFeed{id: rand.Uint64()}, sessions: map[*relay]*replicatedSession{}}
		}
		if err := p.sweepSessions(ctx); err != nil {
			if p.feed.batchCount > 1 && ctx.Err() == nil {
				slog.Warn("the backup proxy takes no checkpoints", "backup", p.backup, "error", err)
			}
			p, failureCount = &replicator{}, failureCount+1
			sleep.For(ctx, heartbeatInterval)
		}
	}
}

func (p *replicator) sweepSessions(ctx context.Context) (err error) {
	var batch replicaBatch
	now, checkpointCount := time.Now(), 0
	if now.Sub(p.heartbeatTime) >= heartbeatInterval && len(p.sessions) > 0 {
		// This precedes the sweep, which therefore sees the records of all other batches.
		batch.uncheckedBatches, err = json.Marshal(p.server.capture.ListUnfinishedBatches())
		p.heartbeatTime = now
	}
	for _, value := range p.server.relays.Range {
		r := value.(*relay)
		if p.sessions[r] == nil {
			p.sessions[r] = &replicatedSession{limiter: rate.NewLimiter(sessionCheckpointRate, sessionCheckpointRate)}
		}
		p.sessions[r].sweepTime = now
	}
	p.validCount = 0
	for r, replicated := range p.sessions {
		position, hadCheckpoint := r.socket.log.GetPosition(), replicated.hasCheckpoint
		if position.LastSequence != replicated.lastSequence {
			replicated.lastSequence, replicated.changeTime, replicated.hasCheckpoint = position.LastSequence, now, false
		}
		update := replicaUpdate{sessionID: r.binding.SessionID, startsOver: replicated.sweepTime != now}
		switch {
		case update.startsOver:
			delete(p.sessions, r)
		case !replicated.hasCheckpoint && position.IsDurable && checkpointCount < sweepCheckpointLimit && replicated.limiter.TokensAt(now) >= 1:
			update = r.tryCheckpoint(replicated, now)
		}
		if update.checkpoint != nil {
			replicated.hasCheckpoint = true
			checkpointCount++
		}
		if replicated.hasCheckpoint {
			p.validCount++
		}
		if update.checkpoint != nil || update.startsOver || hadCheckpoint != replicated.hasCheckpoint {
			batch.updates = append(batch.updates, update)
		}
	}
	if err != nil || batch.updates == nil && batch.uncheckedBatches == nil {
		return err
	}
	return p.feed.sendBatch(ctx, p.server.moves.proxies, p.backup, batch)
}

// tryCheckpoint returns an update without a checkpoint unless the session is at rest.
func (r *relay) tryCheckpoint(replicated *replicatedSession, now time.Time) (update replicaUpdate) {
	update.sessionID = r.binding.SessionID
	defer r.recoverPanic()
	isIdle := r.socket.writeMutex.TryLock()
	if !isIdle {
		return update
	}
	defer r.socket.writeMutex.Unlock()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	copiedSize, endOffset := replicated.copiedSize, r.transcript.Size()
	if endOffset > replicatedTranscriptLimit || r.machine.GetTier() == protocol.Full {
		copiedSize, endOffset = 0, 0
	}
	isWasteful := now.Sub(replicated.changeTime) < quietTime && (!r.machine.IsAnswered() || endOffset-copiedSize > quietCopySize)
	if isWasteful || r.owner.phase != ownerRunning {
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
	r.socket.checkpointSequence = replicated.lastSequence
	return complete
}

// copyStateLocked returns a checkpoint of a running session, with only its primary.
// It requires the socket's writeMutex too.
func (r *relay) copyStateLocked(lastSequence uint64) (state *checkpoint, err error) {
	id, hasPrimary := r.machine.GetPrimary()
	primary := r.legs[id]
	if !hasPrimary || primary == nil || primary.lease == nil || !primary.outbox.isEmpty() {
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
	state.socket, err = r.socket.CopyState()
	state.log = r.socket.log.GetPosition()
	if err != nil || state.log.LastSequence != lastSequence {
		return nil, errors.Join(snapshot.ErrBusy, err)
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
	if c.checkpointSequence != 0 && c.barrier.Load() <= c.checkpointSequence {
		c.raiseBarrier(c.log.AppendMessage(protocol.Output, protocol.Message{}))
	}
}
