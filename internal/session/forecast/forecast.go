// Package forecast predicts from a session's first commands whether it may
// escalate. A scan wave repeats a few short scripts, and most never do, so
// replaying them on a full machine would only consume slots.
//
// A forecast decides when a replay starts, never whether it is verified. An
// attacker who trains the table delays only the replay of a few commands.
package forecast

import (
	"hash/maphash"
	"sync"
)

const (
	// learningCount is the number of sessions that must have a new prefix,
	// without an escalation, before it counts as benign.
	// A script of which 2% of runs escalate rarely gets that far.
	learningCount = 256
	// firstLearningCount applies to a first command, which is soon replayed if need be.
	firstLearningCount = 32
	// relearningCount replaces learningCount after an escalation.
	relearningCount = 2000
	// commandLimit is the length of the longest prefix that is tracked.
	commandLimit = 8
	// The table has bucketCount buckets of bucketSize prefixes.
	bucketCount, bucketSize = 1024, 4
)

var seed = maphash.MakeSeed()

// Table holds the history of command prefixes. The zero value is an empty
// table. It is safe for concurrent use.
type Table struct {
	mutex sync.Mutex
	// Each bucket is ordered from the most to the least recently used prefix.
	buckets [bucketCount][bucketSize]prefix
}

type prefix struct {
	hash uint64
	// remainingCount is the number of further sessions after which the prefix is benign.
	remainingCount int
}

// findPrefixLocked adds the prefix if it is missing.
func (t *Table) findPrefixLocked(hash uint64, initialCount int) *prefix {
	bucket := &t.buckets[hash%bucketCount]
	index := 0
	for index < bucketSize-1 && bucket[index].hash != hash {
		index++
	}
	found := bucket[index]
	if found.hash != hash {
		found = prefix{hash: hash, remainingCount: initialCount}
	}
	copy(bucket[1:], bucket[:index])
	bucket[0] = found
	return &bucket[0]
}

// countSession reports whether the prefix was benign before this session.
func (t *Table) countSession(hash uint64, initialCount int) (isBenign bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	found := t.findPrefixLocked(hash, initialCount)
	if found.remainingCount == 0 {
		return true
	}
	found.remainingCount--
	return false
}

// Session follows the commands of one session. It is not safe for concurrent use.
type Session struct {
	table *Table
	// hashes[n] identifies the first n commands.
	hashes   []uint64
	isBenign bool
}

// StartSession counts a session of protocolName that has sent no command yet.
func (t *Table) StartSession(protocolName string) Session {
	hash := maphash.String(seed, protocolName)
	return Session{table: t, hashes: []uint64{hash}, isBenign: t.countSession(hash, learningCount)}
}

// ObserveCommand extends the session's prefix by command.
func (s *Session) ObserveCommand(command string) {
	if len(s.hashes) > commandLimit {
		s.isBenign = false
		return
	}
	hash := maphash.Comparable(seed, [2]uint64{s.hashes[len(s.hashes)-1], maphash.String(seed, command)})
	initialCount := learningCount
	if len(s.hashes) == 1 {
		initialCount = firstLearningCount
	}
	s.hashes, s.isBenign = append(s.hashes, hash), s.table.countSession(hash, initialCount)
}

// ObserveEscalation reports that the last command, or its reply, was a trigger.
func (s *Session) ObserveEscalation() {
	if len(s.hashes) == 1 {
		return // no command caused it
	}
	// All sessions share the empty prefix, so only a first command counts against it.
	hashes := s.hashes[:1]
	if len(s.hashes) > 2 {
		hashes = s.hashes[1:]
	}
	s.table.mutex.Lock()
	defer s.table.mutex.Unlock()
	for _, hash := range hashes {
		s.table.findPrefixLocked(hash, 0).remainingCount = relearningCount
	}
}

// IsBenign reports whether no recent session that began with the same commands
// has escalated. Before the first command, it reports whether none has
// escalated on its first.
func (s *Session) IsBenign() bool { return s.isBenign }
