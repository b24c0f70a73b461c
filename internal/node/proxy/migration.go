package proxy

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"decoysplice/internal/base/failpoint"
	"decoysplice/internal/base/sleep"
	"decoysplice/internal/base/snapshot"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/flowtable"
	"decoysplice/internal/cluster/rpc"
	"decoysplice/internal/dataplane/gate"
	"decoysplice/internal/dataplane/steer"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
)

const (
	drainInterval = 100 * time.Millisecond
	// drainRetryInterval follows a round in which a successor or switch has failed.
	drainRetryInterval = 2 * time.Second
	// restTimeout bounds how long a frozen session waits for its messages to settle.
	restTimeout      = 25 * time.Millisecond
	restPollInterval = 200 * time.Microsecond
	// transcriptChunkSize is what one call carries, and so bounds what a frozen
	// session has left to copy.
	transcriptChunkSize = 1 << 20
)

// moveTimeout bounds each call of a migration.
var moveTimeout = failpoint.Override("move-timeout", 3*time.Second)

var (
	errUnmovable    = errors.New("the protocol's state cannot move")
	errOwnerUnknown = errors.New("neither the successor nor the switch has answered")
	// errClaimAbandoned reaches the owner as text.
	errClaimAbandoned = errors.New("the successor has abandoned a claim that the switch did not answer")
)

// migrateSessions moves sessions to other proxies while this one is drained or
// overloaded, until ctx ends.
func (s *server) migrateSessions(ctx context.Context) {
	var load shedder
	warnings := rate.Sometimes{Interval: 10 * time.Second}
	for sleep.For(ctx, drainInterval) {
		isDrained := s.moves.isDrained.Load()
		quota := load.computeQuota(s.admission.countConnections(), isDrained, s.steering.endpoint.IsOverloaded())
		if quota > 0 && !isDrained {
			warnings.Do(func() { slog.Warn("moving sessions to other proxies because of overload") })
		}
		if quota == 0 {
			continue
		}
		unmovableErr, err := s.migrateRelays(ctx, s.listMigrationCandidates(isDrained), quota)
		if err != nil {
			slog.Warn("a session stays on this proxy for now", "cause", err)
			sleep.For(ctx, failpoint.Override("drain-retry-interval", drainRetryInterval))
		} else if unmovableErr != nil && isDrained {
			warnings.Do(func() { slog.Warn("a session stays on this proxy", "cause", unmovableErr) })
		}
	}
}

// listMigrationCandidates has a random order, so that no session is always tried first.
func (s *server) listMigrationCandidates(isDrained bool) (candidates []*relay) {
	for _, value := range s.relays.Range {
		// A database session must stay where its cancel requests arrive.
		if r := value.(*relay); isDrained || !flowtable.HashesAddressesOnly(r.binding.Protocol) {
			candidates = append(candidates, r)
		}
	}
	rand.Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
	return candidates
}

// migrateRelays moves up to quota of candidates. One that cannot move because of its
// own state does not count. failure is that of a successor or switch.
func (s *server) migrateRelays(ctx context.Context, candidates []*relay, quota int) (unmovableErr, failure error) {
	var mutex sync.Mutex
	for quota > 0 && len(candidates) > 0 && failure == nil {
		count := min(quota, len(candidates))
		quota -= count
		var migrations errgroup.Group
		migrations.SetLimit(rpc.ConnectionLimit)
		for _, r := range candidates[:count] {
			migrations.Go(func() error {
				err := r.migrateSession(ctx)
				mutex.Lock()
				defer mutex.Unlock()
				switch {
				case errors.Is(err, snapshot.ErrBusy), errors.Is(err, gate.ErrClosing):
				case errors.Is(err, errUnmovable):
					unmovableErr = err
				default:
					return err
				}
				quota++
				return nil
			})
		}
		candidates, failure = candidates[count:], migrations.Wait()
	}
	return unmovableErr, failure
}

// migration is one attempt to move a session. It is decided by the first claim
// of its epoch that reaches the switch, and until then it can be undone.
type migration struct {
	*relay
	switchAddress, successor netip.AddrPort
	feed                     replicaFeed
	copiedSize               int64
	legs                     []suspendedLeg
}

func (r *relay) migrateSession(ctx context.Context) error {
	defer r.recoverPanic()
	node, err := steer.FindSwitch(r.server.settings.Load().deployment.Switches, r.getFlow())
	if err != nil {
		return err
	}
	successor, err := callNode(ctx, r.server.moves.switches, steer.FindSuccessor, node.Address, r.getFlow())
	if err != nil {
		return err
	}
	m := &migration{relay: r, switchAddress: node.Address, successor: successor.Address, feed: replicaFeed{id: rand.Uint64()}}
	if err := m.copyTranscript(ctx); err != nil {
		return err
	}
	r.owner.injections.Lock()
	defer r.owner.injections.Unlock()
	if err := m.freezeSession(); err != nil {
		return err
	}
	previousEpoch := r.owner.epoch
	if err := m.transferSession(ctx); err != nil {
		r.thawSocket()
		r.continueSession(r.resumeLegs(m.legs, getLeaseEpoch(r.owner.epoch)+1, r.settings.deployment.Sessions.LeaseGracePeriod))
		if r.owner.epoch != previousEpoch {
			// The switch compares only the low byte of an epoch, so it must not fall behind.
			r.server.announceClaim(r.getClaim())
			r.owner.hasNewEpoch.Store(true)
		}
		return fmt.Errorf("move session %s to %s: %w", r.binding.SessionID, successor.Name, err)
	}
	r.dropSession()
	return nil
}

// getLeaseEpoch leaves the odd numbers to an owner that takes its leases back.
func getLeaseEpoch(ownerEpoch uint32) uint32 { return 2 * ownerEpoch }

func callNode[Request, Response any](ctx context.Context, client *rpc.Client, method rpc.Method[Request, Response], address netip.AddrPort, request Request) (Response, error) {
	ctx, cancel := context.WithTimeout(ctx, moveTimeout)
	defer cancel()
	return method.Call(ctx, client, address.String(), request)
}

// dropSession ends a session that has another owner, without a record. That owner may
// not have reached the slot's agent yet, so the slot waits for it for one grace period.
func (c *connection) dropSession() {
	c.keepsSlot.Store(true)
	c.abandonSession()
}

func (c *connection) abandonSession() {
	c.hasMoved.Store(true)
	c.socket.Abandon()
	c.abortSession(errors.New("moved"))
}

func (m *migration) sendBatch(ctx context.Context, batch replicaBatch) error {
	return m.feed.sendBatch(batch, func(encoded []byte) error {
		_, err := migrateReplica.Call(ctx, m.server.moves.proxies, m.successor.String(), encoded)
		return err
	})
}

// copyTranscript sends all but the last chunk while the session runs.
func (m *migration) copyTranscript(ctx context.Context) error {
	for previousRemainder := int64(math.MaxInt64); ; {
		m.mutex.Lock()
		remainder := m.transcript.Size() - m.copiedSize
		if remainder <= transcriptChunkSize || m.closeReason != "" {
			m.mutex.Unlock()
			return nil
		}
		update, err := m.buildUpdateLocked(&m.copiedSize, m.copiedSize+transcriptChunkSize)
		m.mutex.Unlock()
		if remainder > previousRemainder {
			return fmt.Errorf("%w: the transcript grows faster than it is copied", snapshot.ErrBusy)
		}
		if err == nil {
			callContext, cancel := context.WithTimeout(ctx, moveTimeout)
			err = m.sendBatch(callContext, replicaBatch{updates: []replicaUpdate{update}})
			cancel()
		}
		if err != nil {
			return err
		}
		previousRemainder = remainder
	}
}

func (m *migration) freezeSession() error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.owner.phase != ownerRunning || m.closeReason != "" {
		return snapshot.ErrBusy
	}
	if err := m.socket.Freeze(); err != nil {
		return err
	}
	m.owner.phase = ownerFrozen
	if freezer, ok := m.attacker.(protocol.Freezer); ok {
		freezer.SetFrozen(true)
	}
	return nil
}

// transferSession returns nil if the successor owns the session.
func (m *migration) transferSession(ctx context.Context) error {
	batch, lastSequence, err := m.buildLastBatch()
	if err != nil {
		return err
	}
	logContext, cancel := context.WithTimeout(ctx, moveTimeout)
	defer cancel()
	if err := m.socket.log.WaitDurable(logContext, lastSequence); err != nil {
		return err
	}
	ctx, cancelCalls := context.WithCancel(ctx)
	defer cancelCalls()
	// The first to know the outcome decides: the successor or the switch.
	outcomes, successorLoss := make(chan error, 2), make(chan struct{})
	go func() {
		if err := m.sendBatch(ctx, batch); errors.Is(err, rpc.ErrUnavailable) {
			close(successorLoss)
		} else {
			outcomes <- err
		}
	}()
	select {
	case err = <-outcomes:
		return m.applyOutcome(err)
	case <-successorLoss:
	case <-time.After(moveTimeout):
	}
	claim := m.getClaim()
	go func() { outcomes <- m.reclaimFlow(ctx, claim) }()
	return m.applyOutcome(<-outcomes)
}

// reclaimFlow returns nil if the switch has granted claim to the successor first.
func (m *migration) reclaimFlow(ctx context.Context, claim steer.Claim) error {
	isOwner, err := m.server.claimFlows(ctx, m.switchAddress, []steer.Claim{claim})
	if err != nil {
		return fmt.Errorf("%w: %w", errOwnerUnknown, err)
	}
	if isOwner[claim.Flow] {
		return errors.New("the successor did not answer")
	}
	return nil
}

// applyOutcome returns nil if this proxy must drop the session.
func (m *migration) applyOutcome(err error) error {
	if errors.Is(err, errOwnerUnknown) {
		// Dropping the session is safe under either outcome. A successor's records void this one.
		m.Record(event.Close{Reason: "the switch did not confirm a move"})
		slog.Error("dropping a session", "session", m.binding.SessionID, "error", err)
		return nil
	}
	if err != nil && err.Error() == errClaimAbandoned.Error() {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.owner.epoch++ // The switch may have granted the successor's, or may still do so.
	}
	return err
}

// claimMovingFlow returns nil if the switch grants claim. With several switches, it soon
// leaves the session to its owner, since another switch may carry the flow by then.
func (s *server) claimMovingFlow(ctx context.Context, switchAddress netip.AddrPort, claim steer.Claim) error {
	if len(s.settings.Load().deployment.Switches) > 1 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, moveTimeout)
		defer cancel()
	}
	isOwner, err := s.claimFlows(ctx, switchAddress, []steer.Claim{claim})
	if err != nil {
		slog.Warn("abandoning a claim", "switch", switchAddress, "error", err)
		return errClaimAbandoned
	}
	if !isOwner[claim.Flow] {
		return errFlowClaimed
	}
	return nil
}

func (r *relay) getClaim() steer.Claim {
	return steer.Claim{Flow: r.getFlow(), Epoch: r.owner.epoch, CreatesEntry: true}
}

// claimFlows repeats claims until it has an answer. It gives up only if another
// switch may carry the flows by then, whose clients must not wait for this one.
func (s *server) claimFlows(ctx context.Context, switchAddress netip.AddrPort, claims []steer.Claim) (isOwner map[steer.Flow]bool, _ error) {
	if deployment := s.settings.Load().deployment; len(deployment.Switches) > 1 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, deployment.Sessions.LeaseGracePeriod)
		defer cancel()
	}
	for {
		owned, err := callNode(ctx, s.moves.switches, steer.ClaimFlows, switchAddress, claims)
		isListed := slices.ContainsFunc(s.settings.Load().deployment.Switches, func(node config.Switch) bool { return node.Address == switchAddress })
		if !errors.Is(err, rpc.ErrUnavailable) || ctx.Err() != nil || !isListed {
			return steer.NewFlowSet(owned), err
		}
		sleep.For(ctx, drainInterval)
	}
}

func (m *migration) buildLastBatch() (batch replicaBatch, lastSequence uint64, err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if !m.waitUntilLocked(m.canSuspendLocked) {
		return batch, 0, fmt.Errorf("%w: the session did not come to rest", snapshot.ErrBusy)
	}
	// An adapter that is busy shows here, before the legs are touched.
	if _, err := snapshot.Encode(&m.attacker, m.listExternals()...); err != nil {
		return batch, 0, fmt.Errorf("%w: %w", errUnmovable, err)
	}
	m.owner.epoch++
	m.owner.isEpochPending = true
	m.legs, err = m.suspendLegsLocked()
	if !m.waitUntilLocked(m.hasSettledLegsLocked) || err != nil || len(m.legs) != len(m.relay.legs) {
		return batch, 0, errors.Join(snapshot.ErrBusy, err)
	}
	state, err := m.buildCheckpointLocked()
	if err != nil {
		return batch, 0, err
	}
	m.owner.phase = ownerInDoubt
	update, transcriptErr := m.buildUpdateLocked(&m.copiedSize, math.MaxInt64)
	state.socket, err = m.socket.SaveState()
	if err := errors.Join(err, transcriptErr); err != nil {
		return batch, 0, err
	}
	// A backup does not read the successor's records, so this one outdates its checkpoint.
	m.socket.appendOutput(protocol.Message{})
	state.legs, state.log = m.legs, m.socket.log.GetPosition()
	update.checkpoint, err = snapshot.Encode(state)
	return replicaBatch{updates: []replicaUpdate{update}, adoptionSwitch: m.switchAddress}, state.log.LastSequence, err
}

func (m *migration) waitUntilLocked(isDone func() bool) bool {
	for deadline := time.Now().Add(restTimeout); !isDone(); {
		if time.Now().After(deadline) {
			return false
		}
		m.mutex.Unlock()
		time.Sleep(restPollInterval)
		m.mutex.Lock()
	}
	return true
}

func (m *migration) canSuspendLocked() bool {
	for _, l := range m.relay.legs {
		if l.lease == nil {
			return false
		}
	}
	return m.isAtRestLocked()
}

// hasSettledLegsLocked reports whether the goroutines of the suspended legs have
// told the machine all that they read and wrote.
func (m *migration) hasSettledLegsLocked() bool {
	return !slices.ContainsFunc(m.legs, func(suspended suspendedLeg) bool {
		l := m.relay.legs[suspended.id]
		return l != nil && (l.outputCount != suspended.token.OutputCount || !l.outbox.isEmpty())
	})
}
