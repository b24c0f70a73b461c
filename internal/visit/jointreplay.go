package visit

import (
	"fmt"
	"math"
	"slices"
)

// JointReplay is where the connections of a split visit coordinate their replays into one new slot.
// It only orders those. Each connection verifies its own replies, and the leader verifies the files.
type JointReplay struct {
	// Slot is the candidate. The session that has created it is the leader.
	Slot       Slot `json:"slot,omitzero"`
	IsCanceled bool `json:"canceled,omitempty"`
	// Participants lists the open connections that can be replayed, the latest first.
	Participants [8]participant `json:"participants,omitzero"`
}

type participant struct {
	SessionID string `json:"session_id,omitempty"`
	ReplayProgress
}

// ReplayProgress is the position of a participant's replay in the log.
type ReplayProgress struct {
	// ReachedVersion is set once the replay needs no earlier version of the files.
	ReachedVersion uint64 `json:"reached,omitempty"`
	// WrittenVersion is the last entry that the replay has made in the slot. The leader's covers all entries up to it.
	WrittenVersion uint64 `json:"written,omitempty"`
	// IsSynchronized is set if all of the connection's replies are verified.
	IsSynchronized bool `json:"synchronized,omitempty"`
}

// GetID identifies the replay. It returns "" if none is in progress.
func (j JointReplay) GetID() string {
	if j.Slot == (Slot{}) {
		return ""
	}
	return fmt.Sprint(j.Slot.SessionID, "/", j.Slot.Leg)
}

func (j JointReplay) findParticipant(sessionID string) (index int) {
	return slices.IndexFunc(j.Participants[:], func(listed participant) bool { return listed.SessionID == sessionID })
}

// HasParticipant reports whether sessionID is listed.
func (j JointReplay) HasParticipant(sessionID string) bool { return j.findParticipant(sessionID) >= 0 }

// SummarizePeers combines the participants other than sessionID. The result has their lowest ReachedVersion.
// Its WrittenVersion is their highest for the leader, and the leader's for any other session.
func (j JointReplay) SummarizePeers(sessionID string) (progress ReplayProgress, peerCount int) {
	progress = ReplayProgress{ReachedVersion: math.MaxUint64, IsSynchronized: true}
	for _, peer := range j.Participants {
		if peer.SessionID == "" || peer.SessionID == sessionID {
			continue
		}
		peerCount++
		progress.ReachedVersion = min(progress.ReachedVersion, peer.ReachedVersion)
		progress.IsSynchronized = progress.IsSynchronized && peer.IsSynchronized
		if j.Slot.SessionID == sessionID || j.Slot.SessionID == peer.SessionID {
			progress.WrittenVersion = max(progress.WrittenVersion, peer.WrittenVersion)
		}
	}
	return progress, peerCount
}

// Begin lists sessionID, and replaces any replay with one into candidate, which may be the zero Slot.
func (j *JointReplay) Begin(sessionID string, candidate Slot) {
	j.Slot, j.IsCanceled = candidate, false
	if !j.HasParticipant(sessionID) {
		moveToFront(j.Participants[:], participant{SessionID: sessionID}, func(listed participant) bool { return listed.SessionID == "" })
	}
	for index := range j.Participants {
		j.Participants[index].ReplayProgress = ReplayProgress{}
	}
}

// CanJoin reports whether sessionID is listed in replayID, and has reported no progress in it.
func (j JointReplay) CanJoin(sessionID, replayID string) bool {
	return j.GetID() == replayID && slices.Contains(j.Participants[:], participant{SessionID: sessionID})
}

// Cancel ends replayID if sessionID is its leader, who alone knows that it will not commit.
func (j *JointReplay) Cancel(sessionID, replayID string) {
	switch {
	case j.GetID() != replayID:
	case j.Slot.SessionID == sessionID:
		j.Slot, j.IsCanceled = Slot{}, false
	default:
		j.IsCanceled = true
	}
}

// SetProgress has no effect on a replay other than replayID.
func (j *JointReplay) SetProgress(sessionID, replayID string, progress ReplayProgress) {
	if index := j.findParticipant(sessionID); index >= 0 && j.GetID() == replayID {
		j.Participants[index].ReplayProgress = progress
	}
}

// RemoveParticipant also cancels the replay, whose slot may have a part of the writes of sessionID.
func (j *JointReplay) RemoveParticipant(sessionID string) {
	if index := j.findParticipant(sessionID); index >= 0 {
		_ = slices.Delete(j.Participants[:], index, index+1) // It zeroes the last element.
		j.IsCanceled = j.Slot != Slot{}
	}
}

// ChangeJointReplay applies change while the visit is split.
func (m *Member) ChangeJointReplay(change func(*JointReplay)) {
	m.propose(func(state *State) {
		if state.IsSplit {
			change(&state.JointReplay)
		}
	})
}
