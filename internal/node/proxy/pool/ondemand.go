package pool

import (
	"context"
	"errors"
	"fmt"
	"time"

	"decoysplice/internal/base/sleep"
	"decoysplice/internal/link"
)

// idleLinkTimeout is how long a link outside the subset may have no lease.
const idleLinkTimeout = 15 * time.Second

// ErrUnreachable is wrapped by an error that leaves open whether an agent still
// has its state. Other errors mean that it has refused, exited or restarted.
var ErrUnreachable = errors.New("the agent is unreachable")

// OpenOnAgent opens a leg on any agent of the inventory. ctx applies only to the call.
func (p *Pool) OpenOnAgent(ctx context.Context, agentName string, request link.OpenRequest) (*link.Leg, error) {
	p.mutex.Lock()
	agent := p.agents[agentName]
	p.mutex.Unlock()
	if agent == nil {
		return nil, fmt.Errorf("%w: the inventory has no agent %q", ErrUnavailable, agentName)
	}
	return agent.openLeg(ctx, func(client *link.Client) (*link.Leg, error) { return client.Open(ctx, request) })
}

func (a *agentLink) openLeg(ctx context.Context, open func(*link.Client) (*link.Leg, error)) (leg *link.Leg, _ error) {
	client, err := a.waitForClient(ctx)
	if err == nil {
		leg, err = open(client)
	}
	if err != nil && !link.IsFinal(err) {
		err = fmt.Errorf("%w: %w", ErrUnreachable, err)
	}
	return leg, err
}

// waitForClient connects if necessary. It does not wait for an agent that has
// already failed a dial.
func (a *agentLink) waitForClient(ctx context.Context) (*link.Client, error) {
	a.pool.mutex.Lock()
	a.isUsed = true
	if a.pool.agents[a.node.Name] == a {
		a.startLocked()
	}
	dialed := a.dialed
	a.pool.mutex.Unlock()
	select {
	case <-dialed.Done():
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	a.pool.mutex.Lock()
	defer a.pool.mutex.Unlock()
	if a.client == nil {
		return nil, fmt.Errorf("agent %s: %w", a.node.Name, a.failure)
	}
	return a.client, nil
}

// stopWhenIdle returns when ctx, which is that of the link, has ended.
func (a *agentLink) stopWhenIdle(ctx context.Context) {
	for sleep.For(ctx, idleLinkTimeout) {
		a.pool.mutex.Lock()
		hasLeases := a.client != nil && a.client.CountLegs() > 0
		if !a.isPermanent && !a.isUsed && !hasLeases {
			a.stopLocked()
		}
		a.isUsed = hasLeases
		a.pool.mutex.Unlock()
	}
}
