package proxy

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net/netip"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"decoysplice/internal/base/snapshot"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/rpc"
	"decoysplice/internal/dataplane/steer"
	"decoysplice/internal/protocol"
)

const (
	// takeoverEpochStep passes the epochs of migrations that the lost proxy tried
	// after a checkpoint.
	takeoverEpochStep = 32
	// claimGroupSize is the number of flows in one call to the switch.
	claimGroupSize = 64
	// cheapResumeTimeout is the wait for a cheap primary, which may have been lost
	// with its proxy's machine, before another decoy replays the transcript.
	cheapResumeTimeout = 300 * time.Millisecond
)

var errOutdated = errors.New("the session has changed since its checkpoint")

// takeOverSessions continues the sessions of a proxy that the calling switch has
// fenced, if they have not changed since their checkpoints. It returns their flows.
func (s *server) takeOverSessions(ctx context.Context, caller string, loss steer.Loss) (taken []steer.Flow, _ error) {
	deployment := s.settings.Load().deployment
	node, err := config.Find(deployment.Switches, caller)
	replicas, batches := s.moves.takeReplicas(loss)
	var positions map[record.SessionID]uint64
	if len(replicas) == 0 {
		return nil, err
	}
	if err == nil {
		positions, err = s.capture.FindLastPositions(ctx, deployment.Captures, batches)
	}
	var mutex sync.Mutex
	var groups errgroup.Group
	groups.SetLimit(rpc.ConnectionLimit)
	t := takeover{server: s, ownerName: loss.Proxy, switchAddress: node.Address, positions: positions, logErr: err}
	for group := range slices.Chunk(replicas, claimGroupSize) {
		groups.Go(func() error {
			flows, err := t.takeOverGroup(ctx, group)
			mutex.Lock()
			defer mutex.Unlock()
			taken = append(taken, flows...)
			return err
		})
	}
	firstErr := groups.Wait()
	slog.Warn("took over the sessions of a lost proxy", "proxy", loss.Proxy, "flow_count", len(loss.Flows),
		"checkpoint_count", len(replicas), "taken_count", len(taken), "duration", time.Since(loss.Time), "first_error", firstErr)
	return taken, nil
}

// takeReplicas removes the checkpoints of loss.Flows from the lost proxy's latest set.
func (m *moves) takeReplicas(loss steer.Loss) (taken []*replica, uncheckedBatches record.BatchSet) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	latest := &replicaSet{}
	for _, set := range m.sets {
		if set.ownerName == loss.Proxy && !set.uncheckedBatches.IsEmpty() && set.updateTime.After(latest.updateTime) {
			latest = set
		}
	}
	isLost := steer.NewFlowSet(loss.Flows)
	for sessionID, stored := range latest.replicas {
		if isLost[stored.flow] && stored.checkpoint != nil {
			taken = append(taken, stored)
			delete(latest.replicas, sessionID)
			latest.batchCount = -1 // An owner that returns must start over.
		}
	}
	return taken, latest.uncheckedBatches
}

type takeover struct {
	*server
	ownerName     string
	switchAddress netip.AddrPort
	// positions and logErr are the results of writer.FindLastPositions.
	positions map[record.SessionID]uint64
	logErr    error
}

func (t *takeover) takeOverGroup(ctx context.Context, group []*replica) (taken []steer.Flow, firstErr error) {
	var claims []steer.Claim
	states := map[*relay]*checkpoint{}
	for _, stored := range group {
		r, state, err := t.restoreReplica(ctx, stored)
		firstErr = cmp.Or(firstErr, err)
		if err == nil {
			claims, states[r] = append(claims, r.getClaim()), state
		}
	}
	isOwner, err := t.claimFlows(t.moves.ctx, t.switchAddress, claims)
	for r, state := range states {
		if isOwner[r.getFlow()] {
			taken = append(taken, r.getFlow())
			t.startSession(r, state)
		} else {
			r.discardSession()
		}
	}
	return taken, cmp.Or(err, firstErr)
}

func (t *takeover) restoreReplica(ctx context.Context, stored *replica) (*relay, *checkpoint, error) {
	state := &checkpoint{}
	decodeErr := snapshot.Decode(stored.checkpoint, state)
	sessionID, err := record.Parse(state.binding.SessionID)
	if t.positions[sessionID] > record.PackPosition(state.log.Epoch, state.log.LastSequence) {
		err = errOutdated
	}
	// Once ctx has ended, the switch resets the flows.
	if err := errors.Join(t.logErr, ctx.Err(), decodeErr, err); err != nil {
		return nil, nil, errors.Join(err, stored.transcript.Close())
	}
	state.epoch += takeoverEpochStep
	r, err := t.restoreSession(state, stored.transcript, t.switchAddress)
	return r, state, err
}

func (t *takeover) startSession(r *relay, state *checkpoint) {
	r.startOwnership(t.ownerName)
	r.machine.HandleTakeover()
	timeout := r.settings.deployment.Sessions.LeaseGracePeriod
	if r.transcript.Size() != state.transcriptSize {
		r.machine.HandleTranscriptLoss()
	} else if r.machine.GetTier() == protocol.Cheap {
		timeout = cheapResumeTimeout
	}
	t.moves.adoptions.Increment("takeover")
	t.moves.sessions.Go(func() {
		r.runAdoptedSession(func() []resumedLeg { return r.resumeLegs(state.legs, getLeaseEpoch(state.epoch), timeout) })
	})
}
