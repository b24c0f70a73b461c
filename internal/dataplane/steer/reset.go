package steer

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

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
	reportTimeout     = 2 * time.Second
)

// The calls with which a switch reports a lost proxy.
var (
	// RecordLoss asks another proxy to close the lost one's sessions in the capture log.
	RecordLoss = rpc.Method[Loss, struct{}]{Path: "/v1/record-loss", Roles: []pki.Role{pki.RoleSwitch}}
	// AbortFlows tells a proxy that has returned which flows it has lost.
	AbortFlows = rpc.Method[[]Flow, struct{}]{Path: "/v1/abort-flows", Roles: []pki.Role{pki.RoleSwitch}}
)

// Loss says when a switch gave up the flows of a proxy.
type Loss struct {
	Proxy string    `json:"proxy"`
	Time  time.Time `json:"time"`
}

// handleLoss ends the flows that a lost proxy had. The installed rules must
// reflect its health.
func (s *flowSwitch) handleLoss(ctx context.Context, lost flowtable.Proxy) {
	loss, isDead := Loss{Proxy: lost.Name, Time: time.Now()}, s.getHealth(lost) == flowtable.Dead
	flowsByMark, err := listOpenFlows()
	flows := flowsByMark[getPeer(lost).getMark()]
	if len(flows) == 0 && err == nil {
		return
	}
	slog.Warn("resetting the flows of a lost proxy", "proxy", lost.Name, "count", len(flows), "error", err)
	go s.challengeFlows(ctx, lost, flows)
	// A new incarnation records its predecessor's loss itself.
	if !isDead {
		return
	}
	for s.getHealth(lost) == flowtable.Dead && !s.recordLoss(ctx, loss) && ctx.Err() == nil {
		sleep.For(ctx, reportInterval)
	}
	for sleep.For(ctx, reportInterval) && s.getHealth(lost) != "" {
		if s.getHealth(lost) != flowtable.Dead && callProxy(ctx, s.client, AbortFlows, lost, flows) == nil {
			return
		}
	}
}

func (s *flowSwitch) getHealth(proxy flowtable.Proxy) flowtable.Health {
	return s.installed.Load().health[proxy.Name]
}

func (s *flowSwitch) recordLoss(ctx context.Context, loss Loss) (isRecorded bool) {
	buckets := s.installed.Load().buckets
	return len(buckets) > 0 && callProxy(ctx, s.client, RecordLoss, buckets[rand.IntN(len(buckets))], loss) == nil
}

func callProxy[Request any](ctx context.Context, client *rpc.Client, method rpc.Method[Request, struct{}], proxy flowtable.Proxy, request Request) error {
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	_, err := method.Call(ctx, client, proxy.Address.String(), request)
	return err
}

// challengeFlows makes clients that only read send a segment, which a live proxy
// answers with a reset. The switch cannot send that reset, since it does not
// know the exact sequence number (RFC 5961). A repeated SYN-ACK gets a reply
// whatever its number, and passes stateful firewalls.
func (s *flowSwitch) challengeFlows(ctx context.Context, lost flowtable.Proxy, flows []Flow) {
	for range challengeCount {
		isChallenged := make(map[Flow]bool, len(flows))
		for _, flow := range flows {
			isChallenged[flow] = true
			// A failed send is repeated like a lost one.
			_ = s.uplink.Send(rawtcp.Segment{
				Tuple:   rawtcp.Tuple{Source: flow.Target, Destination: flow.Source},
				Network: rawtcp.Network{HopLimit: forwardedHopLimit},
				Flags:   rawtcp.SYN | rawtcp.ACK, Sequence: rand.Uint32(), Ack: rand.Uint32(),
			})
		}
		if !sleep.For(ctx, challengeInterval) {
			return
		}
		flowsByMark, _ := listOpenFlows() // The first listing has reported any error.
		flows = slices.DeleteFunc(flowsByMark[getPeer(lost).getMark()], func(flow Flow) bool { return !isChallenged[flow] })
	}
}
