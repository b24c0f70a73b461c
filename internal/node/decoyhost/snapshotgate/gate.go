// Package snapshotgate lets a host take a slot's snapshot beside the slot's sessions.
//
// An output that follows the start of a snapshot may show a write that the snapshot lacks. Each session's first such
// output gets protocol.FollowsSnapshot, and its proxy makes the visit dirty again before it delivers that.
package snapshotgate

import (
	"sync"
	"time"

	"decoysplice/internal/link"
)

const (
	// Beside sessions, snapshots may take freezeBurst at once, and then 1/freezeDivisor of the time.
	freezeBurst, freezeDivisor = 10 * time.Second, 20
	// maxPause bounds the wait for that budget.
	maxPause = time.Minute
)

// Gate belongs to one slot. It is safe for concurrent use, and the zero value is ready.
type Gate struct {
	mutex                       sync.Mutex
	sessionCount                int
	messageCount, snapshotCount uint64
	messageTime                 time.Time
	// budgetTime is when the budget will be full again.
	budgetTime time.Time
}

// Session is an open session of the slot.
type Session struct {
	gate *Gate
	// The gate's mutex guards the rest.
	snapshotCount uint64
	isClosed      bool
}

// OpenSession counts a session until its Close.
func (g *Gate) OpenSession() *Session {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.sessionCount++
	g.recordMessageLocked()
	return &Session{gate: g, snapshotCount: g.snapshotCount}
}

func (g *Gate) recordMessageLocked() { g.messageCount, g.messageTime = g.messageCount+1, time.Now() }

// RecordInput precedes each write to the slot.
func (s *Session) RecordInput() {
	s.gate.mutex.Lock()
	defer s.gate.mutex.Unlock()
	s.gate.recordMessageLocked()
}

// RecordOutput follows each read from the slot.
func (s *Session) RecordOutput() (followsSnapshot bool) {
	s.gate.mutex.Lock()
	defer s.gate.mutex.Unlock()
	s.gate.recordMessageLocked()
	followsSnapshot, s.snapshotCount = s.snapshotCount != s.gate.snapshotCount, s.gate.snapshotCount
	return followsSnapshot
}

// Close may be called again.
func (s *Session) Close() (wasOpen bool) {
	s.gate.mutex.Lock()
	defer s.gate.mutex.Unlock()
	if s.isClosed {
		return false
	}
	s.isClosed = true
	s.gate.sessionCount--
	s.gate.recordMessageLocked()
	return true
}

// IsOpen reports whether a snapshot may begin. useCount counts the slot's sessions and its other users.
func (g *Gate) IsOpen(useCount int) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.isOpenLocked(useCount)
}

func (g *Gate) isOpenLocked(useCount int) bool {
	if useCount > g.sessionCount {
		return false
	}
	return g.sessionCount == 0 || time.Since(g.messageTime) >= link.SessionIdleTime && time.Until(g.budgetTime) < freezeDivisor*freezeBurst
}

// Snapshot is one attempt.
type Snapshot struct {
	// HasSession is set if the slot had a session at the start.
	HasSession   bool
	gate         *Gate
	startTime    time.Time
	messageCount uint64
}

// BeginSnapshot fails unless IsOpen. It must precede any flush, and no session may open until Snapshot.End.
func (g *Gate) BeginSnapshot(useCount int) (_ Snapshot, isBegun bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if !g.isOpenLocked(useCount) {
		return Snapshot{}, false
	}
	g.snapshotCount++
	return Snapshot{HasSession: g.sessionCount > 0, gate: g, startTime: time.Now(), messageCount: g.messageCount}, true
}

// IsInterrupted reports whether a session has had a message since the start. The snapshot should then yield to it.
func (s Snapshot) IsInterrupted() bool {
	s.gate.mutex.Lock()
	defer s.gate.mutex.Unlock()
	return s.gate.messageCount != s.messageCount
}

// End charges the attempt to the budget, whatever its result.
func (s Snapshot) End() {
	if !s.HasSession {
		return
	}
	s.gate.mutex.Lock()
	defer s.gate.mutex.Unlock()
	now := time.Now()
	refillTime := max(s.gate.budgetTime.Sub(now), 0) + freezeDivisor*now.Sub(s.startTime)
	s.gate.budgetTime = now.Add(min(refillTime, freezeDivisor*freezeBurst+maxPause))
}
