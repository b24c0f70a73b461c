package agent

import (
	"errors"
	"slices"
	"time"
)

// A whole machine needs a reset between two visits, which takes longer than a hold.
// Its pool therefore resets machines before sessions ask for them.

var errReserved = errors.New("the clean machines are reserved for escalated sessions")

// stormLeaseCount is the demand from which the free machines count as taken, since
// sessions will ask for them before a further reset ends.
const stormLeaseCount = 8

// demandMeter counts the machines that sessions take in the duration of one reset.
type demandMeter struct {
	resetDuration time.Duration
	leaseTimes    []time.Time
	// isStorm is set at stormLeaseCount, until no session takes a machine for resetDuration.
	isStorm bool
}

func (m *demandMeter) addLease(now time.Time) {
	m.leaseTimes = append(slices.DeleteFunc(m.leaseTimes, func(past time.Time) bool { return now.Sub(past) > m.resetDuration }), now)
	m.isStorm = len(m.leaseTimes) >= stormLeaseCount || m.isStorm && len(m.leaseTimes) > 1
}

// countMachinesLocked counts the whole machines in service, those without a slot,
// and those of the latter whose reset is complete.
func (u *poolUsage) countMachinesLocked() (totalCount, freeCount, cleanCount int) {
	for _, member := range u.members {
		if member.isDrained || !member.host.isAvailableLocked() {
			continue
		}
		totalCount++
		if len(member.slots) > 0 {
			continue
		}
		freeCount++
		if member.host.phase == phaseServing {
			cleanCount++
		}
	}
	return totalCount, freeCount, cleanCount
}

// checkReserveLocked gives speculation a machine only if half of all stay clean.
func checkReserveLocked(requester *slot) error {
	if requester.state != slotSpeculative || !requester.decoy.host.IsSingleSlot() {
		return nil
	}
	totalCount, _, cleanCount := requester.decoy.usage.countMachinesLocked()
	if requester.decoy.host.phase != phaseServing || 2*(cleanCount-1) < totalCount {
		return errReserved
	}
	return nil
}

// restoreReserveLocked keeps a quarter of the whole machines free, and as many more as
// other sessions took during the last reset. It resets followers and idle visits
// without writes, and in a storm other idle visits too.
func (l *leaseTable) restoreReserveLocked(requester *slot) {
	if !requester.decoy.host.IsSingleSlot() {
		return
	}
	defer l.notifyLocked()
	usage := requester.decoy.usage
	totalCount, freeCount, _ := usage.countMachinesLocked()
	reserveCount := min((totalCount+2)/4+len(usage.demand.leaseTimes)-1, totalCount-1)
	for ; requester.state != slotSpeculative && freeCount < reserveCount; freeCount++ {
		victim := findVictimLocked(requester, usage.members, func(other *slot) bool {
			isExpendable := other.isExpendable() || other.state == slotIdle && usage.demand.isStorm
			return other != requester && !other.decoy.isDrained && isExpendable
		})
		if victim == nil {
			return
		}
		l.evictSlotLocked(victim)
	}
}
