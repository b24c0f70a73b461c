package pool

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"decoysplice/internal/link"
	"decoysplice/internal/protocol"
)

// Lease is a session on a decoy. It implements protocol.Conn.
type Lease struct {
	*link.Leg
	decoyName string
	tier      protocol.Tier
	health    *hostHealth
	// removePlacement removes the lease from Pool.placements, once.
	removePlacement func()
	recordFailure   func()
	// requestIndex orders the leases of a host by their latest request.
	requestIndex atomic.Uint64
	isExternal   bool
}

// newLeaseLocked returns a lease that has no leg yet.
func (p *Pool) newLeaseLocked(sessionID string, target *member) *Lease {
	target.openCount++
	p.placements[sessionID] = append(p.placements[sessionID], target.Name)
	return &Lease{decoyName: target.Name, tier: target.Tier, isExternal: target.host.External != nil, health: target.host.health, removePlacement: sync.OnceFunc(func() {
		p.removePlacement(sessionID, target.Name)
	}), recordFailure: func() { p.recordFailure(sessionID, target.Name) }}
}

// completeOpen takes the result of the link's Open or Resume.
func (l *Lease) completeOpen(request Request, leg *link.Leg, err error) {
	l.Leg = leg
	if err != nil {
		l.removePlacement()
	} else if request.HandleSuspicion != nil {
		l.health.addWatcher(l, request.HandleSuspicion)
	}
}

// Read returns the decoy's next message. It waits through an outage that the
// slot may survive, so an error means that the slot is gone or hung.
func (l *Lease) Read() (protocol.Message, error) {
	message, err := l.Leg.Read()
	if err == nil {
		l.health.observeResponse()
	} else if isFailure(err) {
		l.recordFailure()
	}
	return message, err
}

// NumbersChanges reports whether the decoy answers RecordChanges, as a bundled full machine does.
func (l *Lease) NumbersChanges() bool { return l.tier == protocol.Full && !l.isExternal }

// Write sends messages to the decoy. Each takes effect at most once.
func (l *Lease) Write(messages ...protocol.Message) error {
	l.observeRequest()
	return l.Leg.Write(messages...)
}

// TryWrite sends message unless that would block, and reports whether it did.
func (l *Lease) TryWrite(message protocol.Message) bool {
	isWritten := l.Leg.TryWrite(message)
	if !l.IsDelayed() {
		l.observeRequest()
	}
	return isWritten
}

// Claim is link.Leg.Claim.
func (l *Lease) Claim(acknowledge func()) {
	l.observeRequest()
	l.Leg.Claim(acknowledge)
}

func (l *Lease) observeRequest() {
	l.requestIndex.Store(l.health.responseCount.Load() + 1)
	l.health.observeRequest()
}

// Close ends the session without blocking.
func (l *Lease) Close() error {
	l.removePlacement()
	l.health.removeWatcher(l)
	return l.Leg.Close()
}

// Decoy returns the name of the leased decoy.
func (l *Lease) Decoy() string { return l.decoyName }

// GetRoundTrip returns the measured time of a request that the decoy's host
// answers without any work. It takes no lock.
func (l *Lease) GetRoundTrip() time.Duration { return l.health.getRoundTrip() }

// Token lets any proxy resume a lease.
type Token struct {
	Decoy string `json:"decoy"`
	link.Position
}

// Suspend is link.Leg.Suspend. The caller still closes the lease.
func (l *Lease) Suspend() (Token, error) {
	position, err := l.Leg.Suspend()
	return Token{Decoy: l.decoyName, Position: position}, err
}

// Resume takes over the lease that any proxy opened with request, whether or not
// that proxy has suspended it. epoch must exceed that of every earlier owner and
// attempt. ctx applies only to the call.
func (p *Pool) Resume(ctx context.Context, request Request, token Token, epoch uint32) (*Lease, error) {
	request.Decoy, request.Epoch = token.Decoy, epoch
	return p.leaseNamedDecoy(ctx, request, func(client *link.Client, converted link.OpenRequest) (*link.Leg, error) {
		return client.Resume(ctx, converted, token.Position)
	})
}

// leaseNamedDecoy reaches request.Decoy on any agent of the inventory.
func (p *Pool) leaseNamedDecoy(ctx context.Context, request Request, openLeg func(*link.Client, link.OpenRequest) (*link.Leg, error)) (*Lease, error) {
	p.mutex.Lock()
	target := p.members[request.Decoy]
	if target == nil {
		p.mutex.Unlock()
		return nil, fmt.Errorf("%w: the inventory has no decoy %q", ErrUnavailable, request.Decoy)
	}
	lease := p.newLeaseLocked(request.Binding.SessionID, target)
	p.mutex.Unlock()
	leg, err := target.host.agent.openLeg(ctx, func(client *link.Client) (*link.Leg, error) { return openLeg(client, request.convertFor(target)) })
	lease.completeOpen(request, leg, err)
	if err != nil {
		return nil, fmt.Errorf("%w: decoy %s: %w", ErrUnavailable, target.Name, err)
	}
	lease.health.observeResponse()
	return lease, nil
}
