package steer

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/vishvananda/netlink/nl"

	"decoysplice/internal/base/sleep"
	"decoysplice/internal/cluster/flowtable"
	"decoysplice/internal/cluster/pki"
	"decoysplice/internal/cluster/rpc"
	"decoysplice/internal/dataplane/rawtcp"
)

const (
	// challengeInterval exceeds Linux's rate limit on a socket's challenge ACKs.
	challengeInterval = 550 * time.Millisecond
	challengeCount    = 4
	reportInterval    = 200 * time.Millisecond
	takeoverTimeout   = 20 * time.Second
	reportTimeout     = 2 * time.Second
)

// The calls with which a switch reports a lost proxy.
var (
	// RecordLoss asks another proxy to close the lost one's sessions in the capture log.
	// It fails while that one serves through another switch.
	RecordLoss = rpc.Method[Loss, struct{}]{Path: "/v1/record-loss", Roles: []pki.Role{pki.RoleSwitch}}
	// TakeOver returns once the called proxy has claimed the lost one's flows for which it is the standby.
	TakeOver = rpc.Method[Loss, struct{}]{Path: "/v1/take-over", Roles: []pki.Role{pki.RoleSwitch}}
	// FreeTuples makes a proxy destroy the closed sockets of earlier connections, which would answer a lost flow with no reset.
	FreeTuples = rpc.Method[[]Flow, struct{}]{Path: "/v1/free-tuples", Roles: []pki.Role{pki.RoleSwitch}}
	// AbortFlows tells a proxy that has returned which flows it has lost.
	AbortFlows = rpc.Method[Loss, struct{}]{Path: "/v1/abort-flows", Roles: []pki.Role{pki.RoleSwitch}}
)

// GetHealth asks a switch for its view of a proxy.
var GetHealth = rpc.Method[string, flowtable.Health]{Path: "/v1/proxy-health", Roles: []pki.Role{pki.RoleProxy}}

// Loss says when a switch gave up the flows of a proxy.
type Loss struct {
	Proxy string    `json:"proxy"`
	Time  time.Time `json:"time"`
	Flows []Flow    `json:"flows,omitempty"`
	// TakenFlows have another owner, and are not among Flows.
	TakenFlows []Flow `json:"taken_flows,omitempty"`
	// HasExited is set if the proxy's process has ended. Otherwise only this switch
	// is known to have lost it.
	HasExited bool `json:"has_exited,omitempty"`
	// Age is the time since the loss. It concerns no session that has arrived meanwhile.
	Age time.Duration `json:"age,omitempty"`
}

// NewFlowSet returns the set of flows.
func NewFlowSet(flows []Flow) map[Flow]bool {
	set := make(map[Flow]bool, len(flows))
	for _, flow := range flows {
		set[flow] = true
	}
	return set
}

// handleLoss offers the flows of a lost proxy to its standbys, and resets the rest.
// The installed rules must fence it.
func (s *flowSwitch) handleLoss(ctx context.Context, lost flowtable.Proxy, hasExited bool) {
	loss, isDead := Loss{Proxy: lost.Name, Time: time.Now(), Flows: listFlowsOf(lost), HasExited: hasExited}, s.getHealth(lost) == flowtable.Dead
	if len(loss.Flows) > 0 || hasExited { // The report of the loss follows the takeovers of other switches' flows too.
		loss.TakenFlows = s.offerFlows(ctx, lost, loss)
		loss.Flows = subtractFlows(loss.Flows, loss.TakenFlows)
	}
	s.liftFence(lost)
	if len(loss.Flows)+len(loss.TakenFlows) > 0 {
		slog.Warn("resetting the flows of a lost proxy", "proxy", lost.Name, "count", len(loss.Flows), "taken_count", len(loss.TakenFlows))
		go s.challengeFlows(ctx, lost, loss.Flows)
	}
	// A new incarnation records its predecessor's loss itself.
	if isDead {
		s.reportLoss(ctx, lost, loss)
	}
}

// reportLoss closes the sessions of lost in the log, and in its process if that returns.
func (s *flowSwitch) reportLoss(ctx context.Context, lost flowtable.Proxy, loss Loss) {
	isRecorded := false
	for ; ctx.Err() == nil && s.getHealth(lost) != ""; sleep.For(ctx, reportInterval) {
		if s.getHealth(lost) == flowtable.Dead {
			isRecorded = isRecorded || s.recordLoss(ctx, lost.Cell, Loss{Proxy: loss.Proxy, Time: loss.Time, HasExited: loss.HasExited})
			continue
		}
		if !isRecorded { // A session continues if neither the log nor its client has seen it end.
			loss.Flows = subtractFlows(loss.Flows, listFlowsOf(lost))
		}
		if loss.Age = time.Since(loss.Time); callProxy(ctx, s.client, AbortFlows, lost, loss) == nil {
			return
		}
	}
}

func subtractFlows(flows, removed []Flow) []Flow {
	isRemoved := NewFlowSet(removed)
	return slices.DeleteFunc(slices.Clone(flows), func(flow Flow) bool { return isRemoved[flow] })
}

// offerFlows asks all other proxies of the cell, since any can be a standby. It returns the flows that have another owner afterwards.
func (s *flowSwitch) offerFlows(ctx context.Context, lost flowtable.Proxy, loss Loss) (taken []Flow) {
	var calls sync.WaitGroup
	for _, proxy := range s.installed.Load().table.SelectCell(lost.Cell).Proxies {
		if proxy.Name != lost.Name && s.getHealth(proxy) != flowtable.Dead {
			calls.Go(func() {
				if err := s.callStandby(ctx, proxy, Loss{Proxy: loss.Proxy, HasExited: loss.HasExited}); err != nil {
					slog.Warn("a standby did not take sessions over", "standby", proxy.Name, "error", err)
				}
			})
		}
	}
	calls.Wait()
	remaining := subtractFlows(loss.Flows, subtractFlows(loss.Flows, listFlowsOf(lost)))
	if len(remaining) == 0 {
		return loss.Flows
	}
	marks, _ := s.findOwnerMarks(ctx, remaining) // This switch may have missed claims.
	for flow, mark := range marks {
		if getOwnerMark(mark) != getPeer(lost).getMark() && s.correctOwner(flow, mark) == nil {
			taken = append(taken, flow)
		}
	}
	return append(taken, subtractFlows(loss.Flows, remaining)...)
}

// callStandby prefers a slow takeover to resets, as long as the standby shows signs of life.
func (s *flowSwitch) callStandby(ctx context.Context, standby flowtable.Proxy, loss Loss) error {
	ctx, cancel := context.WithTimeout(ctx, takeoverTimeout)
	defer cancel()
	go func() {
		defer cancel()
		for answerTime := time.Now(); time.Since(answerTime) < reportTimeout && ctx.Err() == nil; sleep.For(ctx, flowtable.ProbeInterval) {
			switch s.installed.Load().health[standby.Name] {
			case flowtable.Dead:
				return
			case flowtable.Ready, flowtable.Unready:
				answerTime = time.Now()
			default:
			}
		}
	}()
	_, err := TakeOver.Call(ctx, s.client, standby.Address.String(), loss)
	return err
}

func (s *flowSwitch) getHealth(proxy flowtable.Proxy) flowtable.Health {
	return s.installed.Load().health[proxy.Name]
}

// recordLoss prefers the log of the lost proxy's cell.
func (s *flowSwitch) recordLoss(ctx context.Context, cellName string, loss Loss) (isRecorded bool) {
	cells := s.installed.Load().assignment.Cells
	if len(cells) == 0 {
		return false
	}
	buckets := cells[max(slices.IndexFunc(cells, func(cell flowtable.CellBuckets) bool { return cell.Name == cellName }), 0)].Buckets
	return callProxy(ctx, s.client, RecordLoss, buckets[rand.IntN(len(buckets))], loss) == nil
}

func callProxy[Request any](ctx context.Context, client *rpc.Client, method rpc.Method[Request, struct{}], proxy flowtable.Proxy, request Request) error {
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	_, err := method.Call(ctx, client, proxy.Address.String(), request)
	return err
}

// challengeFlows leaves the flows that stay open to reconcileFlows.
func (s *flowSwitch) challengeFlows(ctx context.Context, lost flowtable.Proxy, flows []Flow) {
	defer s.requestReconciliation()
	for range challengeCount {
		s.sendChallenges(flows)
		if len(flows) == 0 || !sleep.For(ctx, challengeInterval) {
			return
		}
		isChallenged := NewFlowSet(flows)
		flows = slices.DeleteFunc(listFlowsOf(lost), func(flow Flow) bool { return !isChallenged[flow] })
		s.freeTuples(ctx, flows)
	}
	if len(flows) > 0 {
		slog.Warn("some flows of a lost proxy are still open", "proxy", lost.Name, "count", len(flows))
	}
}

// freeTuples calls each proxy that may get flows: by its bucket, or as their owner after a restart.
// It leaves a failure to the next challenge.
func (s *flowSwitch) freeTuples(ctx context.Context, flows []Flow) {
	ctx, cancel := context.WithTimeout(ctx, locateTimeout)
	defer cancel()
	installed := s.installed.Load()
	flowsByCell := installed.groupFlowsByCell(flows, *s.foreignCells.Load())
	var calls sync.WaitGroup
	for _, proxy := range installed.table.Proxies {
		if requested := flowsByCell[proxy.Cell]; len(requested) > 0 && installed.health[proxy.Name].IsAnswering() {
			calls.Go(func() { _ = callProxy(ctx, s.client, FreeTuples, proxy, requested) })
		}
	}
	calls.Wait()
}

// sendChallenges makes clients that only read send a segment, which a live proxy
// answers with a reset. The switch cannot send that reset, since it does not
// know the exact sequence number (RFC 5961). A repeated SYN-ACK gets a reply
// whatever its number, and passes stateful firewalls.
func (s *flowSwitch) sendChallenges(flows []Flow) {
	s.allowResets(flows)
	for _, flow := range flows {
		// A failed send is repeated like a lost one.
		_ = s.uplink.Send(rawtcp.Segment{
			Tuple: flow.GetTuple(), Network: rawtcp.Network{HopLimit: forwardedHopLimit},
			Flags: rawtcp.SYN | rawtcp.ACK, Sequence: rand.Uint32(), Ack: rand.Uint32(),
		})
	}
}

// allowResets passes the resets of the proxies that now get flows, which may be
// their former owners.
func (s *flowSwitch) allowResets(flows []Flow) {
	const keysPerTransaction = 512
	s.mutex.Lock()
	defer s.mutex.Unlock()
	installed := s.installed.Load()
	if len(installed.assignment.Cells) == 0 {
		return
	}
	var keys [][]byte
	for _, flow := range flows {
		keys = append(keys, buildOwnerKey(getPeer(findAssignedProxy(installed.assignment, installed.table.Services, flow)).getMark(), flow))
	}
	for group := range slices.Chunk(keys, keysPerTransaction) {
		if err := s.tunnel.table.SwapKeys(buildFormerOwners(), nil, group); err != nil {
			slog.Error("some flows of a lost proxy may get no reset", "error", err)
		}
	}
}

func listFlowsOf(proxy flowtable.Proxy) []Flow {
	flowsByMark, err := listOpenFlows(nl.TCP_CONNTRACK_NONE)
	if err != nil {
		slog.Error("cannot read the conntrack table", "error", err)
	}
	return flowsByMark[getPeer(proxy).getMark()]
}

// liftFence leaves a failure to the next tick.
func (s *flowSwitch) liftFence(proxy flowtable.Proxy) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index, installed := slices.Index(s.fencedProxies, proxy), s.installed.Load()
	s.fencedProxies = slices.Delete(s.fencedProxies, index, index+1)
	s.ruleErr.Set(s.reconcileRules(installed.table, installed.health, installed.shares))
}
