// Package undo lets an emulator revert the changes of an input that it refuses.
package undo

import "slices"

// Log holds the inverse of each change since the last Commit or Rollback. The
// zero value is ready for use.
type Log struct {
	// MemorySize estimates what the log keeps alive. A caller adds the size of large saved data.
	MemorySize int
	inverses   []func()
	// saved holds the keys that SaveOnce has seen.
	saved map[any]struct{}
	// CommitCount counts the calls of Commit and Rollback.
	CommitCount int
}

// Add makes Rollback call inverse.
func (l *Log) Add(inverse func()) {
	const entrySize = 256
	l.inverses, l.MemorySize = append(l.inverses, inverse), l.MemorySize+entrySize
}

// SaveOnce adds the result of snapshot, unless the log already has one for key.
func (l *Log) SaveOnce(key any, snapshot func() (restore func())) {
	if _, isSaved := l.saved[key]; isSaved {
		return
	}
	if l.saved == nil {
		l.saved = map[any]struct{}{}
	}
	l.saved[key] = struct{}{}
	l.Add(snapshot())
}

// SaveValue makes Rollback restore *target to its value at the first such call.
func SaveValue[Value any](l *Log, target *Value) {
	l.SaveOnce(target, func() func() {
		previous := *target
		return func() { *target = previous }
	})
}

// SaveEntry makes Rollback restore or remove the entry of entries for key.
func SaveEntry[Key comparable, Value any](l *Log, entries map[Key]Value, key Key) {
	previous, exists := entries[key]
	l.Add(func() {
		if exists {
			entries[key] = previous
		} else {
			delete(entries, key)
		}
	})
}

// SetEntry is SaveEntry followed by the assignment of value.
func SetEntry[Key comparable, Value any](l *Log, entries map[Key]Value, key Key, value Value) {
	SaveEntry(l, entries, key)
	entries[key] = value
}

// Commit makes the changes permanent.
func (l *Log) Commit() { *l = Log{CommitCount: l.CommitCount + 1} }

// Rollback reverts the changes, newest first.
func (l *Log) Rollback() {
	for _, inverse := range slices.Backward(l.inverses) {
		inverse()
	}
	l.Commit()
}
