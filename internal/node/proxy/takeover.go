package proxy

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"decoysplice/internal/base/failpoint"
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
	// heartbeatTimeout is the silence after which an owner no longer counts as running.
	heartbeatTimeout = 4 * heartbeatInterval
	// claimGroupSize is the number of flows in one call to the switch.
	claimGroupSize = 64
	// cheapResumeTimeout is the wait for a cheap primary, which may have been lost
	// with its proxy's machine, before another decoy replays the transcript.
	cheapResumeTimeout = 300 * time.Millisecond
)

var errOutdated = errors.New("the session has changed since its checkpoint")

// takeover is the work of one call from a switch.
type takeover struct {
	*server
	ownerName      string
	hasOwnerExited bool
	switchAddress  netip.AddrPort
	// uncheckedBatches holds all records that may have outdated a checkpoint.
	uncheckedBatches record.BatchSet
	// candidates are restored and frozen.
	candidates map[*relay]*checkpoint
	firstErr   error
	// claims has those of the started sessions once done is closed.
	claims map[steer.Flow]steer.Claim
	done   chan struct{}
	// resumptions counts the started sessions that lack their leases or a durable record.
	resumptions sync.WaitGroup
}

// takeOverSessions continues the sessions of a proxy that the calling switch has
// fenced, if they have not changed since their checkpoints. It returns their flows.
func (s *server) takeOverSessions(ctx context.Context, caller string, loss steer.Loss) ([]steer.Flow, error) {
	switches := s.settings.Load().deployment.Switches
	node, err := config.Find(switches, caller)
	if err != nil {
		return nil, err
	}
	// A process that still runs can acknowledge input through any switch that has not fenced it.
	var unfenced []config.Switch
	if !loss.HasExited {
		unfenced = slices.DeleteFunc(slices.Clone(switches), func(other config.Switch) bool { return other.Name == caller })
	}
	isLost := s.selectLostFlows(ctx, caller, loss)
	t := &takeover{server: s, ownerName: loss.Proxy, hasOwnerExited: loss.HasExited, switchAddress: node.Address, candidates: map[*relay]*checkpoint{}, claims: map[steer.Flow]steer.Claim{}, done: make(chan struct{})}
	replicas, concurrent := s.moves.takeReplicas(t, isLost)
	if len(replicas) > 0 {
		t.resumeReplicas(ctx, replicas, unfenced)
		slog.Warn("took over the sessions of a lost proxy", "proxy", loss.Proxy, "flow_count", len(loss.Flows),
			"checkpoint_count", len(replicas), "taken_count", len(t.claims), "duration", time.Since(loss.Time), "first_error", t.firstErr)
	}
	close(t.done)
	return slices.AppendSeq(t.repeatClaims(concurrent), maps.Keys(t.claims)), nil
}

func (m *moves) findLatestSetLocked(ownerName string) *replicaSet {
	latest := &replicaSet{}
	for _, set := range m.sets {
		if set.ownerName == ownerName && !set.uncheckedBatches.IsEmpty() && set.updateTime.After(latest.updateTime) {
			latest = set
		}
	}
	return latest
}

// isReceivingFrom reports whether the heartbeats of ownerName arrive.
func (m *moves) isReceivingFrom(ownerName string) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return time.Since(m.findLatestSetLocked(ownerName).updateTime) < heartbeatTimeout
}

// listReplicatedFlows returns the flows that have or had a checkpoint in the latest set of ownerName.
func (m *moves) listReplicatedFlows(ownerName string) []steer.Flow {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	latest := m.findLatestSetLocked(ownerName)
	flows := slices.Collect(maps.Keys(latest.takeovers))
	for _, stored := range latest.replicas {
		if stored.checkpoint != nil {
			flows = append(flows, stored.flow)
		}
	}
	return flows
}

// takeReplicas gives t the checkpoints of the lost flows from their owner's latest set.
// It also returns those flows whose checkpoints another switch's call has taken.
func (m *moves) takeReplicas(t *takeover, isLost map[steer.Flow]bool) (taken []*replica, concurrent map[steer.Flow]*takeover) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	latest := m.findLatestSetLocked(t.ownerName)
	t.uncheckedBatches, concurrent = latest.uncheckedBatches, maps.Clone(latest.takeovers)
	maps.DeleteFunc(concurrent, func(flow steer.Flow, _ *takeover) bool { return !isLost[flow] })
	for sessionID, stored := range latest.replicas {
		if isLost[stored.flow] && stored.checkpoint != nil {
			taken, latest.takeovers[stored.flow] = append(taken, stored), t
			delete(latest.replicas, sessionID)
			latest.batchCount = -1 // An owner that returns must start over.
		}
	}
	return taken, concurrent
}

// repeatClaims keeps the calling switch from resetting the flows that concurrent calls save.
func (t *takeover) repeatClaims(concurrent map[steer.Flow]*takeover) []steer.Flow {
	var claims []steer.Claim
	for flow, other := range concurrent {
		<-other.done
		if claim, isTaken := other.claims[flow]; isTaken {
			claims = append(claims, claim)
		}
	}
	isOwner, _ := claimInGroups(t.moves.ctx, claims, t.claimOnCaller) // The switch resets the others.
	return slices.Collect(maps.Keys(isOwner))
}

func (t *takeover) resumeReplicas(ctx context.Context, replicas []*replica, unfenced []config.Switch) {
	t.restoreReplicas(ctx, replicas)
	failpoint.Reach("after-restore")
	if len(unfenced) > 0 && len(t.candidates) > 0 {
		t.fenceOwner(ctx, unfenced)
	}
	isOwner, err := claimInGroups(ctx, t.listClaims(t.ownerName), t.claimOnCaller)
	t.keepOwned(isOwner, err)
	completions := t.restoreCopies()
	for r, state := range t.candidates {
		t.claims[r.getFlow()] = r.getClaim()
		t.startSession(r, state, completions[r])
	}
	if !t.hasOwnerExited && len(t.candidates) > 0 {
		go t.publishFences(t.listFences())
	}
}

// checkPosition fails for a checkpoint that cannot be resumed.
func checkPosition(ctx context.Context, state *checkpoint, positions map[record.SessionID]uint64) error {
	sessionID, err := record.Parse(state.binding.SessionID)
	if positions[sessionID] > record.PackPosition(state.log.Epoch, state.log.LastSequence) {
		err = errOutdated
	}
	// Once ctx has ended, the switch resets the flows.
	return errors.Join(ctx.Err(), err)
}

func (t *takeover) restoreReplicas(ctx context.Context, replicas []*replica) {
	positions, logErr := t.capture.FindLastPositions(ctx, t.settings.Load().deployment.Captures, t.uncheckedBatches)
	var mutex sync.Mutex
	var restores errgroup.Group
	restores.SetLimit(rpc.ConnectionLimit)
	for _, stored := range replicas {
		restores.Go(func() error {
			state := &checkpoint{}
			if err := errors.Join(snapshot.Decode(stored.checkpoint, state), logErr, checkPosition(ctx, state, positions)); err != nil {
				return errors.Join(err, stored.transcript.Close())
			}
			state.epoch += takeoverEpochStep
			r, err := t.restoreSession(state, stored.transcript, t.switchAddress, true)
			if err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				t.candidates[r] = state
			}
			return err
		})
	}
	t.firstErr = restores.Wait()
}

func (t *takeover) claimOnCaller(ctx context.Context, claims []steer.Claim) (map[steer.Flow]bool, error) {
	return t.claimFlows(ctx, t.switchAddress, claims)
}

// claimInGroups returns the granted flows also after an error.
func claimInGroups(ctx context.Context, claims []steer.Claim, claimGroup func(context.Context, []steer.Claim) (map[steer.Flow]bool, error)) (map[steer.Flow]bool, error) {
	var mutex sync.Mutex
	isOwner := map[steer.Flow]bool{}
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(rpc.ConnectionLimit)
	for group := range slices.Chunk(claims, claimGroupSize) {
		calls.Go(func() error {
			granted, err := claimGroup(ctx, group)
			mutex.Lock()
			defer mutex.Unlock()
			maps.Copy(isOwner, granted)
			return err
		})
	}
	return isOwner, calls.Wait()
}

func (t *takeover) listClaims(lostProxy string) (claims []steer.Claim) {
	for r := range t.candidates {
		claim := r.getClaim()
		claim.LostProxy = lostProxy
		claims = append(claims, claim)
	}
	return claims
}

func (t *takeover) keepOwned(isOwner map[steer.Flow]bool, claimErr error) {
	t.filterCandidates(func(r *relay, _ *checkpoint) error {
		if isOwner[r.getFlow()] {
			return nil
		}
		return cmp.Or(claimErr, errFlowClaimed)
	})
}

// filterCandidates discards those for which check fails.
func (t *takeover) filterCandidates(check func(*relay, *checkpoint) error) {
	for r, state := range t.candidates {
		if err := check(r, state); err != nil {
			t.firstErr = cmp.Or(t.firstErr, err)
			r.discardSession()
			delete(t.candidates, r)
		}
	}
}

func (t *takeover) startSession(r *relay, state *checkpoint, copiesRestored <-chan struct{}) {
	r.startOwnership(t.ownerName)
	r.machine.HandleTakeover()
	timeout := r.settings.deployment.Sessions.LeaseGracePeriod
	if r.transcript.Size() != state.transcriptSize {
		r.machine.HandleTranscriptLoss()
	} else if r.machine.GetTier() == protocol.Cheap {
		timeout = cheapResumeTimeout
	}
	t.moves.adoptions.Increment("takeover")
	t.resumptions.Add(1)
	t.moves.sessions.Go(func() {
		r.runAdoptedSession(func() []resumedLeg {
			failpoint.Reach("before-lease-takeover")
			legs := r.resumeLegs(state.legs, getLeaseEpoch(state.epoch), timeout)
			r.socket.log.NotifyDurable(r.socket.barrier.Load(), t.resumptions.Done)
			r.socket.waitForCopies(copiesRestored)
			return legs
		})
	})
}
