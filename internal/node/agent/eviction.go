package agent

import (
	"cmp"
	"fmt"
	"io"
	"iter"
	"log/slog"
	"net/netip"
	"time"

	"decoysplice/internal/base/fairshare"
	"decoysplice/internal/link"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/adapters"
)

// poolUsage counts the slots of an agent's interchangeable decoys by source.
// Speculative slots do not count.
type poolUsage struct {
	fairshare.Usage
	slotLimit int
	members   []*decoyState
	demand    demandMeter
}

func (u *poolUsage) isDominant(source netip.Addr) bool { return u.IsDominant(source, u.slotLimit) }

// isMinor reports whether the slot's state is of little value: its protocol runs no code of the attacker.
func (s *slot) isMinor() bool {
	return adapters.GetDescriptor(s.key.Protocol).RunsNoAttackerCode
}

// evictionRank orders the slots that can yield to a request. The lowest goes first.
type evictionRank int

const (
	rankSpeculative evictionRank = iota
	rankIdleUnwritten
	rankSuspendable
	rankIdleOfDominantSource
	rankConnectedOfDominantSource
	rankIdleExcessMinor
	rankIdle
	rankConnected
	rankProtected
)

// evictionSearch ranks the slots of one decoy for requester.
type evictionSearch struct {
	requester *slot
	now       time.Time
	// hasExcessMinors is set if minor slots take a quarter of the decoy, or of the whole machines.
	hasExcessMinors bool
}

// findVictimLocked returns the eligible slot of members that yields to requester first, or nil.
func findVictimLocked(requester *slot, members []*decoyState, isEligible func(*slot) bool) (victim *slot) {
	member, minorCount := requester.decoy, 0
	minorLimit, counted := member.getSlotLimit()/4, members
	if member.host.IsSingleSlot() {
		minorLimit, counted = max(member.usage.slotLimit/4, 2), member.usage.members
	}
	for other := range sampleAllSlots(counted) {
		if other.state != slotSpeculative && other.isMinor() {
			minorCount++
		}
	}
	search := evictionSearch{requester: requester, now: time.Now(), hasExcessMinors: minorCount >= minorLimit}
	bestRank, bestWeight := rankProtected, time.Duration(0)
	for other := range sampleAllSlots(members) {
		rank := search.rankSlot(other)
		if rank == rankProtected || !isEligible(other) {
			continue
		}
		weight := search.weighSlot(other)
		if cmp.Or(cmp.Compare(rank, bestRank), cmp.Compare(bestWeight, weight)) < 0 {
			victim, bestRank, bestWeight = other, rank, weight
		}
	}
	return victim
}

// sampleSlots yields all slots of a full machine. A cheap decoy has thousands, and
// a flood of refused requests must not scan them all.
func (d *decoyState) sampleSlots(yield func(*slot) bool) {
	const cheapSampleSize = 64
	count := 0
	for sampled := range d.slots {
		count++
		if !yield(sampled) || d.Tier == protocol.Cheap && count == cheapSampleSize {
			return
		}
	}
}

func sampleAllSlots(members []*decoyState) iter.Seq[*slot] {
	return func(yield func(*slot) bool) {
		for _, member := range members {
			for sampled := range member.sampleSlots {
				if !yield(sampled) {
					return
				}
			}
		}
	}
}

// weighSlot orders slots of one rank. The heaviest goes first.
func (e evictionSearch) weighSlot(other *slot) time.Duration {
	if other.state < slotClaimed {
		return time.Duration(other.id) // the newest has the least replay work to lose
	}
	idleTime := e.now.Sub(time.Unix(0, other.activityTime.Load()))
	if other.state == slotIdle {
		return idleTime // weighting would reset a busy source's visit between two of its connections
	}
	return other.decoy.usage.WeighIdleTime(idleTime, other.source, e.requester.source)
}

func (e evictionSearch) rankSlot(other *slot) evictionRank {
	requester, usage := e.requester, other.decoy.usage
	isOwn := other.source == requester.source
	switch {
	case other.state == slotSpeculative:
		return rankSpeculative
	case other.isIdleAndUnwritten():
		return rankIdleUnwritten
	case other.maySuspend():
		return rankSuspendable
	case usage.isDominant(requester.source) && !isOwn:
		return rankProtected
	case other.state == slotIdle:
		return e.rankIdleSlot(other)
	case usage.isDominant(other.source) && !isOwn:
		return rankConnectedOfDominantSource
	case other.state == slotClaimed && e.weighSlot(other) >= fairshare.IdleBudget && (other.isMinor() || !requester.isMinor()):
		return rankConnected
	default:
		return rankProtected
	}
}

func (e evictionSearch) rankIdleSlot(other *slot) evictionRank {
	switch {
	case e.hasExcessMinors && e.requester.isMinor() && !other.isMinor():
		return rankProtected
	case other.decoy.usage.isDominant(other.source):
		return rankIdleOfDominantSource
	case e.hasExcessMinors && other.isMinor():
		return rankIdleExcessMinor
	default:
		return rankIdle
	}
}

// isIdleAndUnwritten reports whether an eviction would only make the slot's visit start over.
func (s *slot) isIdleAndUnwritten() bool { return s.state == slotIdle && s.isReplaceable }

// isExpendable reports whether an eviction loses no write.
func (s *slot) isExpendable() bool { return s.state == slotSpeculative || s.isIdleAndUnwritten() }

// freeCapacityLocked evicts a slot if the decoy has no capacity for requester.
func (l *leaseTable) freeCapacityLocked(requester *slot, request link.OpenRequest) error {
	if err := checkReserveLocked(requester); err != nil {
		return err
	}
	member := requester.decoy
	isBelowLimit := len(member.slots)-member.stateCounts[slotIdle] < member.getSlotLimit()
	if isBelowLimit && len(member.slots) < member.getRetentionLimitLocked() && !member.isExhaustedLocked() {
		return nil
	}
	if requester.state == slotSpeculative && isBelowLimit && member.suspendOldestVisitLocked() {
		return nil
	}
	var victim *slot
	if requester.state != slotSpeculative {
		victim = findVictimLocked(requester, []*decoyState{member}, func(other *slot) bool {
			// If the failover fails, the visit still needs its slot.
			isReplaced := request.Binding.IsReplacement && other.isRetained && other.key == requester.key
			return !isReplaced && (isBelowLimit || other.state != slotIdle)
		})
	}
	switch {
	case victim == nil && member.isExhaustedLocked():
		return fmt.Errorf("the machine of %s is short of process ids", member.host.Name)
	case victim == nil:
		return fmt.Errorf("session limit %d is reached", member.getSlotLimit())
	case !victim.isExpendable() && request.Protection == link.ProtectVisits,
		victim.state == slotClaimed && request.Protection == link.ProtectConnections:
		return link.ErrNeedsEviction
	}
	l.evictSlotLocked(victim)
	return nil
}

// evictSlotLocked keeps a visit's writes if its host can suspend. It forces a suspension that has
// failed before, since no other slot can yield.
func (l *leaseTable) evictSlotLocked(victim *slot) {
	if victim.state == slotClaimed && victim.isRetained && victim.isWorthSuspending() {
		slog.Info("a visit's connections were closed because slots are scarce", "decoy", victim.decoy.Name, "session", victim.name.SessionID,
			"source", victim.key.Source, "target", victim.key.Target, "connections", len(victim.leases))
		victim.endLeasesLocked(io.EOF)
		if l.startExpiryLocked(victim); len(victim.decoy.slots) < victim.decoy.getRetentionLimitLocked() {
			return
		}
	}
	if !victim.isSuspensionAllowed() {
		l.resetSlotLocked(victim)
		return
	}
	victim.suspendSlotLocked()
}

// resetSlotLocked ends a claimed lease with io.EOF, so that its session closes
// as after a server's idle timeout and does not move to another slot.
func (l *leaseTable) resetSlotLocked(victim *slot) {
	cause := errEvicted
	if victim.state >= slotClaimed {
		cause = io.EOF
		if victim.decoy.Tier == protocol.Full {
			slog.Info("a visit's slot was reset because slots are scarce", "decoy", victim.decoy.Name, "session", victim.name.SessionID,
				"source", victim.key.Source, "target", victim.key.Target, "connections", len(victim.leases), "written", !victim.isReplaceable)
		}
	}
	l.removeSlotLocked(victim, cause)
}
