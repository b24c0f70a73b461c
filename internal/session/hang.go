package session

import (
	"errors"
	"slices"
	"time"

	"decoysplice/internal/protocol"
)

// No watchdog sees the processes of a third-party decoy, and its silence may be
// a slow command. Only another decoy that answers the same input proves a hang.

const (
	// hangTimeout is the silence after which a replacement replays the session.
	hangTimeout = 3 * time.Second
	// hangMargin is how far the primary's reply may follow that of the replacement.
	hangMargin = time.Second
)

var errPrimaryHung = errors.New("another decoy has answered an input that it has not")

// detectHang runs before a replacement is sent any input.
func (fd *failoverDriver) detectHang() {
	if fd.primary == nil {
		return
	}
	x, replacement := fd.findSilentExchange(), fd.legs.findRole(roleReplacement)
	switch {
	case replacement == nil && (x == nil || x.submitOffset < fd.failover.hangOffset):
	case replacement == nil:
		if fd.scheduleWakeup(x.submitTime + hangTimeout); fd.now >= x.submitTime+hangTimeout {
			fd.failover.hangOffset, fd.failover.deadline = fd.options.Transcript.Size(), fd.now+failoverTimeout
			fd.openHangFollower()
		}
	case x == nil || x.submitOffset >= fd.failover.hangOffset || !fd.verifyRepeatable() || replacement.decoy == fd.primary.decoy || fd.now >= fd.failover.deadline:
		fd.releaseFollower(replacement)
	case fd.tier == protocol.Full && replacement.isCaughtUp() && replacement.getQueuedSize() == 0:
		// A whole machine is too scarce to wait for a command that is slow everywhere.
		if fd.scheduleWakeup(replacement.replay.progressTime + hangTimeout); fd.now >= replacement.replay.progressTime+hangTimeout {
			fd.releaseFollower(replacement)
		}
	default:
		fd.scheduleWakeup(fd.failover.deadline)
	}
}

// verifyRepeatable reports whether a replay that is discarded would be harmless. A write can stay on a shared cheap
// server, and make the replay of a real failover diverge. A full machine is reset, but must not run an unknown program twice.
func (fd *failoverDriver) verifyRepeatable() bool {
	return fd.scanTranscript(fd.failover.repeatableEnd, fd.options.Transcript.Size(), func(offset int64, direction protocol.Direction, message protocol.Message) bool {
		fd.failover.repeatableEnd = offset
		return direction == protocol.Output || fd.tier == protocol.Cheap && fd.semantics.IsReadOnly(message) ||
			fd.tier == protocol.Full && fd.semantics.IsDeterministic(message)
	})
}

func (fd *failoverDriver) openHangFollower() {
	if !fd.verifyRepeatable() || fd.tier == protocol.Full && (!fd.mayReplaceLivePrimary() || !fd.options.Visit.HasFreeSlot()) {
		return
	}
	if fd.isSlotOfVisit() {
		fd.options.Visit.RefreshStatus()
	}
	fd.voters.extendHorizon()
	if !slices.ContainsFunc(fd.legs, func(l *leg) bool { return l.isVoter() && l.isOpen() && l.decoy != fd.primary.decoy }) {
		fd.openFollower(roleReplacement)
	}
}

// replaceHungPrimary fails the primary only once a follower can be promoted in its place.
func (fd *failoverDriver) replaceHungPrimary() {
	x := fd.findSilentExchange()
	if x == nil || x.submitOffset >= fd.failover.hangOffset {
		return
	}
	for _, l := range fd.legs {
		if !l.isVoter() && l.role != roleReplacement {
			continue
		}
		l.verifyOpenExchanges()
		if c := l.ensureChannel(x.channel); l.isFollower() && fd.isPromotable(l) && c.actual.endCount > 0 {
			if fd.scheduleWakeup(c.arrivalTime + hangMargin); fd.now >= c.arrivalTime+hangMargin && (fd.tier == protocol.Cheap || fd.hasQuorum() && fd.mayReplaceLivePrimary()) {
				fd.failures.failLeg(fd.primary, errPrimaryHung)
				return
			}
		}
	}
}

// findSilentExchange returns the oldest command for which a third-party primary has no output, or nil.
func (fd *failoverDriver) findSilentExchange() *exchange {
	if fd.primary == nil {
		return nil
	}
	index := slices.IndexFunc(fd.exchanges, func(x *exchange) bool {
		return x.submitted && !x.answered && x == fd.exchanges.findOldestExchange(x.channel)
	})
	if index < 0 || fd.closeReason != "" || !fd.isReproducible() || fd.primary.getQueuedSize() > 0 || !fd.pool.IsExternal(fd.primary.decoy) {
		return nil
	}
	return fd.exchanges[index]
}
