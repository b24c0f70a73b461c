package replica

import (
	"cmp"
	"slices"
	"time"
)

const (
	// pressureStep is the difference in disk pressure that outranks load.
	pressureStep = 32
	// maxAffinityBacklog is the backlog in bytes at which load outranks affinity.
	maxAffinityBacklog = 1 << 20
)

// node is the state of one connection to a capture node.
type node struct {
	name, machine string
	// isLocal is true on the writer's machine. isCurrent is true if an interactive
	// lane gave the node its latest batch.
	isLocal, isCurrent bool
	// outstanding holds the unacknowledged copies, oldest first.
	outstanding      []*transfer
	outstandingBytes int
	syncedCount      uint64
	pressure         uint8
	stalled          bool
	// progressTime is when syncedCount last rose.
	progressTime time.Time
	// penaltyEnd is zero unless the node is being avoided as slow.
	penaltyEnd time.Time
	lastSend   uint64
}

// computeTimeToStall returns the time until the node has made no progress for
// timeout, or lags by maxLagFactor timeouts. Resending for a node that is
// merely busy would add load when there is least room for it.
func (n *node) computeTimeToStall(timeout time.Duration, now time.Time) time.Duration {
	const maxLagFactor = 3
	if len(n.outstanding) == 0 {
		return timeout
	}
	lag := now.Sub(n.outstanding[0].sendTime)
	return min(timeout-min(lag, now.Sub(n.progressTime)), maxLagFactor*timeout-lag)
}

func (n *node) extendPenalty(end time.Time) {
	if end.After(n.penaltyEnd) {
		n.penaltyEnd = end
	}
}

// rankAffinity is lowest for the node that costs the fewest packets. A local one
// costs none, and on a connection in steady use TCP's ACKs travel with data.
func (n *node) rankAffinity() int {
	switch hasRoom := n.outstandingBytes < maxAffinityBacklog; {
	case hasRoom && n.isLocal:
		return 0
	case hasRoom && n.isCurrent:
		return 1
	}
	return 2
}

// isPreferredTo ranks nodes by health, free space, affinity and load. Equal nodes take turns.
func (n *node) isPreferredTo(other *node) bool {
	if n.stalled != other.stalled {
		return other.stalled
	}
	return cmp.Or(
		n.penaltyEnd.Compare(other.penaltyEnd),
		cmp.Compare(n.pressure/pressureStep, other.pressure/pressureStep),
		cmp.Compare(n.rankAffinity(), other.rankAffinity()),
		cmp.Compare(n.outstandingBytes, other.outstandingBytes),
		cmp.Compare(n.lastSend, other.lastSend),
	) < 0
}

// selectNode returns the best node that has none of copies and is not on the
// machine of holder, which may be nil. It returns nil if there is none.
func selectNode(nodes []*node, holder *node, copies []*transfer) *node {
	var best *node
	for _, candidate := range nodes {
		if (holder != nil && candidate.machine == holder.machine) ||
			slices.ContainsFunc(copies, func(sent *transfer) bool { return sent.node == candidate }) {
			continue
		}
		if best == nil || candidate.isPreferredTo(best) {
			best = candidate
		}
	}
	return best
}

// findTwoMachines reports whether the copies that satisfy counts are on two
// machines, and returns the node of the first such copy.
func findTwoMachines(copies []*transfer, counts func(*transfer) bool) (holder *node, found bool) {
	for _, sent := range copies {
		switch {
		case !counts(sent):
		case holder == nil:
			holder = sent.node
		case holder.machine != sent.node.machine:
			return holder, true
		}
	}
	return holder, false
}
