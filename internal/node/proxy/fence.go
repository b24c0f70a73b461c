package proxy

import (
	"context"
	"errors"
	"log/slog"
	"sync"

	"decoysplice/internal/base/backoff"
	"decoysplice/internal/base/sleep"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/dataplane/steer"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
)

// errProxyLost has the reason that exports give for a session without a close record.
var errProxyLost = errors.New("proxy_lost")

// fenceOwner keeps the candidates whose owner can acknowledge no more input, and has
// acknowledged none since their checkpoints. Either all of switches drop its packets,
// or the capture nodes keep its records from becoming durable.
func (t *takeover) fenceOwner(ctx context.Context, switches []config.Switch) {
	deployment := t.settings.Load().deployment
	claimContext, isOwnerLost, cancel := t.probeOwner(ctx, t.ownerName)
	defer cancel()
	var positions map[record.SessionID]uint64
	err := t.claimOnSwitches(claimContext, switches)
	if err == nil {
		positions, err = t.capture.FindLastPositions(ctx, deployment.Captures, t.uncheckedBatches)
	} else if <-isOwnerLost { // Otherwise it may be serving through the kernel of the silent switch.
		positions, err = t.capture.FenceWriter(ctx, deployment.Captures, t.ownerName, t.listFences(), t.uncheckedBatches)
	}
	t.filterCandidates(func(_ *relay, state *checkpoint) error { return errors.Join(err, checkPosition(ctx, state, positions)) })
}

// probeOwner asks the capture nodes whether they have lost the proxy too. The context ends if
// so, since a silent switch is then not worth waiting for.
func (s *server) probeOwner(ctx context.Context, proxyName string) (_ context.Context, isLost <-chan bool, _ context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	deployment, result := s.settings.Load().deployment, make(chan bool, 1)
	go func() {
		owner, err := config.Find(deployment.Proxies, proxyName)
		isLost := err == nil && s.capture.IsWriterLost(ctx, deployment.Captures, owner.Node)
		if result <- isLost; isLost {
			cancel()
		}
	}()
	return ctx, result, cancel
}

// claimOnSwitches discards the candidates whose claim one of switches refuses. It fails if one does not answer.
func (t *takeover) claimOnSwitches(ctx context.Context, switches []config.Switch) error {
	claims, results, failures := t.listClaims(""), make([]map[steer.Flow]bool, len(switches)), make([]error, len(switches))
	var calls sync.WaitGroup
	for index, node := range switches {
		calls.Go(func() {
			results[index], failures[index] = claimInGroups(ctx, claims, func(ctx context.Context, group []steer.Claim) (map[steer.Flow]bool, error) {
				owned, err := callNode(ctx, t.moves.switches, steer.ClaimFlows, node.Address, group)
				return steer.NewFlowSet(owned), err
			})
		})
	}
	calls.Wait()
	for index, isOwner := range results {
		if failures[index] == nil {
			t.keepOwned(isOwner, nil)
		}
	}
	return errors.Join(failures...)
}

func (t *takeover) listFences() record.Fences {
	fences := record.Fences{}
	for r, state := range t.candidates {
		fences[r.getSessionID()] = uint16(state.epoch)
	}
	return fences
}

func (c *connection) getSessionID() record.SessionID {
	id, _ := record.Parse(c.binding.SessionID) // A connection has a valid one.
	return id
}

// publishFences leaves fences on every capture node, so that the former owner stops using
// its decoys as soon as it reaches one.
func (t *takeover) publishFences(fences record.Fences) {
	s, ownerName := t.server, t.ownerName
	t.resumptions.Wait()
	for _, listed := range s.settings.Load().deployment.Captures {
		go func() {
			retry := backoff.Backoff{Minimum: heartbeatInterval, Maximum: moveTimeout}
			for ctx := s.moves.ctx; ctx.Err() == nil; sleep.For(ctx, retry.RecordFailure()) {
				node, err := config.Find(s.settings.Load().deployment.Captures, listed.Name)
				if err != nil || s.capture.SendFences(ctx, node.Node, ownerName, fences) == nil {
					return
				}
			}
		}()
	}
}

func (s *server) hasSeveralSwitches() bool { return len(s.settings.Load().deployment.Switches) > 1 }

// confirmOwnership silences the session's close unless one more record becomes durable. A stopped
// switch would pass the FIN of a former owner that has not learned of its fence.
func (c *connection) confirmOwnership() {
	if !c.server.hasSeveralSwitches() || c.relay.Load() == nil {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), inspectionTimeout)
	defer cancel()
	if c.socket.log.WaitDurable(ctx, c.socket.log.AppendMessage(protocol.Output, protocol.Message{})) != nil {
		c.socket.Abandon()
	}
}

// dropFencedSessions ends the sessions that another proxy has fenced.
func (s *server) dropFencedSessions(fences record.Fences) {
	count := 0
	for key := range s.connections.Range {
		c := key.(*connection)
		if c.socket.log.GetPosition().Epoch >= fences[c.getSessionID()] {
			continue
		}
		if !c.hasMoved.Swap(true) {
			// The takeover may have failed. Otherwise the successor's records void this one.
			c.socket.log.AppendEvent(event.Close{Reason: errProxyLost.Error()})
			count++
		}
		go func() {
			c.dropSession()
			c.socket.log.AbandonFenced()
		}()
	}
	if count > 0 {
		slog.Warn("dropped the sessions that another proxy has fenced", "count", count)
	}
}
