// Package snapshotgate lets a host take a slot's snapshot beside the slot's sessions.
//
// A snapshot freezes the slot, so it waits until the sessions are idle, and yields to their next message. An urgent one holds their inputs instead.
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
	mutex        sync.Mutex
	sessionCount int
	messageCount uint64
	messageTime  time.Time
	// budgetTime is when the budget will be full again.
	budgetTime time.Time
	// forcedEnd is nil unless a snapshot runs beside busy sessions. It is closed at its end.
	forcedEnd chan struct{}
}

// Session is an open session of the slot.
type Session struct {
	gate *Gate
	// The gate's mutex guards isClosed.
	isClosed bool
}

// OpenSession counts a session until its Close.
func (g *Gate) OpenSession() *Session {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.sessionCount++
	g.recordMessageLocked()
	return &Session{gate: g}
}

func (g *Gate) recordMessageLocked() { g.messageCount, g.messageTime = g.messageCount+1, time.Now() }

// AdmitInput precedes each write to the slot. It waits for a snapshot that would not yield, and that the input would tear.
func (s *Session) AdmitInput() {
	s.gate.mutex.Lock()
	s.gate.recordMessageLocked()
	forcedEnd := s.gate.forcedEnd
	if s.gate.mutex.Unlock(); forcedEnd != nil {
		<-forcedEnd
	}
}

// RecordMessage follows each read from the slot.
func (s *Session) RecordMessage() {
	s.gate.mutex.Lock()
	defer s.gate.mutex.Unlock()
	s.gate.recordMessageLocked()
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
func (g *Gate) IsOpen(useCount int, priority Priority) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.isOpenLocked(useCount, priority)
}

// isOpenLocked gives snapshots beside busy sessions no freezeBurst.
func (g *Gate) isOpenLocked(useCount int, priority Priority) bool {
	switch {
	case useCount > g.sessionCount:
		return false
	case g.isBusyLocked():
		return priority == PriorityRepeated || priority == PriorityUrgent && time.Until(g.budgetTime) <= 0
	}
	return g.sessionCount == 0 || time.Until(g.budgetTime) < freezeDivisor*freezeBurst
}

func (g *Gate) isBusyLocked() bool {
	return g.sessionCount > 0 && time.Since(g.messageTime) < link.SessionIdleTime
}

// Priority says when a snapshot may run beside busy sessions.
type Priority int

const (
	// PriorityNormal waits until they are idle.
	PriorityNormal Priority = iota
	// PriorityUrgent needs the whole budget.
	PriorityUrgent
	// PriorityRepeated follows an urgent attempt that was torn, and so has used the budget in vain.
	PriorityRepeated
)

// Snapshot is one attempt.
type Snapshot struct {
	// HasSession is set if the slot had a session at the start.
	HasSession   bool
	isForced     bool
	gate         *Gate
	startTime    time.Time
	messageCount uint64
}

// BeginSnapshot fails unless IsOpen. It must precede any flush, and no session may open until Snapshot.End.
func (g *Gate) BeginSnapshot(useCount int, priority Priority) (_ Snapshot, isBegun bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if !g.isOpenLocked(useCount, priority) {
		return Snapshot{}, false
	}
	if g.isBusyLocked() {
		g.forcedEnd = make(chan struct{})
	}
	return Snapshot{HasSession: g.sessionCount > 0, isForced: g.forcedEnd != nil, gate: g, startTime: time.Now(), messageCount: g.messageCount}, true
}

// IsInterrupted reports whether a session has ended its idle time since the start. The snapshot should then yield to it.
func (s Snapshot) IsInterrupted() bool {
	s.gate.mutex.Lock()
	defer s.gate.mutex.Unlock()
	return !s.isForced && s.gate.messageCount != s.messageCount
}

// End charges the attempt to the budget, whatever its result.
func (s Snapshot) End() {
	if !s.HasSession {
		return
	}
	s.gate.mutex.Lock()
	defer s.gate.mutex.Unlock()
	if s.isForced {
		close(s.gate.forcedEnd)
		s.gate.forcedEnd = nil
	}
	now := time.Now()
	refillTime := max(s.gate.budgetTime.Sub(now), 0) + freezeDivisor*now.Sub(s.startTime)
	s.gate.budgetTime = now.Add(min(refillTime, freezeDivisor*freezeBurst+maxPause))
}
