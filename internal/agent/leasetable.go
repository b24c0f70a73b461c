package agent

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"decoysplice/internal/agent/link"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/protocol"
)

// Causes of the end of a lease.
var (
	errReleased = errors.New("lease was released")
	errEvicted  = errors.New("speculative lease was evicted")
	errRevoked  = errors.New("decoy host failed or is not contained")
)

// leaseTable is the authority on an agent's slots and leases. It does no I/O: it
// ends a slot or a lease by canceling its context. Its mutex guards the mutable
// fields of all types in this file.
type leaseTable struct {
	mutex      sync.Mutex
	returnTTL  time.Duration
	hosts      []*hostState
	decoys     map[string]*decoyState
	retained   map[link.ReturnKey]*slot
	lastSlotID uint64
	// changed is closed and replaced when availability or retention changes.
	changed chan struct{}
}

type hostState struct {
	config.DecoyHost
	decoys []*decoyState
	// A host gets sessions only while it is both contained and ready.
	contained, ready bool
	// lastSessionID is that of the latest lease.
	lastSessionID string
}

type decoyState struct {
	config.Decoy
	host   *hostState
	leases map[*lease]struct{}
	// speculative and idle are the candidates for eviction, oldest first.
	speculative []*lease
	idle        []*slot
}

// slot is the private state of one attacker. It exists while it has a lease or
// is retained, and its id is never reused.
type slot struct {
	id         uint64
	decoy      *decoyState
	key        link.ReturnKey
	ctx        context.Context
	destroy    context.CancelFunc
	leaseCount int
	expiry     *time.Timer // set while the slot is idle
}

// lease is the right of one leg to use a slot.
type lease struct {
	slot   *slot
	ctx    context.Context
	cancel context.CancelCauseFunc
}

func newLeaseTable(hosts []config.DecoyHost, returnTTL time.Duration) *leaseTable {
	l := &leaseTable{
		returnTTL: returnTTL,
		decoys:    map[string]*decoyState{},
		retained:  map[link.ReturnKey]*slot{},
		changed:   make(chan struct{}),
	}
	for _, settings := range hosts {
		host := &hostState{DecoyHost: settings}
		l.hosts = append(l.hosts, host)
		for _, settings := range settings.Decoys {
			member := &decoyState{Decoy: settings, host: host, leases: map[*lease]struct{}{}}
			l.decoys[settings.Name] = member
			host.decoys = append(host.decoys, member)
		}
	}
	return l
}

// grantLease admits a request or says why not. The lease's context also ends
// with ctx, but only releaseLease or an eviction frees its capacity.
func (l *leaseTable) grantLease(ctx context.Context, request link.OpenRequest) (*lease, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	member := l.decoys[request.Decoy]
	switch {
	case ctx.Err() != nil:
		return nil, context.Cause(ctx)
	case member == nil:
		return nil, fmt.Errorf("unknown decoy %q", request.Decoy)
	case !member.host.ServesProtocol(member.Decoy, request.Binding.Protocol):
		return nil, fmt.Errorf("protocol %q is not served", request.Binding.Protocol)
	case !member.host.contained:
		return nil, fmt.Errorf("containment of host %s is not confirmed", member.host.Name)
	case !member.host.ready:
		return nil, fmt.Errorf("host %s is not ready", member.host.Name)
	}
	target, err := l.reserveSlotLocked(member, request)
	if err != nil {
		return nil, err
	}
	target.leaseCount++
	granted := &lease{slot: target}
	granted.ctx, granted.cancel = context.WithCancelCause(ctx)
	member.leases[granted] = struct{}{}
	member.host.lastSessionID = request.Binding.SessionID
	if request.Speculative {
		member.speculative = append(member.speculative, granted)
	}
	return granted, nil
}

func (l *leaseTable) reserveSlotLocked(member *decoyState, request link.OpenRequest) (*slot, error) {
	key, limit := link.NewReturnKey(request.Binding), member.GetSessionLimit()
	if request.Returning {
		target := l.retained[key]
		if target == nil || target.decoy != member {
			return nil, fmt.Errorf("no slot is retained for source %s", key.Source)
		}
		if target.leaseCount == 0 {
			target.stopExpiryLocked()
			return target, nil
		}
		// The reference keeps the slot if its own speculative lease is evicted.
		target.leaseCount++
		defer func() { target.leaseCount-- }()
		return target, l.freeCapacityLocked(member, limit, request.Speculative)
	}
	if member.host.IsSingleSlot() {
		limit = 1
	}
	if err := l.freeCapacityLocked(member, limit, request.Speculative); err != nil {
		return nil, err
	}
	l.lastSlotID++
	created := &slot{id: l.lastSlotID, decoy: member, key: key}
	created.ctx, created.destroy = context.WithCancel(context.Background())
	return created, nil
}

// freeCapacityLocked evicts until the leases and idle slots are fewer than
// limit, or fails and evicts nothing. The oldest idle slot goes first, then the
// newest speculative lease, which has the least replay work to lose.
func (l *leaseTable) freeCapacityLocked(member *decoyState, limit int, speculative bool) error {
	protectedCount := len(member.leases)
	if !speculative {
		protectedCount -= len(member.speculative)
	}
	if protectedCount >= limit {
		return fmt.Errorf("session limit %d is reached", limit)
	}
	for len(member.leases)+len(member.idle) >= limit {
		if len(member.idle) > 0 {
			l.endRetentionLocked(member.idle[0])
		} else {
			l.endLeaseLocked(member.speculative[len(member.speculative)-1], errEvicted)
		}
	}
	return nil
}

// claimLease protects held from eviction. It reports false if held has ended.
func (l *leaseTable) claimLease(held *lease) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	removeElement(&held.slot.decoy.speculative, held)
	return held.ctx.Err() == nil
}

// retainSlot makes the lease's slot the one that its attacker returns to.
func (l *leaseTable) retainSlot(held *lease) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	target := held.slot
	previous := l.retained[target.key]
	if l.returnTTL <= 0 || target.decoy.Tier != protocol.Full || held.ctx.Err() != nil || previous == target {
		return
	}
	if previous != nil {
		l.endRetentionLocked(previous)
	}
	l.retained[target.key] = target
	l.notifyLocked()
}

func (l *leaseTable) releaseLease(held *lease) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.endLeaseLocked(held, errReleased)
}

func (l *leaseTable) endLeaseLocked(held *lease, cause error) {
	target, member := held.slot, held.slot.decoy
	if _, live := member.leases[held]; !live {
		return
	}
	delete(member.leases, held)
	removeElement(&member.speculative, held)
	held.cancel(cause)
	target.leaseCount--
	switch {
	case target.leaseCount > 0:
	case l.retained[target.key] == target:
		l.startExpiryLocked(target)
	default:
		target.destroy()
	}
}

func (l *leaseTable) startExpiryLocked(target *slot) {
	var timer *time.Timer
	timer = time.AfterFunc(l.returnTTL, func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		if target.expiry == timer {
			l.endRetentionLocked(target)
		}
	})
	target.expiry = timer
	target.decoy.idle = append(target.decoy.idle, target)
}

func (s *slot) stopExpiryLocked() {
	s.expiry.Stop()
	s.expiry = nil
	removeElement(&s.decoy.idle, s)
}

func (l *leaseTable) endRetentionLocked(target *slot) {
	delete(l.retained, target.key)
	if target.leaseCount == 0 {
		target.stopExpiryLocked()
		target.destroy()
	}
	l.notifyLocked()
}

func (l *leaseTable) setReady(host *hostState, ready bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	host.ready = ready
	l.notifyLocked()
}

func (l *leaseTable) setContained(host *hostState, contained bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	host.contained = contained
	l.notifyLocked()
}

// revokeSlots ends all leases and slots of host.
func (l *leaseTable) revokeSlots(host *hostState) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, member := range host.decoys {
		for held := range member.leases {
			l.endLeaseLocked(held, errRevoked)
		}
		for len(member.idle) > 0 {
			l.endRetentionLocked(member.idle[0])
		}
	}
}

func (l *leaseTable) notifyLocked() {
	close(l.changed)
	l.changed = make(chan struct{})
}

func removeElement[T comparable](elements *[]T, element T) {
	if index := slices.Index(*elements, element); index >= 0 {
		*elements = slices.Delete(*elements, index, index+1)
	}
}
