package session

import (
	"fmt"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
)

// promoteFollower makes follower the primary, and gives the old one oldRole.
func (m *Machine) promoteFollower(follower *leg, cause string, oldRole legRole) {
	m.assertPromotable(follower, cause)
	if follower.tier == protocol.Full && m.options.Retention {
		m.effects.RetainLeg(follower.id)
	}
	if old := m.primary; old != nil {
		old.setRole(oldRole)
		old.successorEpoch = m.epoch + 1
		old.replay = replayState{offset: m.options.Transcript.Size(), progressTime: m.now, inputTime: m.now, verifiedCount: old.replay.verifiedCount}
		if old.isFollower() && old.verifier == nil {
			old.verifier = m.semantics.NewVerifier()
		}
	}
	follower.setRole(rolePrimary)
	m.primary, m.tier, m.changed = follower, follower.tier, true
	if m.inputs.hasSentHalfClose && !follower.hasHalfClose {
		m.sendHalfClose()
	}
	m.epoch++
	m.effects.Commit(event.Commit{
		Epoch:         m.epoch,
		Decoy:         follower.decoy,
		Tier:          string(follower.tier),
		Leg:           int(follower.id),
		Cause:         cause,
		VerifiedCount: follower.replay.verifiedCount,
	})
	if cause != event.CauseVote {
		m.failover = failoverState{promotionTime: m.now}
	}
}

// assertPromotable panics, which ends only this session, unless the promotion
// of follower keeps the package's invariant.
func (m *Machine) assertPromotable(follower *leg, cause string) {
	switch {
	case !m.isPromotable(follower) || m.pinCause != "":
		panic(fmt.Sprintf("leg %d is promoted unverified, at offset %d of %d, with pinCause %q",
			follower.id, follower.replay.offset, m.options.Transcript.Size(), m.pinCause))
	case follower.lease != leaseClaimed:
		panic(fmt.Sprintf("leg %d is promoted before its claim is acknowledged", follower.id))
	case cause == event.CauseFailover && m.primary != nil:
		panic(fmt.Sprintf("leg %d replaces the live primary %d", follower.id, m.primary.id))
	}
}

// HandleCommitDurable reports that the commit of epoch is on two machines.
func (m *Machine) HandleCommitDurable(epoch uint32) {
	m.durableEpoch = max(m.durableEpoch, epoch)
	if m.durableEpoch == m.epoch {
		m.closeLegs(func(l *leg) bool { return l.role == roleRetired })
	}
}
