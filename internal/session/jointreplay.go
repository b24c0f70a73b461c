package session

import (
	"time"

	"decoysplice/internal/protocol"
	"decoysplice/internal/session/transcript"
)

// A joint replay moves all open connections of a split visit into one new slot. Each replays its own
// transcript, which has a marker for every entry of the log: another connection's delta, or its own expected one.
//
// An entry is made once, after all replays have finished with the version before it: by the commands of its
// author, or else by the leader as a delta. The leader is the escalating holder of the token. It expects
// every entry in its state check, and commits once all replays are verified.

// jointReplayTimeout is how long the leader waits without progress before it is handed off alone.
const jointReplayTimeout = 5 * time.Second

// slotReleaseTimeout is how long the participants of an ended replay may take to leave the last free slot.
const slotReleaseTimeout = time.Second

// JointVisit coordinates a joint replay. No method blocks or calls back into the machine.
type JointVisit interface {
	// BeginJointReplay asks the other connections to replay in the slot of leg id, and returns the JointStatus.ID of that.
	BeginJointReplay(id LegID) (replayID string)
	// CancelJointReplay ends replayID if the session leads it, and otherwise asks the leader to.
	CancelJointReplay(replayID string)
	// JoinReplay makes the next full leg open in the slot of replayID. It reports false if that replay has ended,
	// or if a lost proxy has already replayed the session there.
	JoinReplay(replayID string) (isJoined bool)
	// LeaveJointReplay cancels the replay. The next one takes the session's writes as deltas.
	LeaveJointReplay()
	// ReportProgress contributes to the JointStatus.Peers of the other connections.
	ReportProgress(replayID string, progress JointProgress)
}

// JointProgress is visit.ReplayProgress.
type JointProgress struct {
	ReachedVersion, WrittenVersion uint64
	IsSynchronized                 bool
}

// JointStatus is what the caller knows about joint replays.
type JointStatus struct {
	// HasPeers is set if other connections would take part in one.
	HasPeers bool
	// ID identifies the latest one, if the session is listed in it. IsInvited is set if another session leads it.
	ID        string
	IsInvited bool
	// IsCommitted is set once its slot is the visit's.
	IsCanceled, IsCommitted bool
	// Peers is the result of visit.JointReplay.SummarizePeers.
	Peers JointProgress
}

type jointRole uint8

const (
	jointNone jointRole = iota
	jointLeader
	jointParticipant
)

// jointState is a session's part in the latest joint replay.
type jointState struct {
	role jointRole
	// legID is the target in the replay's slot.
	legID LegID
	// replayID is empty until a leader's target is open.
	replayID string
	// hasFailed is set once a replay that the session has led has diverged or timed out.
	hasFailed bool
	// hasMoved is set if another proxy may have sent the target inputs, or reports, beyond this state.
	hasMoved bool
	cursor   jointCursor
	// reported is the last argument of ReportProgress, and observed the peers' progress since changeTime.
	reported, observed JointProgress
	changeTime         time.Duration
	// releaseDeadline is the time until which a refused open does not abort the hold.
	releaseDeadline time.Duration
}

// jointCursor is the position of a target among its transcript's markers.
type jointCursor struct {
	// version counts the markers before the target's offset. ownVersion and foreignVersion are the last of each kind.
	version, ownVersion, foreignVersion uint64
	// scanOffset is that of the next marker, or else the end of the search for it.
	scanOffset int64
	// needsCheck is set if the slot may not have taken all deltas that it was sent.
	needsCheck bool
}

// isMarker reports whether entry stands for an entry of the visit's log.
func isMarker(entry transcript.Entry) bool {
	return entry.Message.Kind == protocol.KindDelta && !entry.Message.IsTransientDelta()
}

func (m *Machine) getJointRole(l *leg) jointRole {
	if j := &m.visit.joint; l.id == j.legID && l.role == roleTarget {
		return j.role
	}
	return jointNone
}

// needsJointReplay reports whether a handoff by itself would close other connections.
func (m *Machine) needsJointReplay() bool {
	v := &m.visit
	return v.status.Joint.HasPeers && (!m.isLeaderOfVisit() || m.isHandoffOptional()) && !v.joint.hasFailed && !m.isHandoffDeclined() &&
		m.handoff.phase.isPending() && m.HoldsToken() && m.hasConfirmedToken()
}

// isHandoffOptional reports whether a handoff would serve only to reunite a split visit.
func (m *Machine) isHandoffOptional() bool {
	return !m.handoff.isRequired && m.visit.status.IsSplit && !m.visit.isStale
}

// isHandoffDeclined reports whether such a handoff is known to leave another connection behind.
func (m *Machine) isHandoffDeclined() bool { return m.visit.reunion.hasFailed && m.isHandoffOptional() }

// beginJointRole precedes the opening of l, a target.
func (m *Machine) beginJointRole(l *leg, role jointRole, replayID string) {
	m.visit.joint = jointState{
		role: role, legID: m.nextLegID, replayID: replayID, hasFailed: m.visit.joint.hasFailed, releaseDeadline: m.visit.joint.releaseDeadline,
		cursor: jointCursor{needsCheck: role == jointLeader}, changeTime: m.now, // The leader's first check records the slot's baseline.
	}
	l.lease, l.allowsParallelReplay = leaseClaimed, false
}

// endJointRole releases the target. Its slot ends with the last participant's.
func (m *Machine) endJointRole() {
	j := &m.visit.joint
	if j.replayID != "" {
		j.releaseDeadline = m.now + slotReleaseTimeout
		m.options.Visit.CancelJointReplay(j.replayID)
	}
	j.role, m.changed = jointNone, true
	m.releaseFollowers(func(l *leg) bool { return l.id == j.legID })
}

func (m *Machine) advanceJointReplay() {
	j, status := &m.visit.joint, m.visit.status.Joint
	if !m.options.Retention || m.tier == protocol.Full || m.visit.isStale {
		return
	}
	if status.Peers != j.observed {
		j.observed, j.changeTime = status.Peers, m.now
	}
	switch target := m.legs.findLeg(j.legID); {
	case j.role != jointNone && j.hasMoved:
		m.endJointRole()
	case j.role == jointLeader:
		m.leadJointReplay(target)
	case j.role == jointParticipant:
		m.followJointReplay(target)
	case m.needsJointReplay():
		m.releaseFullFollowers() // They have applied the other connections' deltas.
	case status.IsInvited && status.ID != j.replayID && !status.IsCanceled && !status.IsCommitted:
		m.joinReplay(status.ID)
	}
}

func (m *Machine) joinReplay(replayID string) {
	m.visit.joint.replayID = replayID
	switch {
	case !m.isReplayable():
		m.options.Visit.LeaveJointReplay()
	case m.options.Visit.JoinReplay(replayID):
		m.releaseFullFollowers()
		target := m.newFollower(roleTarget)
		m.beginJointRole(target, jointParticipant, replayID)
		m.openLeg(target)
		m.changed = true
	default:
		m.options.Visit.CancelJointReplay(replayID)
	}
}

func (m *Machine) leadJointReplay(target *leg) {
	j, status := &m.visit.joint, m.visit.status.Joint
	switch {
	case !m.HoldsToken():
		m.endJointRole()
	case status.ID == j.replayID && status.IsCanceled:
		m.visit.reunion.hasFailed = true
		m.endJointRole()
	case target == nil || j.replayID != "" && m.isJointReplayStalled(target, jointReplayTimeout):
		j.hasFailed = j.replayID != "" && !m.isHandoffOptional()
		m.visit.reunion.hasFailed = m.visit.reunion.hasFailed || j.replayID != ""
		m.endJointRole()
	case j.replayID == "" && target.isOpen():
		j.replayID, j.changeTime, m.changed = m.options.Visit.BeginJointReplay(target.id), m.now, true
		m.handoff.holdDeadline = max(m.handoff.holdDeadline, m.now+2*jointReplayTimeout) // It leaves time for a replay alone.
	case target.isCaughtUp() && !target.hasHeadInput:
		m.reportJointProgress(target, j.cursor.version)
	}
}

func (m *Machine) followJointReplay(target *leg) {
	j, status := &m.visit.joint, m.visit.status.Joint
	switch {
	case status.ID == j.replayID && status.IsCommitted: // FollowVisit comes next.
	case status.ID != j.replayID || m.HoldsToken() && m.hasConfirmedToken(): // The leader may commit before it sees IsCanceled.
		m.endJointRole()
	case target == nil:
		m.options.Visit.LeaveJointReplay()
		m.endJointRole()
	case m.isJointReplayStalled(target, 2*jointReplayTimeout): // The leader's proxy may be lost.
		m.endJointRole()
	case target.isCaughtUp():
		if target.verifyOpenExchanges(); target.replay.mismatch != nil && m.isJointReplayStalled(target, jointReplayTimeout/2) {
			m.dropDivergedFollower(target, target.replay.mismatch)
		} else if m.waitForOpenExchanges(target) {
			m.reportJointProgress(target, j.cursor.version)
		}
	}
}

func (m *Machine) isJointReplayStalled(target *leg, timeout time.Duration) bool {
	deadline := max(m.visit.joint.changeTime+timeout, target.getReplayDeadline(timeout))
	m.scheduleWakeup(deadline)
	return m.now >= deadline
}

// reportJointProgress waits until the slot has finished everything that l has sent it.
func (m *Machine) reportJointProgress(l *leg, reachedVersion uint64) {
	j := &m.visit.joint
	if l.replay.isAwaiting() || j.replayID == "" {
		return
	}
	if j.cursor.needsCheck {
		j.cursor.needsCheck, l.check.hasUnconfirmedDeltas = false, true
		l.confirmDeltas()
	}
	progress := JointProgress{ReachedVersion: reachedVersion, WrittenVersion: j.cursor.ownVersion, IsSynchronized: l.isSynchronized()}
	if j.role == jointLeader {
		progress.WrittenVersion = j.cursor.version
	}
	if len(l.check.pending) == 0 && progress != j.reported {
		j.reported = progress
		m.options.Visit.ReportProgress(j.replayID, progress)
	}
}

// getPeerProgress returns no progress until the caller's status is that of the session's replay.
func (m *Machine) getPeerProgress() JointProgress {
	if status := m.visit.status.Joint; status.ID != "" && status.ID == m.visit.joint.replayID && !status.IsCanceled {
		return status.Peers
	}
	return JointProgress{}
}

// waitForPeers reports whether the slot is at the version at which entry, an input of l, was first run.
func (m *Machine) waitForPeers(l *leg, entry transcript.Entry) (isReached bool) {
	role, c, peers := m.getJointRole(l), &m.visit.joint.cursor, m.getPeerProgress()
	reachedVersion := c.version
	switch isForeign := isMarker(entry) && !entry.Message.IsExpectedDelta(); {
	case role == jointNone || m.visit.isStale:
		return true
	case isForeign && role == jointLeader:
		reachedVersion++
		isReached = peers.ReachedVersion >= reachedVersion
	case isForeign || entry.Message.IsStateMessage() && !isMarker(entry):
		return true
	case role == jointParticipant && peers.WrittenVersion < c.foreignVersion:
	default:
		isReached = isMarker(entry) || peers.ReachedVersion > c.version || !m.precedesOwnMarker(l)
	}
	if !isReached && l.waitForProgress(transcript.Entry{Time: entry.Time, Message: protocol.Message{Flags: protocol.Submit}}, m.hasDiverged()) {
		m.reportJointProgress(l, reachedVersion)
	}
	return isReached
}

// precedesOwnMarker reports whether the next entry of the log after the offset of l is the session's.
func (m *Machine) precedesOwnMarker(l *leg) bool {
	c := &m.visit.joint.cursor
	for c.scanOffset = max(c.scanOffset, l.replay.offset); c.scanOffset < m.options.Transcript.Size(); {
		entry, nextOffset, err := m.options.Transcript.Read(c.scanOffset)
		if err != nil || isMarker(entry) { // The replay fails at the same error.
			return err == nil && entry.Message.IsExpectedDelta()
		}
		c.scanOffset = nextOffset
	}
	return false
}

// passMarker follows the replay of entry by l.
func (m *Machine) passMarker(l *leg, entry transcript.Entry) {
	role, c := m.getJointRole(l), &m.visit.joint.cursor
	if role == jointNone || !isMarker(entry) {
		return
	}
	if c.version++; entry.Message.IsExpectedDelta() {
		c.ownVersion = c.version
	} else {
		c.foreignVersion = c.version
	}
	c.needsCheck = c.needsCheck || role == jointLeader || c.ownVersion == c.version
}

// replayPeerDelta reports whether input, another connection's delta, is made in the slot by a leg other than l.
func (m *Machine) replayPeerDelta(l *leg, input protocol.Message) (isMade bool) {
	role := m.getJointRole(l)
	if role == jointLeader && m.getPeerProgress().WrittenVersion > m.visit.joint.cursor.version {
		delta, _ := protocol.DecodeDelta(input.Data) // applyLogEntries has encoded it.
		l.check.isDue = true
		l.sendMessage(protocol.NewExpectedDelta(delta.Operations))
		return true
	}
	return role == jointParticipant
}

// awaitsPeers reports whether target must not yet be promoted, for the sake of other connections.
func (m *Machine) awaitsPeers(target *leg) bool {
	switch peers := m.getPeerProgress(); m.getJointRole(target) {
	case jointLeader:
		return !peers.IsSynchronized || peers.ReachedVersion < m.log.version
	case jointParticipant:
		return !m.visit.isStale
	default:
		return m.needsJointReplay() || m.isHandoffDeclined()
	}
}

// hasJointTarget reports whether the session has been verified in the slot that has become the visit's.
func (m *Machine) hasJointTarget() bool {
	j, status := &m.visit.joint, m.options.Visit.GetStatus().Joint
	return j.role == jointParticipant && !j.hasMoved && status.ID == j.replayID && status.IsCommitted && m.legs.findLeg(j.legID) != nil
}
