package proxy

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"net/netip"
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
	replicas, encodedBatches := s.moves.takeReplicas(loss)
	var batches record.BatchSet
	var positions map[record.SessionID]uint64
	if len(replicas) == 0 {
		return nil, err
	}
	if err = errors.Join(err, json.Unmarshal(encodedBatches, &batches)); err == nil {
		positions, err = s.capture.FindLastPositions(ctx, deployment.Captures, batches)
	}
	var mutex sync.Mutex
	var sessions errgroup.Group
	sessions.SetLimit(2 * rpc.ConnectionLimit)
	for _, stored := range replicas {
		sessions.Go(func() error {
			// Once ctx has ended, the switch resets the flows.
			if err := errors.Join(err, ctx.Err()); err != nil {
				return errors.Join(err, stored.transcript.Close())
			}
			if err := s.takeOverSession(loss.Proxy, stored, positions, node.Address); err != nil {
				return err
			}
			mutex.Lock()
			defer mutex.Unlock()
			taken = append(taken, stored.flow)
			return nil
		})
	}
	firstErr := sessions.Wait()
	slog.Warn("took over the sessions of a lost proxy", "proxy", loss.Proxy, "flow_count", len(loss.Flows),
		"checkpoint_count", len(replicas), "taken_count", len(taken), "duration", time.Since(loss.Time), "first_error", firstErr)
	return taken, nil
}

// takeReplicas removes the checkpoints of loss.Flows from the lost proxy's latest set.
func (m *moves) takeReplicas(loss steer.Loss) (taken []*replica, uncheckedBatches []byte) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	latest := &replicaSet{}
	for _, set := range m.sets {
		if set.ownerName == loss.Proxy && set.uncheckedBatches != nil && set.updateTime.After(latest.updateTime) {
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

func (s *server) takeOverSession(ownerName string, stored *replica, positions map[record.SessionID]uint64, switchAddress netip.AddrPort) error {
	var state checkpoint
	decodeErr := snapshot.Decode(stored.checkpoint, &state)
	sessionID, err := record.Parse(state.binding.SessionID)
	if positions[sessionID] > record.PackPosition(state.log.Epoch, state.log.LastSequence) {
		err = errOutdated
	}
	if err := errors.Join(decodeErr, err); err != nil {
		return errors.Join(err, stored.transcript.Close())
	}
	state.epoch += takeoverEpochStep
	r, err := s.restoreSession(&state, stored.transcript, switchAddress)
	if err != nil {
		return err
	}
	timeout := r.settings.deployment.Sessions.LeaseGracePeriod
	hasTranscript := r.transcript.Size() == state.transcriptSize
	if hasTranscript && r.machine.GetTier() == protocol.Cheap {
		timeout = cheapResumeTimeout
	}
	if err := r.becomeOwner(ownerName, switchAddress); err != nil {
		r.discardSession()
		return err
	}
	if !hasTranscript {
		r.machine.HandleTranscriptLoss()
	}
	s.moves.adoptions.Increment("takeover")
	s.moves.sessions.Go(func() {
		r.runAdoptedSession(func() []resumedLeg { return r.resumeLegs(state.legs, getLeaseEpoch(state.epoch), timeout) })
	})
	return nil
}
