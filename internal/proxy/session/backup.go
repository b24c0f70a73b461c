package session

import (
	"time"

	"decoysplice/internal/protocol"
)

// backupInterval is the minimum time between two backups of a session, unless
// a hold begins. It bounds the replays that an intermittent host can cause.
const backupInterval = 2 * time.Second

// findFullFollowers returns the oldest full follower and its backup, or nil for
// one that does not exist.
func (m *Machine) findFullFollowers() (original, backup *leg) {
	for _, l := range m.legs {
		if l.tier != protocol.Full || !m.isFollower(l) {
			continue
		}
		if original != nil {
			return original, l
		}
		original = l
	}
	return original, nil
}

func (m *Machine) isSuspect(l *leg) bool { return l.isOpen() && m.policy.IsSuspect(l.decoy) }

// manageBackup opens a second full follower while the host of the first is
// suspect. The backup replaces the original if it catches up before that host
// answers, and is closed otherwise.
func (m *Machine) manageBackup() {
	h := &m.handoff
	switch original, backup := m.findFullFollowers(); {
	case original == nil:
	case backup == nil:
		if m.isSuspect(original) && m.canOpenBackup() {
			h.nextBackupTime = m.now + backupInterval
			m.openFollower(protocol.Full, !h.escalated)
		}
	case m.isCaughtUp(backup):
		m.closeLeg(original)
	case !m.isSuspect(original):
		m.closeLeg(backup)
	}
}

// canOpenBackup permits a backup under overload only during a hold.
func (m *Machine) canOpenBackup() bool {
	h := &m.handoff
	return m.now >= h.nextBackupTime && m.closeReason == "" && m.isHandoffPossible() && (h.holding || !m.policy.IsOverloaded())
}

// findHandoffTarget returns the full follower that the session waits for, or
// nil. A follower that has a backup is not promoted even if it is synchronized,
// because its host would not answer the trigger.
func (m *Machine) findHandoffTarget() *leg {
	original, backup := m.findFullFollowers()
	if backup != nil {
		return backup
	}
	return original
}
