package session

import (
	"time"

	"decoysplice/internal/cluster/rules"
	"decoysplice/internal/protocol"
)

// Visit performs the machine's decisions about what its connection shares with others.
// No method blocks or calls back into the machine.
type Visit interface {
	JointVisit
	// GetStatus is called by each Advance. The caller calls that after the result has changed.
	GetStatus() VisitStatus
	// RefreshStatus sets VisitStatus.LacksQuorum until the visit's owners have answered again.
	RefreshStatus()
	// AdmitOutput reports whether the primary's next output may be delivered. After false,
	// the caller calls Advance when the result may have changed.
	AdmitOutput() bool
	// PinDecoy reports, in the same way, whether the visit has recorded that decoyName has writes
	// of the session which no delta describes. isLogged is set if AppendExcerpt gets all of them.
	PinDecoy(decoyName string, isLogged bool) (isRecorded bool)
	// AppendExcerpt is AppendDelta for such a write. DecodeExcerpt reads excerpt.
	AppendExcerpt(version uint64, excerpt []byte)
	// AppendDelta makes delta the log's entry with version. If isWrite is set, no later
	// Effects.Deliver reaches the attacker before its commit. A failure ends the session.
	AppendDelta(version uint64, delta protocol.Delta, isWrite bool)
	// ReadLog has the caller report, with HandleLogEntries, one or more of the entries
	// after afterVersion and up to lastVersion.
	ReadLog(afterVersion, lastVersion uint64)
	// RequestToken has the caller call HandleToken, HandleTokenRefusal or HandleVisitFailure.
	RequestToken()
	// ReleaseToken follows the earlier appends.
	ReleaseToken(kind ReleaseKind)
	// HasFreeSlot reports whether a handoff would evict nothing.
	HasFreeSlot() bool
}

// VisitStatus is what the caller knows about the visit.
type VisitStatus struct {
	// Version counts the committed entries of the log. It is exact while the session holds the token.
	Version uint64
	// QueuedSize is that of the session's uncommitted deltas, and RemainingSize how much more the log takes.
	QueuedSize    int
	RemainingSize uint64
	// IsTokenUnconfirmed is set while the visit's owners do not confirm that the session holds the token.
	IsTokenUnconfirmed bool
	// LacksQuorum is set while the session may not learn of another connection.
	LacksQuorum bool
	// IsContended is set while another connection waits for the session's token.
	IsContended bool
	// IsSplit is set while several connections run on cheap decoys, and MayReunite if they could follow this one into a slot.
	IsSplit, MayReunite bool
	// HasHiddenWrites is set if another connection has written on a third-party decoy, and HasUnloggedWrites if the log lacks that.
	HasHiddenWrites, HasUnloggedWrites bool
	Joint                              JointStatus
}

// transcriptTrigger hands off a session before it is pinned.
var transcriptTrigger = &rules.Trigger{Rule: rules.CauseTranscriptLimit, HoldTimeout: rules.DefaultHoldTimeout}

// visitState is what a session shares with other connections of its attacker.
type visitState struct {
	status  VisitStatus
	token   tokenState
	hidden  hiddenWriteState
	reunion reunionState
	joint   jointState
	// hasWritten is set by any write of a cheap primary.
	hasWritten bool
	// mayWriteLater is set once a command that may write has outlived its channel or its connection.
	mayWriteLater bool
	// isYielding lets a late target be promoted while a command runs.
	isYielding bool
	// isShared is set once another connection has used the slot of the full primary.
	isShared bool
	// isStale is set while the visit has a slot and the primary is cheap. The one target is in that slot.
	isStale bool
	// isOutdated is set once the primary lacks a write of another connection.
	isOutdated bool
	// hasLastHold is set if a stale session may wait once more for its late target.
	hasLastHold bool
}

// startVisit runs before the first primary is opened.
func (vk *visitKeeper) startVisit() {
	if vk.options.Returning {
		vk.tier, vk.pinCause = protocol.Full, "the session began in a retained slot"
	}
}

func (vk *visitKeeper) observeVisit() {
	if !vk.options.Retention || vk.tier == protocol.Full {
		return
	}
	vk.visit.status = vk.options.Visit.GetStatus()
	vk.observeExcerpts()
}

// yieldToSlot starts a handoff that the session's own commands do not need.
func (vk *visitKeeper) yieldToSlot(trigger *rules.Trigger) {
	vk.visit.isYielding = true
	vk.beginHold(phaseHoldingTrigger, trigger, "", 0)
}

// FollowVisit reports that another connection has given the visit a slot, so that its log is frozen.
// The session moves there if it can. A full leg that this call opens must be in that slot.
func (m *Machine) FollowVisit(now time.Duration) {
	m.now = now
	m.MarkShared()
	if m.tier == protocol.Full {
		return
	}
	m.visit.token = tokenState{phase: tokenReleased}
	if !m.joint.hasJointTarget() {
		m.keeper.releaseFullFollowers()
		// Only a replay without writes leaves the slot unchanged if it fails.
		if m.visit.isStale, m.visit.joint.role = false, jointNone; m.closeReason == "" && !m.visit.hasWritten && m.isHandoffPossible() {
			m.openFollower(roleTarget)
		}
	}
	m.visit.isStale, m.visit.hasLastHold = true, true
	m.keeper.yieldToSlot(visitTrigger)
}

// UnfollowVisit reports that the slot of FollowVisit is no longer the visit's.
func (m *Machine) UnfollowVisit() {
	if m.visit.isStale && m.tier == protocol.Cheap && !m.visit.isOutdated {
		m.keeper.releaseFullFollowers()
		m.visit.isStale, m.visit.joint.role = false, jointNone
	}
}

// HandleVisitFailure ends a session whose visit can get no further delta from it.
func (m *Machine) HandleVisitFailure(now time.Duration, err error) {
	m.now = now
	m.closer.closeForVisit(err.Error())
}

// MarkOutdated reports a write of another connection that the primary cannot get. A
// session that cannot move to the visit's slot closes at its next command.
func (m *Machine) MarkOutdated() { m.visit.isOutdated = true }

// MarkShared forbids the replay of a lost slot, which another connection has used.
func (m *Machine) MarkShared() { m.visit.isShared = true }

func (vk *visitKeeper) releaseFullFollowers() {
	vk.releaseFollowers(func(l *leg) bool { return l.isFollower() && l.tier == protocol.Full })
}

// admitInput reports whether the visit lets the primary get input now.
func (vk *visitKeeper) admitInput(input protocol.Message) bool {
	v, isCommand := &vk.visit, isTimed(input) && !isKeystroke(input)
	switch {
	case isCommand && (v.isOutdated || v.isStale && vk.IsHandoffPending()):
		vk.resolveVisitBlock()
		return false
	case !vk.options.Retention || vk.tier == protocol.Full:
		return true
	case v.isStale || isKeystroke(input) || input.Kind == protocol.KindCloseWrite:
	case v.token.phase == tokenDraining || !vk.acquireToken():
		return false
	}
	return vk.log.isCurrent(v.status.Version) && v.status.QueuedSize < v.status.getAppendWindow()
}

// admitOutput reports whether the visit lets the attacker get the primary's next output now.
func (vk *visitKeeper) admitOutput(x *exchange, output protocol.Message) bool {
	return vk.primary.deltas.isEmpty() && !vk.hasLapsed() &&
		(!vk.options.Retention || (vk.tier == protocol.Full || vk.admitHiddenWrite(x, output)) && vk.options.Visit.AdmitOutput())
}

// resolveStaleWrite is for a write of the primary that the visit's slot lacks.
func (vk *visitKeeper) resolveStaleWrite() {
	vk.visit.isOutdated = true
	vk.resolveVisitBlock()
}

// resolveVisitBlock waits once for a late handoff.
func (vk *visitKeeper) resolveVisitBlock() {
	switch {
	case vk.handoff.phase.isHolding():
	case vk.visit.hasLastHold && vk.IsHandoffPending() && vk.closeReason == "":
		vk.beginHold(phaseHoldingTrigger, visitTrigger, "", vk.options.UnsupportedTimeout)
		vk.visit.hasLastHold = false
	case vk.visit.isOutdated:
		vk.closer.closeForVisit("another connection has its machine, and no replay can move the session there")
	default:
		vk.releaseFullFollowers()
	}
}

// mayHandOff reports whether a slot with the session's state would have all writes of its visit.
func (vk *visitKeeper) mayHandOff() bool {
	v := &vk.visit
	return v.isStale || vk.hasConfirmedToken() && vk.log.isCurrent(v.status.Version)
}

// mayReplay reports whether l may be sent input. An input that changed nothing on the
// emulator can do so in the slot of other connections, whose state is different.
func (rp *replayer) mayReplay(l *leg, input protocol.Message) bool {
	if !rp.visit.isStale || l.role != roleTarget {
		return true
	}
	executed, isWhollyRefused := rp.refusals.removeRefusedPart(l.replay.offset, input)
	return isWhollyRefused || rp.semantics.IsReadOnly(executed)
}

// GetTier returns the tier of the primary.
func (m *Machine) GetTier() protocol.Tier { return m.tier }

// IsEscalated reports whether the session has begun a handoff.
func (m *Machine) IsEscalated() bool { return m.handoff.phase != phaseNone }
