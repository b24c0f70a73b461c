package proxy

import (
	"context"
	"time"

	"decoysplice/internal/base/sleep"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/pki"
	"decoysplice/internal/cluster/rpc"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/postgres"
	"decoysplice/internal/protocol/sqlwire"
)

const (
	// cancelCallTimeout bounds the wait for a silent proxy.
	cancelCallTimeout = time.Second
	// cancelRetryInterval is the wait for a session that is moving.
	cancelRetryInterval = 10 * time.Millisecond
)

// cancelResult is the answer of one proxy. That of several is their maximum.
type cancelResult int

const (
	cancelNotFound cancelResult = iota
	// cancelUnanswered is never repeated, since a second cancel could hit a later statement.
	cancelUnanswered
	cancelSessionMoving
	cancelInjected
)

var cancelQuery = rpc.Method[sqlwire.Cancel, cancelResult]{Path: "/v1/cancel", Roles: []pki.Role{pki.RoleProxy}}

func handleCancel(_ context.Context, _ string, cancel sqlwire.Cancel) (cancelResult, error) {
	return injectCancel(cancel), nil
}

func injectCancel(cancel sqlwire.Cancel) cancelResult {
	if target, found := sqlwire.FindSession(cancel.Key).(*connection); found {
		return target.injectInput(cancel.BuildInput())
	}
	return cancelNotFound
}

func (c *connection) Inject(input protocol.Message) { c.injectInput(input) }

func (c *connection) injectInput(input protocol.Message) cancelResult {
	r := c.relay.Load()
	if r == nil || !r.owner.injections.TryRLock() {
		return cancelSessionMoving
	}
	defer r.owner.injections.RUnlock()
	if c.hasMoved.Load() {
		return cancelSessionMoving
	}
	defer r.recoverPanic()
	r.submitInput(input)
	return cancelInjected
}

// RouteCancel implements sqlwire.CancelRouter. A cancel arrives at its session's
// proxy, unless the session has moved or the flow table has changed.
func (c *connection) RouteCancel(cancel sqlwire.Cancel) (found bool) {
	// A client may close the connection right after its request.
	ctx, stop := context.WithTimeout(context.WithoutCancel(c.socket.ctx), 2*peerCallTimeout)
	defer stop()
	for missCount := 0; ; {
		result := injectCancel(cancel)
		if result == cancelNotFound {
			result = c.server.broadcastCancel(ctx, cancel)
		}
		switch {
		case result == cancelNotFound && missCount == 0:
			missCount++ // The session may have moved between two proxies' answers.
		case result != cancelSessionMoving || !sleep.For(ctx, cancelRetryInterval):
			return result == cancelInjected
		}
	}
}

// listCancelTargets returns the proxies that may have a session of a client that has reached this one.
func (s *server) listCancelTargets() []config.Proxy {
	if placed := s.placement.Load(); s.steering.endpoint.AreFlowsAtHome() && s.shards.computeHomesDigest(placed) != 0 {
		return placed.cell.Proxies
	}
	return s.settings.Load().deployment.Proxies
}

func (s *server) broadcastCancel(ctx context.Context, cancel sqlwire.Cancel) (result cancelResult) {
	ctx, stop := context.WithTimeout(ctx, cancelCallTimeout)
	defer stop()
	proxies, pendingCount := s.listCancelTargets(), 0
	results := make(chan cancelResult, len(proxies))
	for _, peer := range proxies {
		if peer.Name == s.node.Name {
			continue
		}
		pendingCount++
		go func() {
			answer, err := cancelQuery.Call(ctx, s.moves.proxies, peer.Address.String(), cancel)
			if err != nil {
				answer = cancelUnanswered
			}
			results <- answer
		}()
	}
	for ; pendingCount > 0 && result != cancelInjected; pendingCount-- {
		result = max(result, <-results)
	}
	return result
}

// FindCancel leaves out MySQL, where an interrupted statement can keep a part of its writes.
func (p *policy) FindCancel(output protocol.Message) (cancel protocol.Message, found bool) {
	return sqlwire.Cancel{Kind: sqlwire.KindCancel}.BuildInput(), p.parsePostgresError(output).Message == "canceling statement due to user request"
}

func (p *policy) IsInterruption(output protocol.Message) bool {
	const codeQueryCanceled = "57014"
	return p.parsePostgresError(output).Code == codeQueryCanceled
}

// parsePostgresError returns the zero value for any other output.
func (p *policy) parsePostgresError(output protocol.Message) postgres.Report {
	if p.binding.Protocol == postgres.Name && output.Kind == postgres.KindFrame {
		if frameType, _ := postgres.OpenFrame(output.Data); frameType == postgres.TypeError {
			return postgres.ParseReport(output.Data)
		}
	}
	return postgres.Report{}
}
