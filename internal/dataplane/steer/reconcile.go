package steer

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/vishvananda/netlink/nl"

	"decoysplice/internal/base/sleep"
	"decoysplice/internal/cluster/flowtable"
	"decoysplice/internal/cluster/pki"
	"decoysplice/internal/cluster/rpc"
)

// A switch that was stopped or cut off has missed moves and restarts, and a challenge
// can be lost. So after each such event, it compares its entries with the proxies'
// sockets until each entry names its owner or has ended.
const (
	// The interval between rounds doubles between these bounds.
	minReconcileInterval, maxReconcileInterval = challengeInterval, 30 * time.Second
	// unownedRoundLimit is the number of rounds after which a flow's client counts as gone.
	unownedRoundLimit = 10
)

// FindSockets returns those flows for which a proxy's kernel has a socket.
var FindSockets = rpc.Method[[]Flow, []Flow]{Path: "/v1/sockets", Roles: []pki.Role{pki.RoleSwitch}}

// ReconcileFlows tells a switch that the caller has dropped sockets without a packet.
var ReconcileFlows = rpc.Method[struct{}, struct{}]{Path: "/v1/reconcile", Roles: []pki.Role{pki.RoleProxy}}

func (s *flowSwitch) requestReconciliation() {
	select {
	case s.reconcileRequests <- struct{}{}:
	default:
	}
}

// reconcileFlows serves requestReconciliation until ctx ends.
func (s *flowSwitch) reconcileFlows(ctx context.Context) {
	var roundCounts map[Flow]int
	var retry <-chan time.Time
	for interval := minReconcileInterval; ; sleep.For(ctx, minReconcileInterval) {
		select {
		case <-ctx.Done():
			return
		case <-s.reconcileRequests:
			interval = minReconcileInterval
		case <-retry:
			interval = min(2*interval, maxReconcileInterval)
		}
		flows, isComplete := s.listStaleFlows(ctx)
		roundCounts, retry = s.repairFlows(ctx, flows, roundCounts), nil
		if len(flows) > 0 || !isComplete {
			retry = time.After(interval)
		}
	}
}

// listStaleFlows returns the established flows whose entry names a proxy without their
// socket. It omits silent and fenced proxies, since either state ends with a request.
func (s *flowSwitch) listStaleFlows(ctx context.Context) (stale []Flow, isComplete bool) {
	flowsByMark, err := listOpenFlows(nl.TCP_CONNTRACK_ESTABLISHED)
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	var mutex sync.Mutex
	var calls sync.WaitGroup
	installed, isComplete := s.installed.Load(), err == nil
	for _, proxy := range installed.table.Proxies {
		health, mark := installed.health[proxy.Name], getPeer(proxy).getMark()
		flows, isFenced := flowsByMark[mark], slices.Contains(installed.fencedProxies, getPeer(proxy))
		if isFenced || health != flowtable.Dead {
			delete(flowsByMark, mark)
		}
		if isFenced || !health.IsAnswering() || len(flows) == 0 {
			continue
		}
		calls.Go(func() {
			found, err := FindSockets.Call(ctx, s.client, proxy.Address.String(), flows)
			mutex.Lock()
			defer mutex.Unlock()
			if isComplete = isComplete && err == nil; err == nil {
				stale = append(stale, subtractFlows(flows, found)...)
			}
		})
	}
	calls.Wait()
	for _, flows := range flowsByMark {
		stale = append(stale, flows...)
	}
	deployment := s.getState().Deployment
	return slices.DeleteFunc(stale, func(flow Flow) bool { // The table has the machine's own connections too.
		_, isService := deployment.FindService(flow.Target)
		return !isService
	}), isComplete
}

// repairFlows gives each of flows to its owner, or has it reset. It returns the number of
// consecutive rounds in which each was stale. In its first, a flow may only have closed.
func (s *flowSwitch) repairFlows(ctx context.Context, flows []Flow, previousCounts map[Flow]int) map[Flow]int {
	if len(flows) == 0 {
		return nil
	}
	marks, scopes := s.findOwnerMarks(ctx, flows)
	canReset := len(s.installed.Load().assignment.Cells) > 0 && s.routeErr.Get() == nil
	roundCounts := map[Flow]int{}
	var challenged []Flow
	for _, flow := range flows {
		mark, isOwned := marks[flow]
		if roundCounts[flow] = previousCounts[flow]; !isOwned && (!canReset || scopes[flow] != searchedAll) {
			continue
		}
		roundCounts[flow]++
		var err error
		switch roundCount := roundCounts[flow]; {
		case isOwned && roundCount == 1:
			err = s.correctOwner(flow, mark)
		case isOwned, roundCount > unownedRoundLimit: // The flow's next packet, if any, goes to the locator.
			err = deleteEntry(flow)
		case roundCount > 1:
			challenged = append(challenged, flow)
		}
		if err != nil {
			slog.Debug("a stale flow stays until the next round", "error", err)
		}
	}
	s.freeTuples(ctx, challenged)
	s.sendChallenges(challenged)
	return roundCounts
}
