package agent

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"decoysplice/internal/base/fairshare"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/link"
	"decoysplice/internal/protocol"
	"decoysplice/internal/visit"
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
	mutex     sync.Mutex
	returnTTL time.Duration
	hosts     []*hostState
	decoys    map[string]*decoyState
	usages    map[string]*poolUsage
	// fullSlots has every slot of a full machine, because a visit's next
	// connection can arrive through another proxy before retainSlot.
	fullSlots map[visit.Slot]*slot
	// lastSlotID starts at a random value, since hosts keep the slots of earlier processes.
	lastSlotID uint64
	// changed is closed and replaced when availability changes.
	changed chan struct{}
	// sendJob is archiverSet.sendJob.
	sendJob func(rotation uint64, job link.ArchiveJob)
}

type decoyState struct {
	config.Decoy
	host           *hostState
	usage          *poolUsage
	isDrained      bool
	slots          map[*slot]struct{}
	stateCounts    [slotIdle + 1]int
	suspendedCount int
	// restoreCount counts the leases with link.TransferRestore.
	restoreCount int
	// fenceEndTime is set by FenceMachines.
	fenceEndTime time.Time
}

type slotState int

const (
	// slotSpeculative holds nothing that a replay cannot restore.
	slotSpeculative slotState = iota
	slotClaimed
	// slotIdle is retained and has no lease.
	slotIdle
)

// slot is the private state of one visit. It exists while it has a lease or
// is retained, and its id is never reused.
type slot struct {
	id      uint64
	name    visit.Slot
	decoy   *decoyState
	key     visit.Key
	source  netip.Addr // a result of fairshare.GetSourceKey
	ctx     context.Context
	destroy context.CancelFunc
	leases  map[*lease]struct{}
	state   slotState
	// sessionIDs has an entry for each lease that a full slot has had.
	sessionIDs []string
	isRetained bool
	// isWritten and isReplaceable repeat what proxies have reported about the visit. Both can be unset.
	isWritten, isReplaceable bool
	// isSuspended is set while the slot is in the suspendedSlots of its host, and not in the slots of its decoy.
	isSuspended bool
	// hasFailedSuspension is cleared by each lease.
	hasFailedSuspension bool
	// A host answers only the suspensions that fail, without naming the request. unansweredCount counts the
	// requests without an answer, and staleCount bounds those of them that precede the latest eviction.
	unansweredCount, staleCount int
	// activityTime is the Unix time in nanoseconds of the latest use.
	activityTime atomic.Int64
	expiry       *time.Timer // set while the slot is idle
	archive      archiveState
}

// lease is the right of one leg to use a slot.
type lease struct {
	slot   *slot
	ctx    context.Context
	cancel context.CancelCauseFunc
	// isSession is false for an account query and a restore.
	isSession bool
}

// markActive reports traffic of the lease. It needs no lock.
func (held *lease) markActive() { held.slot.activityTime.Store(time.Now().UnixNano()) }

func newLeaseTable(returnTTL time.Duration) *leaseTable {
	return &leaseTable{
		returnTTL:  returnTTL,
		usages:     map[string]*poolUsage{},
		fullSlots:  map[visit.Slot]*slot{},
		lastSlotID: rand.Uint64N(1 << 62),
		changed:    make(chan struct{}),
		sendJob:    new(archiverSet).sendJob,
	}
}

func (d *decoyState) getSlotLimit() int { return d.host.GetSlotLimit(d.Decoy) }

// grantLease admits a request or says why not. The lease's context also ends
// with ctx, but only releaseLease or an eviction frees its capacity.
func (l *leaseTable) grantLease(ctx context.Context, request link.OpenRequest) (*lease, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	member := l.decoys[request.Decoy]
	target, slotErr := l.findSlotLocked(request)
	switch {
	case ctx.Err() != nil:
		return nil, context.Cause(ctx)
	case request.Returning && slotErr != nil:
		return nil, slotErr
	case member == nil:
		return nil, fmt.Errorf("unknown decoy %q", request.Decoy)
	case request.Returning && request.Transfer == "" && member.lacksProtocolLocked(request.Binding.Protocol):
		return nil, visit.ErrSlotGone // Another host can restore the visit's archive.
	case !request.Returning && !member.host.ServesProtocol(member.Decoy, request.Binding.Protocol):
		return nil, fmt.Errorf("protocol %q is not served", request.Binding.Protocol)
	case !member.host.contained:
		return nil, fmt.Errorf("containment of host %s is not confirmed: %w", member.host.Name, link.ErrHostNotReady)
	case !member.host.isAvailableLocked(), member.isFencedLocked():
		return nil, fmt.Errorf("%s: %w", member.host.Name, link.ErrHostNotReady)
	}
	if request.Transfer == link.TransferRestore {
		if err := member.checkRestoreLocked(); err != nil {
			return nil, err
		}
	}
	if request.Returning {
		if target.isSuspended && !l.resumeSlotLocked(target) {
			return nil, fmt.Errorf("decoy %s has no capacity for a suspended slot: %w", member.Name, link.ErrHostNotReady)
		}
		target.isReplaceable, target.hasFailedSuspension = false, false
		target.setStateLocked(slotClaimed)
		l.recordUseLocked(target)
	} else {
		target = newSlot(member, request)
		if err := l.freeCapacityLocked(target, request); err != nil {
			return nil, err
		}
		l.lastSlotID++
		l.addSlotLocked(target, l.lastSlotID)
	}
	granted := &lease{slot: target, isSession: request.AccountQuery == nil && request.Transfer == ""}
	granted.ctx, granted.cancel = context.WithCancelCause(ctx)
	granted.markActive()
	target.leases[granted] = struct{}{}
	if request.Transfer == link.TransferRestore {
		l.countRestoreLocked(granted)
	}
	if member.Tier == protocol.Full {
		member.host.sessions.addLease(target, request.Binding.SessionID)
	}
	if member.host.phase != phaseResetting { // until then, the previous visit's programs may run
		member.host.lastSessionID = request.Binding.SessionID
	}
	return granted, nil
}

func buildSlot(member *decoyState, name visit.Slot, key visit.Key) *slot {
	return &slot{name: name, decoy: member, key: key, source: fairshare.GetSourceKey(key.Source), leases: map[*lease]struct{}{}}
}

func newSlot(member *decoyState, request link.OpenRequest) *slot {
	created := buildSlot(member, request.GetNewSlotName(), visit.NewKey(request.Binding))
	if !request.Speculative {
		created.state = slotClaimed
	}
	return created
}

func (l *leaseTable) addSlotLocked(created *slot, id uint64) {
	created.id = id
	created.ctx, created.destroy = context.WithCancel(context.Background())
	created.decoy.slots[created] = struct{}{}
	created.addToCountsLocked(1)
	// An open that its proxy has abandoned and repeated has the same name.
	if other := l.fullSlots[created.name]; created.decoy.Tier == protocol.Full && (other == nil || !other.isRetained) {
		l.fullSlots[created.name] = created
	}
	if created.decoy.host.IsSingleSlot() {
		created.decoy.usage.demand.addLease(time.Now())
	}
	l.restoreReserveLocked(created)
}

func (s *slot) endLeasesLocked(cause error) {
	for held := range s.leases {
		held.cancel(cause)
	}
	clear(s.leases)
}

// removeSlotLocked destroys target, and ends its leases with cause.
func (l *leaseTable) removeSlotLocked(target *slot, cause error) {
	target.endLeasesLocked(cause)
	target.stopExpiryLocked()
	target.addToCountsLocked(-1)
	delete(target.decoy.slots, target)
	delete(target.decoy.host.suspendedSlots, target.id)
	if l.fullSlots[target.name] == target {
		delete(l.fullSlots, target.name)
	}
	target.destroy()
	host := target.decoy.host
	host.sessions.endSlot(target)
	host.generations.startExpiry(target.id, l.returnTTL)
	if host.IsSingleSlot() && !host.isBooting() {
		host.phase = max(host.phase, phaseResetting)
	}
	if !host.isServingLocked() || host.phase == phaseDraining {
		l.notifyLocked()
	}
}

func (s *slot) addToCountsLocked(delta int) {
	if s.isSuspended {
		s.decoy.suspendedCount += delta
		return
	}
	s.decoy.stateCounts[s.state] += delta
	if s.state != slotSpeculative {
		s.decoy.usage.AddUnits(s.source, delta)
	}
}

func (s *slot) setStateLocked(state slotState) {
	s.stopExpiryLocked()
	s.addToCountsLocked(-1)
	s.state = state
	s.addToCountsLocked(1)
}

// claimLease protects a speculative lease. It reports false if that has ended.
func (l *leaseTable) claimLease(held *lease) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if held.ctx.Err() != nil {
		return false
	}
	held.markActive()
	held.slot.setStateLocked(slotClaimed)
	l.restoreReserveLocked(held.slot)
	return true
}

func (l *leaseTable) releaseLease(held *lease) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	target := held.slot
	if _, isLive := target.leases[held]; !isLive {
		return
	}
	delete(target.leases, held)
	held.cancel(errReleased)
	if held.isSession && target.isRetained {
		target.archive.RecordSessionEnd(time.Now())
		l.scheduleArchiveLocked(target)
	}
	switch {
	case len(target.leases) > 0:
	case target.isRetained:
		l.startExpiryLocked(target)
		l.restoreReserveLocked(target)
	default:
		l.removeSlotLocked(target, nil)
	}
}
