package proxy

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"decoysplice/internal/base/failpoint"
	"decoysplice/internal/base/sleep"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/rpc"
	"decoysplice/internal/dataplane/steer"
)

const (
	// claimGroupSize is the number of flows in one call to a switch.
	claimGroupSize = 128
	// otherSwitchTimeout is the wait for the other switches once one has answered.
	otherSwitchTimeout = 100 * time.Millisecond
	claimRetryInterval = 100 * time.Millisecond
	// claimTimeout ends the attempts. A switch that returns later asks the proxies.
	claimTimeout = 10 * time.Second
	// reconciliationDelay lets the sessions that are dropped together share one request.
	reconciliationDelay = time.Second
)

// claimRound is the claims that go to the switches together.
type claimRound struct {
	claims []steer.Claim
	done   chan struct{}
}

// claimQueue collects the next round while one is under way.
type claimQueue struct {
	mutex sync.Mutex
	next  *claimRound
	// roundMutex is held during a round.
	roundMutex sync.Mutex
}

// routeFlow has the switches send an adopted flow here. A claim decides nothing about
// ownership, so the session continues without an answer too.
func (s *server) routeFlow(claim steer.Claim) {
	failpoint.Reach("before-claim", claim.Epoch)
	queue := &s.moves.claims
	claim.CreatesEntry = len(s.settings.Load().deployment.Switches) == 1
	queue.mutex.Lock()
	if queue.next == nil {
		queue.next = &claimRound{done: make(chan struct{})}
		go s.runClaimRound()
	}
	round := queue.next
	round.claims = append(round.claims, claim)
	queue.mutex.Unlock()
	<-round.done
}

func (s *server) runClaimRound() {
	queue := &s.moves.claims
	queue.roundMutex.Lock()
	defer queue.roundMutex.Unlock()
	queue.mutex.Lock()
	round := queue.next
	queue.next = nil
	queue.mutex.Unlock()
	defer close(round.done)

	switches := s.settings.Load().deployment.Switches
	wait, endWait := context.WithTimeout(s.moves.ctx, claimTimeout)
	defer endWait()
	var calls sync.WaitGroup
	for _, node := range switches {
		calls.Go(func() {
			flows, err := s.claimFlows(node, round.claims)
			if err == nil {
				time.AfterFunc(otherSwitchTimeout, endWait)
			}
			if len(switches) > 1 && wait.Err() == nil {
				for _, flow := range flows {
					_ = steer.SetSwitch(flow, node.Address.Addr()) // Without an entry, the socket's own switch applies.
				}
			}
		})
	}
	go func() { calls.Wait(); endWait() }()
	<-wait.Done()
}

// claimFlows returns the flows that node has routed here.
func (s *server) claimFlows(node config.Switch, claims []steer.Claim) (routed []steer.Flow, _ error) {
	ctx, cancel := context.WithTimeout(s.moves.ctx, claimTimeout)
	defer cancel()
	for group := range slices.Chunk(claims, claimGroupSize) {
		flows, err := steer.ClaimFlows.Call(ctx, s.moves.switches, node.Address.String(), group)
		for errors.Is(err, rpc.ErrUnavailable) && sleep.For(ctx, claimRetryInterval) {
			flows, err = steer.ClaimFlows.Call(ctx, s.moves.switches, node.Address.String(), group)
		}
		if routed = append(routed, flows...); err != nil {
			return routed, err
		}
	}
	return routed, nil
}

// scheduleReconciliation follows a dropped session. If its successor has died before the
// claim, the flow still names this proxy, and only a switch can have the client reset.
func (s *server) scheduleReconciliation() {
	if s.moves.isReconciliationDue.Swap(true) {
		return
	}
	time.AfterFunc(reconciliationDelay, func() {
		s.moves.isReconciliationDue.Store(false)
		ctx, cancel := context.WithTimeout(s.moves.ctx, claimTimeout)
		defer cancel()
		var calls sync.WaitGroup
		for _, node := range s.settings.Load().deployment.Switches {
			// A switch that restarts or regains contact reconciles by itself.
			calls.Go(func() { _, _ = steer.ReconcileFlows.Call(ctx, s.moves.switches, node.Address.String(), struct{}{}) })
		}
		calls.Wait()
	})
}
