package session

import (
	"fmt"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
)

// promoteFollower makes follower the primary, and gives the old one oldRole.
func (cv *conversation) promoteFollower(follower *leg, cause string, oldRole legRole) {
	cv.assertPromotable(follower, cause)
	if follower.tier == protocol.Full && cv.options.Retention {
		cv.effects.RetainLeg(follower.id)
	}
	if old := cv.primary; old != nil {
		old.setRole(oldRole)
		old.successorEpoch = cv.epoch + 1
		old.replay = replayState{offset: cv.options.Transcript.Size(), progressTime: cv.now, inputTime: cv.now, verifiedCount: old.replay.verifiedCount}
		if old.isFollower() && old.verifier == nil {
			old.verifier = cv.semantics.NewVerifier()
		}
	}
	follower.setRole(rolePrimary)
	cv.primary, cv.tier, cv.changed = follower, follower.tier, true
	if cv.inputs.hasSentHalfClose && !follower.hasHalfClose {
		cv.sendHalfClose()
	}
	cv.epoch++
	commit := event.Commit{
		Epoch:         cv.epoch,
		Decoy:         follower.decoy,
		Tier:          string(follower.tier),
		Leg:           int(follower.id),
		Cause:         cause,
		VerifiedCount: follower.replay.verifiedCount,
	}
	if follower.tier == protocol.Full {
		commit.ReplayedInputCount = follower.replay.replayedInputCount
	}
	cv.effects.Commit(commit)
	if cause != event.CauseVote {
		cv.failover = failoverState{promotionTime: cv.now}
	}
}

// assertPromotable panics, which ends only this session, unless the promotion
// of follower keeps the package's invariant.
func (cv *conversation) assertPromotable(follower *leg, cause string) {
	switch {
	case !cv.isPromotable(follower) || cv.pinCause != "":
		panic(fmt.Sprintf("leg %d is promoted unverified, at offset %d of %d, with pinCause %q",
			follower.id, follower.replay.offset, cv.options.Transcript.Size(), cv.pinCause))
	case follower.lease != leaseClaimed:
		panic(fmt.Sprintf("leg %d is promoted before its claim is acknowledged", follower.id))
	case cause == event.CauseFailover && cv.primary != nil:
		panic(fmt.Sprintf("leg %d replaces the live primary %d", follower.id, cv.primary.id))
	}
}

// HandleCommitDurable reports that the commit of epoch is on two machines.
func (m *Machine) HandleCommitDurable(epoch uint32) {
	m.durableEpoch = max(m.durableEpoch, epoch)
	if m.durableEpoch == m.epoch {
		m.closeLegs(func(l *leg) bool { return l.role == roleRetired })
	}
}
