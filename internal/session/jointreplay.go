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

// After these numbers of targets that were lost without a divergence, a participant leaves, and a leader goes alone.
const participantLossLimit, leaderLossLimit = 3, 6

// slotReleaseTimeout is how long the participants of an ended replay may take to leave the last free slot.
const slotReleaseTimeout = time.Second

// JointVisit coordinates a joint replay. No method blocks or calls back into the machine.
type JointVisit interface {
	// BeginJointReplay asks the other connections to replay in the slot of leg id, and returns the JointStatus.ID of that.
	BeginJointReplay(id LegID) (replayID string)
	// CancelJointReplay ends replayID if the session leads it, and otherwise asks the leader to.
	CancelJointReplay(replayID string)
	// RemoveAbsentPeers is LeaveJointReplay on behalf of the connections that have not joined replayID.
	RemoveAbsentPeers(replayID string)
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
	HasJoined, IsSynchronized      bool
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
	// hasDiverged is set if a divergence has ended the target. lossCount counts the targets that have failed otherwise.
	hasDiverged bool
	lossCount   int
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

// endJointRole releases the target. Its slot ends with the last participant's.
func (jr *jointReplayer) endJointRole() {
	j := &jr.visit.joint
	if j.replayID != "" {
		j.releaseDeadline = jr.now + slotReleaseTimeout
		jr.options.Visit.CancelJointReplay(j.replayID)
	}
	j.role, jr.changed = jointNone, true
	jr.releaseFollowers(func(l *leg) bool { return l.id == j.legID })
}

func (jr *jointReplayer) advanceJointReplay() {
	j, status := &jr.visit.joint, jr.visit.status.Joint
	if !jr.options.Retention || jr.tier == protocol.Full || jr.visit.isStale {
		return
	}
	if status.Peers != j.observed {
		j.observed, j.changeTime = status.Peers, jr.now
	}
	switch target := jr.legs.findLeg(j.legID); {
	case j.role != jointNone && j.hasMoved:
		jr.endJointRole()
	case j.role == jointLeader:
		jr.leadJointReplay(target)
	case j.role == jointParticipant:
		jr.followJointReplay(target)
	case jr.needsJointReplay():
		jr.keeper.releaseFullFollowers() // They have applied the other connections' deltas.
	case status.IsInvited && status.ID != j.replayID && !status.IsCanceled && !status.IsCommitted:
		jr.joinReplay(status.ID)
	}
}

func (jr *jointReplayer) joinReplay(replayID string) {
	jr.visit.joint.replayID = replayID
	switch {
	case !jr.isReplayable():
		jr.options.Visit.LeaveJointReplay()
	case jr.options.Visit.JoinReplay(replayID):
		jr.keeper.releaseFullFollowers()
		target := jr.newFollower(roleTarget)
		jr.beginJointRole(target, jointParticipant, replayID)
		jr.openLeg(target)
		jr.changed = true
	default:
		jr.options.Visit.CancelJointReplay(replayID)
	}
}

func (jr *jointReplayer) leadJointReplay(target *leg) {
	j, status := &jr.visit.joint, jr.visit.status.Joint
	switch {
	case !jr.HoldsToken():
		jr.endJointRole()
	case status.ID == j.replayID && status.IsCanceled:
		jr.visit.reunion.hasFailed = true
		jr.endJointRole()
	case j.replayID != "" && !j.hasDiverged && (target == nil || target.isSuspect() && jr.isJointReplayStalled(target, jointReplayTimeout)):
		j.lossCount++
		j.hasFailed = j.lossCount >= leaderLossLimit && !jr.isHandoffOptional()
		jr.visit.reunion.hasFailed = true
		jr.endJointRole()
	case target != nil && status.ID == j.replayID && j.replayID != "" && !status.Peers.HasJoined && jr.isJointReplayStalled(target, jointReplayTimeout):
		jr.options.Visit.RemoveAbsentPeers(j.replayID)
		jr.visit.reunion.hasFailed = true
		jr.endJointRole()
	case target == nil || j.replayID != "" && jr.isJointReplayStalled(target, jointReplayTimeout):
		j.hasFailed = j.replayID != "" && !jr.isHandoffOptional()
		jr.visit.reunion.hasFailed = jr.visit.reunion.hasFailed || j.replayID != ""
		jr.endJointRole()
	case j.replayID == "" && target.isOpen():
		j.replayID, j.changeTime, jr.changed = jr.options.Visit.BeginJointReplay(target.id), jr.now, true
		jr.handoff.holdDeadline = max(jr.handoff.holdDeadline, jr.now+2*jointReplayTimeout) // It leaves time for a replay alone.
	case target.isCaughtUp() && !target.hasHeadInput:
		jr.replayer.reportJointProgress(target, j.cursor.version)
	}
}

func (jr *jointReplayer) followJointReplay(target *leg) {
	j, status := &jr.visit.joint, jr.visit.status.Joint
	switch {
	case status.ID == j.replayID && status.IsCommitted: // FollowVisit comes next.
	case status.ID != j.replayID || jr.HoldsToken() && jr.hasConfirmedToken(): // The leader may commit before it sees IsCanceled.
		jr.endJointRole()
	case target == nil:
		if j.lossCount++; j.hasDiverged || j.lossCount >= participantLossLimit {
			jr.options.Visit.LeaveJointReplay()
		}
		jr.endJointRole()
	case jr.isJointReplayStalled(target, 2*jointReplayTimeout): // The leader's proxy may be lost.
		jr.endJointRole()
	case target.isOpen() && !j.reported.HasJoined:
		j.reported.HasJoined, jr.changed = true, true
		jr.options.Visit.ReportProgress(j.replayID, j.reported)
	case target.isCaughtUp():
		if target.verifyOpenExchanges(); target.replay.mismatch != nil && jr.isJointReplayStalled(target, jointReplayTimeout/2) {
			jr.dropDivergedFollower(target, target.replay.mismatch)
		} else if jr.replayer.waitForOpenExchanges(target) {
			jr.replayer.reportJointProgress(target, j.cursor.version)
		}
	}
}

func (jr *jointReplayer) isJointReplayStalled(target *leg, timeout time.Duration) bool {
	deadline := max(jr.visit.joint.changeTime+timeout, target.getReplayDeadline(timeout))
	jr.scheduleWakeup(deadline)
	return jr.now >= deadline
}

// reportJointProgress waits until the slot has finished everything that l has sent it.
func (rp *replayer) reportJointProgress(l *leg, reachedVersion uint64) {
	j := &rp.visit.joint
	if l.replay.isAwaiting() || j.replayID == "" {
		return
	}
	if j.cursor.needsCheck {
		j.cursor.needsCheck, l.check.hasUnconfirmedDeltas = false, true
		l.confirmDeltas()
	}
	progress := JointProgress{ReachedVersion: reachedVersion, WrittenVersion: j.cursor.ownVersion, HasJoined: true, IsSynchronized: l.isSynchronized()}
	if j.role == jointLeader {
		progress.WrittenVersion = j.cursor.version
	}
	if len(l.check.pending) == 0 && progress != j.reported {
		j.reported = progress
		rp.options.Visit.ReportProgress(j.replayID, progress)
	}
}

// getPeerProgress returns no progress until the caller's status is that of the session's replay.
func (rp *replayer) getPeerProgress() JointProgress {
	if status := rp.visit.status.Joint; status.ID != "" && status.ID == rp.visit.joint.replayID && !status.IsCanceled {
		return status.Peers
	}
	return JointProgress{}
}

// waitForPeers reports whether the slot is at the version at which entry, an input of l, was first run.
func (rp *replayer) waitForPeers(l *leg, entry transcript.Entry) (isReached bool) {
	role, c, peers := rp.getJointRole(l), &rp.visit.joint.cursor, rp.getPeerProgress()
	reachedVersion := c.version
	switch isForeign := isMarker(entry) && !entry.Message.IsExpectedDelta(); {
	case role == jointNone || rp.visit.isStale:
		return true
	case isForeign && role == jointLeader:
		reachedVersion++
		isReached = peers.ReachedVersion >= reachedVersion
	case isForeign || entry.Message.IsStateMessage() && !isMarker(entry):
		return true
	case role == jointParticipant && peers.WrittenVersion < c.foreignVersion:
	default:
		isReached = isMarker(entry) || peers.ReachedVersion > c.version || !rp.precedesOwnMarker(l)
	}
	if !isReached && l.waitForProgress(transcript.Entry{Time: entry.Time, Message: protocol.Message{Flags: protocol.Submit}}, rp.hasDiverged()) {
		rp.reportJointProgress(l, reachedVersion)
	}
	return isReached
}

// precedesOwnMarker reports whether the next entry of the log after the offset of l is the session's.
func (rp *replayer) precedesOwnMarker(l *leg) bool {
	c := &rp.visit.joint.cursor
	for c.scanOffset = max(c.scanOffset, l.replay.offset); c.scanOffset < rp.options.Transcript.Size(); {
		entry, nextOffset, err := rp.options.Transcript.Read(c.scanOffset)
		if err != nil || isMarker(entry) { // The replay fails at the same error.
			return err == nil && entry.Message.IsExpectedDelta()
		}
		c.scanOffset = nextOffset
	}
	return false
}

// passMarker follows the replay of entry by l.
func (rp *replayer) passMarker(l *leg, entry transcript.Entry) {
	role, c := rp.getJointRole(l), &rp.visit.joint.cursor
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
func (rp *replayer) replayPeerDelta(l *leg, input protocol.Message) (isMade bool) {
	role := rp.getJointRole(l)
	if role == jointLeader && rp.getPeerProgress().WrittenVersion > rp.visit.joint.cursor.version {
		delta, _ := protocol.DecodeDelta(input.Data) // applyLogEntries has encoded it.
		l.check.isDue = true
		l.sendMessage(protocol.NewExpectedDelta(delta.Operations))
		return true
	}
	return role == jointParticipant
}

// awaitsPeers reports whether target must not yet be promoted, for the sake of other connections.
func (rp *replayer) awaitsPeers(target *leg) bool {
	switch peers := rp.getPeerProgress(); rp.getJointRole(target) {
	case jointLeader:
		return !peers.IsSynchronized || peers.ReachedVersion < rp.log.version
	case jointParticipant:
		return !rp.visit.isStale
	default:
		return rp.needsJointReplay() || rp.isHandoffDeclined()
	}
}

// hasJointTarget reports whether the session has been verified in the slot that has become the visit's.
func (jr *jointReplayer) hasJointTarget() bool {
	j, status := &jr.visit.joint, jr.options.Visit.GetStatus().Joint
	return j.role == jointParticipant && !j.hasMoved && status.ID == j.replayID && status.IsCommitted && jr.legs.findLeg(j.legID) != nil
}
