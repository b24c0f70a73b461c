package proxy

import (
	"decoysplice/internal/session"
	"decoysplice/internal/visit"
)

func getJointStatus(state visit.State, sessionID string) session.JointStatus {
	if !state.IsSplit {
		return session.JointStatus{}
	}
	replay := state.JointReplay
	peers, peerCount := replay.SummarizePeers(sessionID)
	// A pinned visit's log has excerpts, which no transcript marks.
	status := session.JointStatus{HasPeers: peerCount > 0 && state.Pin.Writer == ""}
	if replay.GetID() != "" && replay.HasParticipant(sessionID) {
		status.ID, status.IsInvited, status.Peers = replay.GetID(), replay.Slot.SessionID != sessionID, session.JointProgress(peers)
		status.IsCanceled, status.IsCommitted = replay.IsCanceled, replay.Slot == state.Slot
	}
	return status
}

// BeginJointReplay implements session.JointVisit.
func (e *effects) BeginJointReplay(id session.LegID) (replayID string) {
	candidate := visit.Slot{Decoy: e.legs[id].lease.Decoy(), SessionID: e.binding.SessionID, Leg: int(id)}
	e.visit.member.ChangeJointReplay(func(replay *visit.JointReplay) { replay.Begin(candidate.SessionID, candidate) })
	return visit.JointReplay{Slot: candidate}.GetID()
}

// CancelJointReplay implements session.JointVisit.
func (e *effects) CancelJointReplay(replayID string) {
	sessionID := e.binding.SessionID
	e.visit.member.ChangeJointReplay(func(replay *visit.JointReplay) { replay.Cancel(sessionID, replayID) })
}

// JoinReplay implements session.JointVisit.
func (e *effects) JoinReplay(replayID string) (isJoined bool) {
	replay := e.visit.member.GetStatus().JointReplay
	if isJoined = replay.CanJoin(e.binding.SessionID, replayID); isJoined {
		e.visit.nextLegSlot = replay.Slot
	}
	return isJoined
}

// LeaveJointReplay implements session.JointVisit.
func (e *effects) LeaveJointReplay() { e.leaveJointReplay() }

func (c *connection) leaveJointReplay() {
	if member, sessionID := c.visit.member, c.binding.SessionID; member.GetStatus().IsSplit {
		member.ChangeJointReplay(func(replay *visit.JointReplay) { replay.RemoveParticipant(sessionID) })
	}
}

// ReportProgress implements session.JointVisit.
func (e *effects) ReportProgress(replayID string, progress session.JointProgress) {
	sessionID := e.binding.SessionID
	e.visit.member.ChangeJointReplay(func(replay *visit.JointReplay) {
		replay.SetProgress(sessionID, replayID, visit.ReplayProgress(progress))
	})
}
